package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"runtime/debug"
)

const (
	// copyBelow is the size under which copying a part beats handing the kernel one more vector.
	copyBelow = 2 << 10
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

	// Scratch space, kept to save allocations.
	header  [headerBytes]byte
	vectors [][]byte
}

func newWire(conn net.Conn) *wire { return &wire{Conn: conn, socket: socketUnder(conn)} }

func (w *wire) stale() bool { return w.outdated != nil && w.outdated() }

// Close skips TLS's farewell, which can block. Frames show a cut-off by themselves.
func (w *wire) Close() error { return w.socket.Close() }

func totalBytes(parts [][]byte) (n int) {
	for _, part := range parts {
		n += len(part)
	}
	return n
}

// write sends head and then parts. They may be mapped from a file that has
// been truncated or cannot be read: the kernel then returns EFAULT, and a fault
// in our own copying is an error too.
func (w *wire) write(head []byte, parts [][]byte) error {
	return guardFaults(func() error {
		if w.secure() {
			return w.writeRecords(head, parts)
		}
		return w.writeVectors(head, parts)
	})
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

// writeVectors joins runs of small parts, and gives the kernel large ones where they lie.
func (w *wire) writeVectors(head []byte, parts [][]byte) error {
	small, copyBelow := len(head), copyBelow
	if w.socket.hasty {
		copyBelow = math.MaxInt
	}
	for _, part := range parts {
		if len(part) < copyBelow {
			small += len(part)
		}
	}
	loan := borrow(small)
	defer loan.release()
	run, vectors := append(loan.bytes[:0], head...), w.vectors[:0]
	for _, part := range parts {
		if len(part) < copyBelow {
			run = append(run, part...)
			continue
		}
		if len(run) > 0 {
			vectors, run = append(vectors, run), run[len(run):]
		}
		vectors = append(vectors, part)
	}
	if len(vectors) == 0 {
		_, err := w.socket.Write(run)
		return err
	}
	if len(run) > 0 {
		vectors = append(vectors, run)
	}
	w.vectors = vectors
	defer clear(vectors)
	return w.socket.writeParts(vectors)
}

// writeRecords fills whole TLS records, and sends several in each system call.
// It copies every part, so that no memory fault happens inside crypto/tls.
func (w *wire) writeRecords(head []byte, parts [][]byte) error {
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
