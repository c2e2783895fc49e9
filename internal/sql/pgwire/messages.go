package pgwire

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/session"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// handle does the work for a message of some kind, unless that is to be skipped.
func (c *conn) handle(ctx context.Context, kind byte, work func(context.Context)) {
	const query, functionCall, sync = 'Q', 'F', 'S'
	ends := kind == sync || !c.skipping && (kind == query || kind == functionCall)
	if !c.skipping {
		if failure := c.try(ctx, work); failure != nil {
			c.observer.Ended(failure)
			checkAlive(ctx)
			c.session.Fail()
			c.deliverUnread()
			c.sendError("ERROR", failure)
			c.flush()
			c.skipping = true
		}
	}
	if ends {
		c.ready()
	}
}

// deliverUnread waits for a client to take the last rows of a statement that has ended, if there is room to keep them.
func (c *conn) deliverUnread() {
	if c.sending == nil {
		return
	} else if sqlerr.Try(func() { c.session.Reserve(c.sendingBytes) }) == nil {
		defer c.session.Reserve(-c.sendingBytes)
	} else {
		_ = c.socket.SetWriteDeadline(time.Now()) // on a closed socket the write fails too
	}
	c.awaitSent()
}

// try ends the work if the client cancels it, or leaves.
func (c *conn) try(ctx context.Context, work func(context.Context)) *sqlerr.Error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.cancel.Store(&cancel)
	defer c.in.watch(cancel)()
	return sqlerr.Try(func() { work(ctx) })
}

func (c *conn) ready() {
	c.skipping = false
	c.session.Sync()
	for name, text := range c.session.Reported() {
		if told, ok := c.told[name]; !ok || told != text {
			c.told[name] = text
			c.send(&pgproto3.ParameterStatus{Name: name, Value: text})
		}
	}
	c.send(&pgproto3.ReadyForQuery{TxStatus: c.session.Status()})
	c.flush()
}

func (c *conn) obey(ctx context.Context, message pgproto3.FrontendMessage) {
	switch m := message.(type) {
	case *pgproto3.Query:
		c.query(ctx, m.String)
	case *pgproto3.Parse:
		c.parse(ctx, m)
	case *pgproto3.Bind:
		c.bind(ctx, m)
	case *pgproto3.Describe:
		if m.ObjectType == 'P' {
			portal := c.session.Portal(m.Name)
			c.describe(portal.Columns, portal.Binary)
			return
		}
		statement := c.session.Statement(m.Name)
		c.send(&pgproto3.ParameterDescription{ParameterOIDs: algebra.Map(statement.Parameters, func(t value.Type) uint32 { return uint32(t) })})
		c.describe(statement.Columns, nil)
	case *pgproto3.Execute:
		c.execute(ctx, c.session.Portal(m.Portal), int64(m.MaxRows))
	case *pgproto3.Close:
		if m.ObjectType == 'P' {
			c.session.ClosePortal(m.Name)
		} else {
			c.session.Forget(m.Name)
		}
		c.send(&pgproto3.CloseComplete{})
	case *pgproto3.Flush:
		c.flush()
	case *pgproto3.Sync, *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail: // data may follow a COPY that was refused
	default:
		panic(sqlerr.Unsupported("the message %T", message))
	}
}

func (c *conn) query(ctx context.Context, text string) {
	defer c.session.ClosePortal("")
	for statement := range c.session.Statements(ctx, text) {
		portal := c.session.Bind("", statement, nil)
		if portal.Columns != nil {
			c.describe(portal.Columns, portal.Binary)
		}
		c.execute(ctx, portal, 0)
	}
}

func (c *conn) parse(ctx context.Context, m *pgproto3.Parse) {
	if m.Name == "" { // even if the new one fails
		c.session.Forget("")
	}
	types := algebra.Map(m.ParameterOIDs, func(id uint32) value.Type {
		if t := value.Type(id); t.Known() {
			return t
		} else if t != 0 && t != value.Unknown {
			panic(sqlerr.Unsupported("a parameter of the type with OID %d", id))
		}
		return value.Unknown
	})
	c.session.Keep(m.Name, c.session.Prepare(ctx, m.Query, types))
	c.send(&pgproto3.ParseComplete{})
}

// formats returns which of some fields are binary. No code means none, and one stands for all.
func formats(codes []int16, fields int) []bool {
	if len(codes) > 1 && len(codes) != fields {
		panic(sqlerr.New(sqlerr.ProtocolViolation, "bind message has %d formats for %d fields", len(codes), fields))
	}
	inBinary := make([]bool, fields)
	for i := range inBinary {
		inBinary[i] = len(codes) > 0 && codes[min(i, len(codes)-1)] == pgproto3.BinaryFormat
	}
	return inBinary
}

func (c *conn) bind(ctx context.Context, m *pgproto3.Bind) {
	statement := c.session.Statement(m.PreparedStatement)
	if len(m.Parameters) != len(statement.Parameters) {
		panic(sqlerr.New(sqlerr.ProtocolViolation, "bind message supplies %d parameters, but the prepared statement requires %d", len(m.Parameters), len(statement.Parameters)))
	}
	inBinary := formats(m.ParameterFormatCodes, len(m.Parameters))
	portal := c.session.Bind(m.DestinationPortal, statement, c.session.Decode(ctx, statement, m.Parameters, inBinary))
	portal.Binary = formats(m.ResultFormatCodes, len(portal.Columns))
	c.send(&pgproto3.BindComplete{})
}

func (c *conn) execute(ctx context.Context, portal *session.Portal, limit int64) {
	defer func(began time.Time) { c.observer.Ran(time.Since(began)) }(time.Now())
	c.columns, c.binary, c.copying = portal.Columns, portal.Binary, nil
	defer func() { c.encoding = encoding{} }() // the next statement may have other types and settings
	switch tag := c.session.Execute(ctx, portal, limit, &c.output); tag {
	case session.Suspended:
		c.send(&pgproto3.PortalSuspended{})
	case session.Empty:
		c.send(&pgproto3.EmptyQueryResponse{})
	default:
		c.observer.Ended(nil)
		c.send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	}
}
