package gateway

import (
	"context"
	"crypto/tls"

	"meterline/client"
	"meterline/internal/app/httpapi"
	"meterline/internal/base/admission"
	"meterline/internal/sql/pgwire"
	"meterline/internal/sql/render"
	"meterline/internal/sql/session"
	"meterline/internal/wire/auth"
)

// postgres returns the server of the PostgreSQL wire. Its statements pass the same door as the API's queries.
func postgres(api *httpapi.API, db *client.Client, guard *auth.Guard, listen *tls.Config, memory admission.Budget, metrics sqlMetrics) *pgwire.Server {
	return &pgwire.Server{
		Session:  session.Config{Engine: render.Engine(db), Room: session.NewRoom(int(memory) / 8), Admit: api.Query},
		Sessions: session.NewRoom(memory.Connections() - memory.Connections()/8), // the rest is for HTTP
		Observer: metrics,
		TLS:      forPostgres(listen),
		Login: func(ctx context.Context, token string) (context.Context, error) {
			return guard.Login(ctx, token, auth.Read)
		},
	}
}

// forPostgres offers that protocol in place of HTTP, as libpq 17 asks for it by name.
func forPostgres(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = []string{"postgresql"}
	if current := config.GetConfigForClient; current != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			chosen, err := current(hello)
			return forPostgres(chosen), err
		}
	}
	return config
}
