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

func (b *buffer) flush() error {
	b.send(b.data)
	b.data = b.data[:0]
	return b.err
}

// flushRows keeps back the end of the last row, so that what a killed process has left does not read as whole.
func (b *buffer) flushRows() error {
	rowStart := bytes.LastIndexByte(b.data[:len(b.data)-1], '\n') + 1
	cut := len(b.data) - 1
	if comma := bytes.LastIndexByte(b.data[rowStart:], ','); comma > 0 {
		cut = rowStart + comma
	}
	b.send(b.data[:cut])
	b.data = b.data[:copy(b.data, b.data[cut:])]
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

// WholeWriter is an output that gains by knowing that one piece is all of an answer.
type WholeWriter interface{ WriteWhole([]byte) error }

// close flushes, and ends the use of b.
func (b *buffer) close() error {
	if whole, ok := b.out.(WholeWriter); ok && !b.started && len(b.data) > 0 {
		b.err, b.data = whole.WriteWhole(b.data), nil
	}
	err := b.flush()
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
