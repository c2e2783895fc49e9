package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
)

const (
	// tlsRecordBytes is the most that one TLS record carries.
	tlsRecordBytes = 16 << 10
	// tlsBatchBytes of plain text go in one system call. With their overhead they fit a 128 KB buffer.
	tlsBatchBytes = 7 * tlsRecordBytes
)

var errMemoryFault = errors.New("memory fault while sending")

// wire is an upgraded connection, with or without TLS. One goroutine at a time
// may write. After a failed write it is good only for closing.
type wire struct {
	net.Conn
	socket *socket
	// outdated, if set, reports that the two sides must introduce themselves again before another call.
	outdated func() bool
	// stopFollowing is set while its host name is being followed.
	stopFollowing func()
}

func newWire(conn net.Conn) *wire { return &wire{Conn: conn, socket: socketUnder(conn)} }

func (w *wire) stale() bool { return w.outdated != nil && w.outdated() }

// Close skips TLS's farewell, which can block. Frames show a cut-off by themselves.
func (w *wire) Close() error {
	if w.stopFollowing != nil {
		w.stopFollowing()
	}
	return w.socket.Close()
}

func totalBytes(parts [][]byte) (n int) {
	for _, part := range parts {
		n += len(part)
	}
	return n
}

func (w *wire) secure() bool {
	_, secure := w.Conn.(*tls.Conn)
	return secure
}

// guardFaults turns a memory fault in work into an error.
func guardFaults(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("%w at address %#x", errMemoryFault, cause.Addr())
		default:
			panic(cause)
		}
	}()
	return work()
}

// write sends head and then parts. It fills whole TLS records, and sends several in each system call.
func (w *wire) write(head []byte, parts [][]byte) error {
	loan := borrow(min(len(head)+totalBytes(parts), tlsBatchBytes))
	defer loan.release()
	filled := copy(loan.bytes, head)
	for _, part := range parts {
		for len(part) > 0 {
			if filled == len(loan.bytes) {
				if err := w.writeJoined(loan.bytes); err != nil {
					return err
				}
				filled = 0
			}
			n := copy(loan.bytes[filled:], part)
			filled, part = filled+n, part[n:]
		}
	}
	return w.writeJoined(loan.bytes[:filled])
}

// writeJoined sends bytes of our own in one system call.
func (w *wire) writeJoined(plain []byte) error {
	if len(plain) <= tlsRecordBytes || !w.secure() {
		_, err := w.Write(plain)
		return err
	}
	w.socket.hold(len(plain) + len(plain)/32)
	_, err := w.Write(plain)
	return errors.Join(err, w.socket.flush())
}
