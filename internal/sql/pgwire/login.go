package pgwire

import (
	"context"
	"crypto/tls"
	"net"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"meterline/internal/sql/session"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/wire/auth"
)

const maxPasswordBytes, maxStartupBytes = 4 << 10, 10_000

// use drops whatever was read ahead, so nothing that was sent in the clear is taken to have come by TLS.
func (c *conn) use(socket net.Conn) {
	c.socket, c.in = socket, newInput(socket)
}

func (c *conn) expect(headerBytes, limit int) {
	if _, _, err := c.in.next(headerBytes, limit); err != nil {
		panic(sqlerr.From(sqlerr.ProtocolViolation, err))
	}
}

// logIn opens the session and returns its context, or nil if the client came only to cancel.
func (c *conn) logIn(connected context.Context) context.Context {
	startup := c.negotiate()
	if startup == nil {
		return nil
	}
	ctx, err := c.server.Login(connected, c.password())
	if err != nil {
		panic(sqlerr.New(sqlerr.BadPassword, "password authentication failed: %v", err))
	}
	token := auth.NameIn(ctx)
	if !c.server.Sessions.Take(token, 1) {
		panic(sqlerr.New(sqlerr.TooManySessions, "this token has its share of the gateway's sessions; close some"))
	}
	context.AfterFunc(connected, func() { c.server.Sessions.Take(token, -1) })
	go syntax.Load()
	config := c.server.Session
	config.Token, config.User = token, startup.Parameters["user"]
	c.session = session.New(config, settingsOf(startup.Parameters))
	c.env = &c.session.Env
	return ctx
}

func (c *conn) secured() bool {
	_, is := c.socket.(*tls.Conn)
	return is
}

func (c *conn) negotiate() *pgproto3.StartupMessage {
	for range 3 { // a client may ask for each of two kinds of encryption first
		c.expect(startupHeader, maxStartupBytes)
		message, err := c.in.ReceiveStartupMessage()
		if err != nil {
			panic(sqlerr.From(sqlerr.ProtocolViolation, err))
		}
		switch message := message.(type) {
		case *pgproto3.CancelRequest:
			c.server.cancelStatement(message)
			return nil
		case *pgproto3.StartupMessage:
			if message.ProtocolVersion != pgproto3.ProtocolVersion30 {
				c.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30})
			}
			return message
		}
		_, wantsTLS := message.(*pgproto3.SSLRequest)
		if c.data = append(c.data, 'N'); !wantsTLS || c.server.TLS == nil || c.secured() {
			c.flush()
			continue
		}
		c.data[0] = 'S'
		c.flush()
		c.use(tls.Server(c.socket, c.server.TLS))
	}
	panic(sqlerr.New(sqlerr.ProtocolViolation, "expected a startup message"))
}

func (c *conn) password() string {
	if c.server.TLS == nil {
		return ""
	} else if !c.secured() {
		panic(sqlerr.New(sqlerr.NotAuthorized, "this gateway needs TLS, and a token as the password; connect with sslmode=verify-full"))
	}
	c.send(&pgproto3.AuthenticationCleartextPassword{})
	c.flush()
	_ = c.in.SetAuthType(pgproto3.AuthTypeCleartextPassword) // which it knows
	c.expect(usualHeader, maxPasswordBytes)
	message, _ := c.in.Receive()
	if given, ok := message.(*pgproto3.PasswordMessage); ok {
		return given.Password
	}
	panic(sqlerr.New(sqlerr.ProtocolViolation, "expected a password"))
}

// settingsOf returns those of a startup message, and of its options such as "-c TimeZone=UTC".
func settingsOf(parameters map[string]string) map[string]string {
	all := map[string]string{}
	for option := range strings.FieldsSeq(parameters["options"]) {
		if name, text, _ := strings.Cut(strings.TrimLeft(strings.TrimPrefix(option, "-c"), "-"), "="); name != "" {
			all[strings.ToLower(strings.ReplaceAll(name, "-", "_"))] = text
		}
	}
	for name, text := range parameters {
		if name != "user" && name != "database" && name != "options" {
			all[strings.ToLower(name)] = text
		}
	}
	return all
}
