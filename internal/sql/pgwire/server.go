// Package pgwire serves sessions over PostgreSQL's protocol, version 3.0.
package pgwire

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"meterline/internal/sql/session"
	"meterline/internal/sql/sqlerr"
)

const (
	// MaxMessageBytes bounds a message, such as a statement's parameters.
	MaxMessageBytes = 8 << 20
	// A client has loginPatience to log in, readerPatience to take each piece of an answer, cursorPatience to go on with a
	// query that is under way, and partingPatience to hear why its session has ended.
	loginPatience, readerPatience, cursorPatience, partingPatience = 30 * time.Second, time.Minute, 10 * time.Minute, time.Second
)

// Server serves connections. Set its fields before the first.
type Server struct {
	// Session describes each session, but for its user.
	Session session.Config
	// Sessions, if set, bounds their number.
	Sessions *session.Room
	// TLS, if set, is demanded, and so is a password.
	TLS *tls.Config
	// Login checks a password, which is empty without TLS. Its context, which is made from the given one, ends with the right to read.
	Login func(ctx context.Context, password string) (context.Context, error)
	// Observer may be nil.
	Observer Observer

	// byKey has each *conn by the key that cancels its statements.
	byKey sync.Map
}

// Observer hears of the statements of all sessions.
type Observer interface {
	// Ran is told of each execution. A client may take a statement's rows in several.
	Ran(took time.Duration)
	// Ended is told of each statement that completes, with nil, and of each error in answer to a message.
	Ended(failure *sqlerr.Error)
}

type unobserved struct{}

func (unobserved) Ran(time.Duration)   {}
func (unobserved) Ended(*sqlerr.Error) {}

type conn struct {
	server   *Server
	observer Observer
	in       *input
	output
	session *session.Session
	// told has the settings as the client knows them.
	told map[string]string
	// skipping is set from an error in the extended protocol until the next Sync.
	skipping bool
	cancel   atomic.Pointer[context.CancelCauseFunc]
}

// Serve talks to one client, until it leaves or ctx ends.
func (s *Server) Serve(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &conn{server: s, observer: cmp.Or[Observer](s.Observer, unobserved{}), told: map[string]string{}}
	c.use(socket)
	_ = socket.SetReadDeadline(time.Now().Add(loginPatience)) // on a closed socket the read fails too
	failure := sqlerr.Try(func() {
		endWith(ctx, socket)
		if ctx := c.logIn(ctx); ctx != nil {
			defer c.session.Close()
			endWith(ctx, socket)
			c.converse(ctx)
		}
	})
	if failure != nil {
		c.sendError("FATAL", failure)
		c.flush()
	}
}

// endWith wakes a session that waits for its client, and soon after one that its client does not read from.
func endWith(ctx context.Context, socket net.Conn) {
	context.AfterFunc(ctx, func() {
		if socket.SetReadDeadline(time.Now()) == nil {
			time.AfterFunc(partingPatience, func() { socket.Close() })
		}
	})
}

func (c *conn) converse(ctx context.Context) {
	var key [8]byte
	rand.Read(key[:])
	key[0] &= 0x7f // clients take the first half for a process id
	c.server.byKey.Store(string(key[:]), c)
	defer c.server.byKey.Delete(string(key[:]))
	c.send(&pgproto3.AuthenticationOk{})
	c.send(&pgproto3.BackendKeyData{ProcessID: binary.BigEndian.Uint32(key[:]), SecretKey: key[4:]})
	for c.ready(); c.broken == nil; {
		if !c.takeMessage(ctx) {
			return
		}
	}
}

// takeMessage reports whether the client stays.
func (c *conn) takeMessage(ctx context.Context) (stays bool) {
	kind, bytes := c.awaitMessage(ctx)
	if bytes > smallBytes {
		const copies = 3 // the decoder's buffer, which it rounds up, and what it makes of that
		defer c.in.forget()
		c.readBy(ctx, time.Now().Add(readerPatience))
		if refusal := sqlerr.Try(func() { c.session.Reserve(copies * bytes) }); refusal != nil {
			_, err := io.CopyN(io.Discard, &c.in.message, c.in.message.N)
			checkRead(ctx, err)
			c.handle(ctx, kind, func(context.Context) { panic(refusal) })
			return true
		}
		defer c.session.Reserve(-copies * bytes)
	}
	message, err := c.in.Receive()
	checkRead(ctx, err)
	if _, leaves := message.(*pgproto3.Terminate); leaves {
		return false
	}
	c.handle(ctx, kind, func(ctx context.Context) { c.obey(ctx, message) })
	return true
}

func (c *conn) awaitMessage(ctx context.Context) (kind byte, bytes int) {
	var deadline time.Time
	if c.session.Reading() {
		deadline = time.Now().Add(cursorPatience)
	}
	c.readBy(ctx, deadline)
	kind, bytes, err := c.in.next(usualHeader, MaxMessageBytes)
	if checkAlive(ctx); errors.Is(err, os.ErrDeadlineExceeded) {
		panic(sqlerr.New(sqlerr.Shutdown, "terminating connection, as a cursor has stood idle for %v", cursorPatience))
	}
	checkRead(ctx, err)
	return kind, bytes
}

// readBy checks ctx afterwards, since it may undo what endWith has done.
func (c *conn) readBy(ctx context.Context, deadline time.Time) {
	_ = c.socket.SetReadDeadline(deadline)
	checkAlive(ctx)
}

func checkRead(ctx context.Context, err error) {
	if checkAlive(ctx); err != nil {
		panic(sqlerr.From(sqlerr.ProtocolViolation, err))
	}
}

func checkAlive(ctx context.Context) {
	if ctx.Err() != nil {
		panic(sqlerr.New(sqlerr.Shutdown, "terminating connection: %v", context.Cause(ctx)))
	}
}

func (s *Server) cancelStatement(request *pgproto3.CancelRequest) {
	if found, ok := s.byKey.Load(string(append(binary.BigEndian.AppendUint32(nil, request.ProcessID), request.SecretKey...))); ok {
		if cancel := found.(*conn).cancel.Load(); cancel != nil {
			(*cancel)(sqlerr.New(sqlerr.Canceled, "canceling statement due to user request"))
		}
	}
}
