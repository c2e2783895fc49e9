// Package gateway runs the HTTP API in a process with no disk and no seat. Beside its readers it
// fetches only stored blocks over the network, and keeps floods and encoding off the nodes.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"

	"github.com/prometheus/client_golang/prometheus"

	"meterline/client"
	"meterline/internal/app/httpapi"
	"meterline/internal/base/admission"
	"meterline/internal/cluster/lineage"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// Config describes one gateway. Zero values are defaults.
type Config struct {
	// Nodes are the addresses of any of the cluster's nodes.
	Nodes  []string
	Listen string
	// Cluster, if set, is the id of the only cluster that it may serve.
	Cluster string
	// Credentials is the gateway's folder. It checks its callers' tokens itself, and calls nodes with its own.
	Credentials string
	// PlainHTTP takes HTTP without TLS too, on loopback. That saves about a quarter of the CPU of large answers here, and more in the reader. It is off
	// since a reader then gives its token to whatever holds the port. Use it where all of a machine's users are trusted; see journal/gateway.md.
	PlainHTTP bool
	// Reload says when to read Credentials again.
	Reload  <-chan os.Signal
	Memory  admission.Budget
	Version string
	Logger  *slog.Logger
}

var errStopping = errors.New("the gateway is stopping")

// Run serves until ctx ends, and then lets requests finish. It needs no node to be running.
func Run(ctx context.Context, config Config) error {
	config.Logger, config.Memory = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Memory, admission.DefaultBudget())
	if err := auth.CheckListen(config.Listen, config.Credentials); err != nil {
		return err
	}
	if config.PlainHTTP && !auth.OnLoopback(config.Listen) {
		return fmt.Errorf("refusing --plain-http on %s, as tokens would cross the network in the clear: listen on 127.0.0.1", config.Listen)
	}
	security, guard, err := auth.ForGateway(config.Credentials)
	if err != nil {
		return err
	}
	if config.Credentials != "" && security.Token == "" {
		config.Logger.Warn("these credentials are a node's, and could be used to speak as a peer; give a gateway the folder named " + auth.GatewayFolder)
	}
	member := transport.NewMember(nil)
	member.Set(config.Cluster, lineage.Line{})
	security.Member, guard.Member, guard.Logger = member, member, config.Logger
	defer guard.Watch(config.Reload)()

	db, err := client.New(client.Config{Addrs: config.Nodes, Member: member, TLS: security.DialTLS, Credentials: guard.Folder(), FollowBytes: config.Memory.GatewayCopies()})
	if err != nil {
		return err
	}
	defer db.Close()
	listener, err := transport.Listen(ctx, config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()

	running, stopped := context.WithCancel(context.WithoutCancel(ctx))
	defer stopped()
	announce := func(ctx context.Context, node string) {
		_ = security.Request(ctx, http.MethodPut, node, "/v1/gateways?listen="+url.QueryEscape(listener.Addr().String()), nil) // it is soon repeated
	}
	contact, gate := newContact(db, guard, announce, config.Logger), admission.NewGate()
	guard.Met = contact.hasMet
	go contact.keep(running)
	metrics := prometheus.NewRegistry()
	api := httpapi.New(httpapi.Config{
		Client: db, Reach: contact.check, Metrics: metrics, Guard: guard, Gate: gate,
		Memory: config.Memory, Logger: config.Logger, Version: config.Version, Running: running,
	})
	served := transport.ServerConfig{Security: security, HTTP: api, Gate: gate, MaxConnections: config.Memory.Connections(), Logger: config.Logger}
	api.AddSQL()
	served.Other, served.AlsoPlain = postgres(api, db, guard, security.ListenTLS, config.Memory, newSQLMetrics(metrics)).Serve, config.PlainHTTP
	port := transport.NewServer(served)
	config.Logger.Info("listening", "address", listener.Addr().String(), "version", config.Version)
	failed := make(chan error, 1)
	go func() { failed <- port.Serve(listener) }()
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	return errors.Join(err, port.Finish(running, errStopping), port.Close())
}
