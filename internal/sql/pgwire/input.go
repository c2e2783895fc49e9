package pgwire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"meterline/internal/sql/sqlerr"
)

// smallBytes of a message are part of what a connection costs.
const smallBytes = 4 << 10

// input shows the decoder one message at a time, so that each can be paid for before it is read.
type input struct {
	*pgproto3.Backend
	socket  net.Conn
	ahead   *bufio.Reader
	message io.LimitedReader
}

func newInput(socket net.Conn) *input {
	in := &input{socket: socket, ahead: bufio.NewReader(socket)}
	in.message.R = in.ahead
	in.forget()
	return in
}

// forget drops the messages that the decoder keeps, which are the last of each kind.
func (in *input) forget() { in.Backend = pgproto3.NewBackend(&in.message, nil) }

// The bytes of a message's header, which ends with its length.
const startupHeader, usualHeader = 4, 5

// next waits for a message to begin, and lets the decoder read it.
func (in *input) next(headerBytes, limit int) (kind byte, bodyBytes int, err error) {
	header, err := in.ahead.Peek(headerBytes)
	if err != nil {
		return 0, 0, err
	}
	if bodyBytes = int(binary.BigEndian.Uint32(header[headerBytes-4:])) - 4; bodyBytes < 0 || bodyBytes > limit {
		return 0, 0, sqlerr.New(sqlerr.ProtocolViolation, "a message has %d bytes, and the limit is %d", bodyBytes, limit)
	}
	in.message.N = int64(headerBytes + bodyBytes)
	return header[0], bodyBytes, nil
}

// watch cancels work that takes a while if the client leaves. Nothing else may read until stop has returned.
func (in *input) watch(cancel context.CancelCauseFunc) (stop func()) {
	const aWhile = 100 * time.Millisecond
	ended := make(chan struct{})
	_ = in.socket.SetReadDeadline(time.Time{}) // on a closed socket the read fails too
	timer := time.AfterFunc(aWhile, func() {
		defer close(ended)
		if _, err := in.ahead.Peek(in.ahead.Size()); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			cancel(sqlerr.New(sqlerr.Canceled, "canceling statement, as its client has gone"))
		}
	})
	return func() {
		if !timer.Stop() {
			_ = in.socket.SetReadDeadline(time.Now())
			<-ended
		}
	}
}
