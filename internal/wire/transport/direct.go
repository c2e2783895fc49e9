package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxVectors is the most parts of one write: what was left unsent, and what is new.
const maxVectors = 2

// direct makes a connection's system calls itself, and leaves only
// the waiting to package net. One goroutine may read while another writes.
type direct struct {
	raw syscall.RawConn

	// The arguments and results of the callbacks, which are bound once to save allocations.
	readFunc, writeFunc func(fd uintptr) bool
	in                  []byte
	got                 int
	readErr             error
	out                 [][]byte
	hasty               bool
	writeErr            error
	// onProgress, if set, is called whenever the kernel takes some of a write.
	onProgress func()
}

func newDirect(raw syscall.RawConn) *direct {
	d := &direct{raw: raw}
	d.readFunc, d.writeFunc = d.tryRead, d.tryWrite
	return d
}

func (d *direct) read(b []byte) (int, error) {
	d.in = b
	err := d.raw.Read(d.readFunc)
	d.in = nil
	switch {
	case err != nil:
		return 0, err
	case d.readErr != nil:
		return 0, &net.OpError{Op: "read", Err: d.readErr} // by which net/http knows that no answer is owed
	case d.got == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return d.got, nil
}

func (d *direct) tryRead(fd uintptr) (done bool) {
	for {
		if d.got, d.readErr = readNow(fd, d.in); !errors.Is(d.readErr, unix.EINTR) {
			return !errors.Is(d.readErr, unix.EAGAIN)
		}
	}
}

// write sends the parts, and uses up the slice. If hasty it never waits, and returns what is left.
func (d *direct) write(parts [][]byte, hasty bool) (left [][]byte, err error) {
	d.out, d.hasty, d.writeErr = parts, hasty, nil
	if err = d.raw.Write(d.writeFunc); err == nil {
		err = os.NewSyscallError("write", d.writeErr)
	}
	left, d.out = d.out, nil
	return left, err
}

func (d *direct) tryWrite(fd uintptr) (done bool) {
	for len(d.out) > 0 {
		n, err := writevNow(fd, d.out)
		if errors.Is(err, unix.EAGAIN) {
			return d.hasty
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			d.writeErr = err
			return true
		}
		if n > 0 && d.onProgress != nil {
			d.onProgress()
		}
		for len(d.out) > 0 && n >= len(d.out[0]) {
			n, d.out = n-len(d.out[0]), d.out[1:]
		}
		if n > 0 {
			d.out[0] = d.out[0][n:]
		}
	}
	return true
}
