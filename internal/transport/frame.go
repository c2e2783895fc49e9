package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

type kind uint8

// From the client.
const (
	kindCall kind = iota + 1
	kindCancel
	kindPing
	// kindBrief makes the connection a shared one, which carries no other kind from the client.
	kindBrief
)

// From the server. Every kind but kindData ends the call.
const (
	kindData kind = iota + 16
	kindLast
	kindEnd
	kindFailed
	kindTimedOut
	// The handler did not run.
	kindDenied
	kindOverloaded
	kindExpired
	// kindDeclined answers only kindBrief.
	kindDeclined
)

const (
	headerBytes        = 14
	messageHeaderBytes = 4

	noDeadline time.Duration = 0
)

// header begins each frame of a call connection.
type header struct {
	length int
	kind   kind
	method uint8
	// clock is on the server's monotonic clock: a call's deadline, or when a reply was sent.
	clock time.Duration
}

// callID tells apart the calls of a shared connection. It travels in place of the clock.
type callID int64

func (id callID) header(k kind) header { return header{kind: k, clock: time.Duration(id)} }
func (h header) callID() callID        { return callID(h.clock) }

func (h header) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(h.length))
	dst = append(dst, byte(h.kind), h.method)
	return binary.LittleEndian.AppendUint64(dst, uint64(h.clock))
}

func checkLength(n int) error {
	if n < 0 || n > MaxFrameBytes {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", uint(n), MaxFrameBytes)
	}
	return nil
}

func parseLength(b []byte) (int, error) {
	n := int(binary.LittleEndian.Uint32(b))
	return n, checkLength(n)
}

// readBufferBytes is all that an idle call connection holds. Frames that fit are used in place.
const readBufferBytes = 4 << 10

// frameReader keeps its place when a read times out, so a call that was
// interrupted in mid-frame can be drained and its connection used again.
type frameReader struct {
	in     *bufio.Reader
	unread int // of the current frame's body
}

func newFrameReader(r io.Reader, bufferBytes int) frameReader {
	return frameReader{in: bufio.NewReaderSize(r, bufferBytes)}
}

// skip discards what is left of the current frame.
func (r *frameReader) skip() error {
	n, err := r.in.Discard(r.unread)
	r.unread -= n
	return unexpectedEOF(err)
}

func (r *frameReader) next() (header, error) {
	if err := r.skip(); err != nil {
		return header{}, err
	}
	b, err := r.in.Peek(headerBytes)
	if err != nil {
		return header{}, unexpectedEOF(err)
	}
	length, err := parseLength(b)
	if err != nil {
		return header{}, err
	}
	h := header{length, kind(b[4]), b[5], time.Duration(binary.LittleEndian.Uint64(b[6:]))}
	r.unread = length
	_, _ = r.in.Discard(headerBytes) // peeked
	return h, nil
}

// body returns the current frame's body, valid until the next read and until
// loan, which may be nil, is released.
func (r *frameReader) body() (body []byte, loan *buffer, err error) {
	if r.unread <= readBufferBytes {
		if body, err = r.in.Peek(r.unread); err != nil {
			return nil, nil, unexpectedEOF(err)
		}
		return body[:len(body):len(body)], nil, r.skip()
	}
	return r.ownedBody()
}

// ownedBody is like body, but later reads leave the result alone.
func (r *frameReader) ownedBody() (body []byte, loan *buffer, err error) {
	loan = borrow(r.unread)
	n, err := io.ReadFull(r.in, loan.bytes)
	r.unread -= n
	if err != nil {
		loan.release()
		return nil, nil, unexpectedEOF(err)
	}
	return loan.bytes[:n:n], loan, nil
}

// takeBody is like body, but the result is the caller's until it passes it to Release.
func (r *frameReader) takeBody() ([]byte, error) {
	if r.unread <= smallestBuffer {
		body, _, err := r.body()
		return append(make([]byte, 0, len(body)), body...), err
	}
	_, loan, err := r.ownedBody()
	if err != nil {
		return nil, err
	}
	return loan.bytes, nil
}

// unexpectedEOF keeps a closed connection from passing for the end of a reply.
func unexpectedEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
