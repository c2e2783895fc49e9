// Package transport carries calls, peer messages and HTTP on one port.
//
// Calls and messages use connections that begin as an HTTP Upgrade and go on
// as frames; docs/internals/formats/wire.md has the bytes. All of a client's calls to one
// node share a session, and large ones a few more, so that no load makes
// handshakes. A reply is bounded and is read at once, whatever its caller is
// doing, so no call can hold up another and sessions need no flow control.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"
)

// MaxFrameBytes bounds a request, one frame of a reply, and a peer message.
const MaxFrameBytes = 16 << 20

var (
	// ErrNotSent marks a call that surely reached no handler.
	ErrNotSent = errors.New("request not sent")
	// ErrDenied marks credentials that one side did not accept. It implies ErrNotSent.
	ErrDenied = errors.New("access denied")
	// ErrOverloaded marks a node that is busy. It implies ErrNotSent.
	ErrOverloaded = errors.New("overloaded")
	// ErrClosed marks the use of something that was closed.
	ErrClosed = errors.New("transport closed")
)

// Security says how to dial and whom to admit. The zero value is plain TCP
// that admits everyone, and is only fit for loopback. Package auth makes others.
type Security struct {
	// DialTLS and ListenTLS turn on TLS for each direction.
	DialTLS, ListenTLS *tls.Config
	// Token is presented when dialling.
	Token string
	// Reread, if set, gives the DialTLS and Token in force for each new connection. A Pool also asks it every second, and retires the sessions of another Token.
	Reread func() (*tls.Config, string)
	// Admit judges a request to upgrade a connection. The other side is shown its error.
	Admit func(*http.Request) (Access, error)
	// Member says which cluster this side belongs to. A Pool with none keeps to the first cluster that it meets.
	Member *Member
	// Connect, if set, takes the place of TCP, for tests on virtual time.
	Connect func(ctx context.Context, network, addr string) (net.Conn, error)
	// lookUp, if set, takes the place of the name servers.
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Access is what an admitted connection may do. The other side is shown the errors.
type Access interface {
	MayCall(method uint8) error
	MaySendMessages() error
}

type fullAccess struct{}

func (fullAccess) MayCall(uint8) error    { return nil }
func (fullAccess) MaySendMessages() error { return nil }

// BusyError is ErrOverloaded, with the time after which to try again.
type BusyError struct{ RetryAfter time.Duration }

func (BusyError) Error() string   { return "busy" }
func (BusyError) Unwrap() []error { return []error{ErrOverloaded, ErrNotSent} }

// notSent adds ErrNotSent to an error without lengthening its text.
type notSent struct{ error }

func (e notSent) Unwrap() []error { return []error{e.error, ErrNotSent} }

// inForce returns it as Reread has it now, to stay so.
func (s Security) inForce() Security {
	if s.Reread != nil {
		s.DialTLS, s.Token = s.Reread()
		s.Reread = nil
	}
	return s
}
