package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"meterline/internal/base/flow"
)

type kind uint8

// From the client.
const (
	kindCall kind = iota + 1
	kindCancel
	kindPing
)

// From the server. Every kind from kindLast to kindStale ends the call.
const (
	kindData kind = iota + 16
	kindLast
	kindEnd
	kindFailed
	kindTimedOut
	// The handler did not run.
	kindDenied
	kindBusy
	kindExpired
	// kindStale asks for the call to be made again on a new connection.
	kindStale
	// kindFarewell belongs to no call. It asks the client to close the session once its calls have ended. Since version 7.
	kindFarewell
)

const (
	headerBytes        = 24
	messageHeaderBytes = 4

	noDeadline time.Duration = 0
	// pauseUnit is that of a reply's pause, which takes the place of its method.
	pauseUnit = 4 * time.Millisecond
)

// header begins each frame of a session.
type header struct {
	length int
	kind   kind
	method uint8
	class  flow.Class
	// unhurried is a request's flag, and congested a reply's.
	unhurried, congested bool
	// id tells apart the calls of a session.
	id uint32
	// wait is the age of a call's request, how long the node has had the call or, with kindBusy, when to try again.
	wait time.Duration
	// clock is on the server's monotonic clock: a call's deadline, or when a reply was made.
	clock time.Duration
}

func (h header) append(dst []byte) []byte {
	var flags byte
	if h.unhurried {
		flags |= 1
	}
	if h.congested {
		flags |= 2
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(h.length))
	dst = append(dst, byte(h.kind), h.method, byte(h.class), flags)
	dst = binary.LittleEndian.AppendUint32(dst, h.id)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(min(h.wait.Microseconds(), math.MaxUint32)))
	return binary.LittleEndian.AppendUint64(dst, uint64(h.clock))
}

func parseHeader(b []byte) (header, error) {
	length, err := parseLength(b)
	return header{
		length: length, kind: kind(b[4]), method: b[5], class: min(flow.Class(b[6]), flow.Bulk), unhurried: b[7]&1 != 0, congested: b[7]&2 != 0,
		id:    binary.LittleEndian.Uint32(b[8:]),
		wait:  time.Duration(binary.LittleEndian.Uint32(b[12:])) * time.Microsecond,
		clock: time.Duration(binary.LittleEndian.Uint64(b[16:])),
	}, err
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

// readBufferBytes is all that an idle session holds at each end.
const readBufferBytes = 4 << 10

// frameReader reads a session's frames: a header, and then its body if that is wanted.
type frameReader struct {
	in     *bufio.Reader
	unread int // of the current frame's body
}

func newFrameReader(r io.Reader) frameReader {
	return frameReader{in: bufio.NewReaderSize(r, readBufferBytes)}
}

func (r *frameReader) next() (header, error) {
	if _, err := r.in.Discard(r.unread); err != nil {
		return header{}, unexpectedEOF(err)
	}
	b, err := r.in.Peek(headerBytes)
	if err != nil {
		return header{}, unexpectedEOF(err)
	}
	h, err := parseHeader(b)
	r.unread = h.length
	_, _ = r.in.Discard(headerBytes) // peeked
	return h, err
}

// more reports whether another frame has begun to arrive.
func (r *frameReader) more() bool { return r.in.Buffered() > r.unread }

// body returns the current frame's body, which is the caller's until it passes it to Release.
func (r *frameReader) body() (body []byte, err error) {
	if r.unread <= smallestBuffer {
		body = make([]byte, r.unread)
	} else {
		body = borrow(r.unread).bytes
	}
	r.unread = 0
	_, err = io.ReadFull(r.in, body)
	return body, unexpectedEOF(err)
}

// unexpectedEOF keeps a closed connection from passing for the end of a reply.
func unexpectedEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
