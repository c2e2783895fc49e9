package export

import (
	"bytes"
	"io"
	"sync"
)

const (
	// bufferBytes is how much output is gathered for one write. With its last row and
	// HTTP's framing, it fills eight of the kernel's 64 KB packets and begins no ninth.
	bufferBytes = 508 << 10
	// largeBytes is worth a write of its own.
	largeBytes = bufferBytes / 2
	// rowRoom is more than any one row takes, so that a buffer never grows.
	rowRoom = 8 << 10
)

var spareBuffers = sync.Pool{New: func() any { return new([bufferBytes + rowRoom]byte) }}

// buffer gathers output, and remembers whether any has left and the first error.
type buffer struct {
	out     io.Writer
	data    []byte
	memory  *[bufferBytes + rowRoom]byte
	started bool
	err     error
}

func newBuffer(out io.Writer) *buffer {
	memory := spareBuffers.Get().(*[bufferBytes + rowRoom]byte)
	return &buffer{out: out, memory: memory, data: memory[:0]}
}

func (b *buffer) full() bool { return len(b.data) >= bufferBytes }

func (b *buffer) flush() error { return b.flushTo(len(b.data), false) }

// flushRows keeps back the end of the last row, so that what a killed process has left does not read as whole.
func (b *buffer) flushRows() error {
	rowStart := bytes.LastIndexByte(b.data[:len(b.data)-1], '\n') + 1
	cut := len(b.data) - 1
	if comma := bytes.LastIndexByte(b.data[rowStart:], ','); comma > 0 {
		cut = rowStart + comma
	}
	return b.flushTo(cut, false)
}

// Borrower is an output that would otherwise have to copy each piece, since it may need one for longer than the call.
type Borrower interface {
	// Borrow is Write. whole says that the piece is all of the answer. One that is kept must never be changed.
	Borrow(piece []byte, whole bool) (kept bool, err error)
}

// flushTo sends the first bytes, and moves the rest to the front.
func (b *buffer) flushTo(cut int, whole bool) error {
	piece, rest, kept := b.data[:cut], b.data[cut:], false
	if borrower, ok := b.out.(Borrower); !ok {
		b.send(piece)
	} else if cut > 0 && b.err == nil {
		b.started = true
		kept, b.err = borrower.Borrow(piece, whole)
	}
	if kept {
		b.memory = spareBuffers.Get().(*[bufferBytes + rowRoom]byte)
	}
	b.data = append(b.memory[:0], rest...)
	return b.err
}

func (b *buffer) send(p []byte) {
	if len(p) > 0 && b.err == nil {
		b.started = true
		_, b.err = b.out.Write(p)
	}
}

// Write passes large slices on without copying them.
func (b *buffer) Write(p []byte) (int, error) {
	large := len(p) >= largeBytes
	if large || len(b.data)+len(p) > bufferBytes {
		_ = b.flush() // the error is kept
	}
	if large {
		b.send(p)
	} else {
		b.data = append(b.data, p...)
	}
	return len(p), b.err
}

// leadRoom lets a little waiting output leave in one piece with a large one.
const leadRoom = 16 << 10

// lend is Write for p[leadRoom:], which may use the bytes before that too. If it reports true, p must never be changed.
func (b *buffer) lend(p []byte) (kept bool) {
	borrower, ok := b.out.(Borrower)
	if !ok || len(p)-leadRoom < largeBytes || len(b.data) > leadRoom || b.err != nil {
		_, _ = b.Write(p[leadRoom:]) // the error is kept
		return false
	}
	piece := p[leadRoom-len(b.data):]
	copy(piece, b.data)
	b.data, b.started = b.data[:0], true
	kept, b.err = borrower.Borrow(piece, false)
	return kept
}

// close flushes, and ends the use of b.
func (b *buffer) close() error {
	err := b.flushTo(len(b.data), !b.started)
	spareBuffers.Put(b.memory)
	b.data, b.memory = nil, nil
	return err
}

// spoil closes b with a last piece, or with nothing at all if nothing has left yet.
func (b *buffer) spoil(ending []byte) {
	if b.data = append(b.data, ending...); !b.started {
		b.data = nil
	}
	_ = b.close() // the caller already has an error to report
}
