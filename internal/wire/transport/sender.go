package transport

import (
	"context"
	"time"
)

// Sender is what the kernel knows of the other end of an HTTP request's connection. net/http
// learns that it has hung up only some time after the handler has the whole body.
type Sender struct {
	// Gone means that it has closed the connection, or at least its own half.
	Gone bool
	// Silence is the time since its last byte arrived. It is zero where the kernel does not say.
	Silence time.Duration
	// Stall is the longest pause within the request's headers.
	Stall time.Duration
}

// SenderOf takes a request's context. It returns the zero Sender unless the request came to a Server.
func SenderOf(ctx context.Context) (sender Sender) {
	if c, ok := ctx.Value(connKey{}).(*webConn); ok {
		c.sock.control(func(fd int) { sender = senderOn(fd) })
		sender.Stall = time.Duration(c.stall.Load())
	}
	return sender
}
