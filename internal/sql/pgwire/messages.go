package pgwire

import (
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/session"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

func (c *conn) handle(ctx context.Context, message pgproto3.FrontendMessage) {
	if !c.skipping {
		if failure := sqlerr.Try(func() { c.obey(ctx, message) }); failure != nil {
			checkAlive(ctx)
			c.session.Fail()
			c.sendError("ERROR", failure)
			c.flush()
			c.skipping = true
		}
		if _, simple := message.(*pgproto3.Query); simple {
			c.ready()
		}
	}
	if _, ends := message.(*pgproto3.Sync); ends {
		c.ready()
	}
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
		c.parse(m)
	case *pgproto3.Bind:
		c.bind(m)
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

// statements returns at least the empty one.
func statements(text string) []syntax.Node {
	if list := syntax.Parse(text); len(list) > 0 {
		return list
	}
	return []syntax.Node{{}}
}

func (c *conn) query(ctx context.Context, text string) {
	defer c.session.ClosePortal("")
	for _, statement := range statements(text) {
		portal := c.session.Bind("", c.session.Prepare(text, statement, nil), nil)
		if portal.Columns != nil {
			c.describe(portal.Columns, portal.Binary)
		}
		c.execute(ctx, portal, 0)
	}
}

func (c *conn) parse(m *pgproto3.Parse) {
	list := statements(m.Query)
	if len(list) > 1 {
		panic(sqlerr.New(sqlerr.Syntax, "cannot insert multiple commands into a prepared statement"))
	}
	types := algebra.Map(m.ParameterOIDs, func(id uint32) value.Type {
		if t := value.Type(id); t.Known() {
			return t
		} else if t != 0 && t != value.Unknown {
			panic(sqlerr.Unsupported("a parameter of the type with OID %d", id))
		}
		return value.Unknown
	})
	c.session.Keep(m.Name, c.session.Prepare(m.Query, list[0], types))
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

func (c *conn) bind(m *pgproto3.Bind) {
	statement := c.session.Statement(m.PreparedStatement)
	if len(m.Parameters) != len(statement.Parameters) {
		panic(sqlerr.New(sqlerr.ProtocolViolation, "bind message supplies %d parameters, but the prepared statement requires %d", len(m.Parameters), len(statement.Parameters)))
	}
	inBinary := formats(m.ParameterFormatCodes, len(m.Parameters))
	portal := c.session.Bind(m.DestinationPortal, statement, func(i int, t value.Type) value.Value { return t.Decode(m.Parameters[i], inBinary[i], c.env) })
	portal.Binary = formats(m.ResultFormatCodes, len(portal.Columns))
	c.send(&pgproto3.BindComplete{})
}

func (c *conn) execute(ctx context.Context, portal *session.Portal, limit int64) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.cancel.Store(&cancel)
	c.columns, c.binary, c.copying = portal.Columns, portal.Binary, nil
	switch tag := c.session.Execute(ctx, portal, limit, &c.output); tag {
	case session.Suspended:
		c.send(&pgproto3.PortalSuspended{})
	case session.Empty:
		c.send(&pgproto3.EmptyQueryResponse{})
	default:
		c.send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	}
}
