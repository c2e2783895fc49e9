package transport

import (
	"math/bits"
	"sync"
)

// buffer is memory on loan, so that an idle connection holds none.
type buffer struct{ bytes []byte }

// buffers has a pool for each power of two.
var buffers [32]sync.Pool

const smallestBuffer = 512

func sizeClass(n int) int { return bits.Len(uint(max(n, smallestBuffer) - 1)) }

// borrow returns a buffer of n bytes with arbitrary contents.
func borrow(n int) *buffer {
	class := sizeClass(n)
	if b, ok := buffers[class].Get().(*buffer); ok {
		b.bytes = b.bytes[:n]
		return b
	}
	return &buffer{make([]byte, n, 1<<class)}
}

// withRoom returns b, or a copy in its place, with room for n more bytes.
func (b *buffer) withRoom(n int) *buffer {
	if cap(b.bytes)-len(b.bytes) >= n {
		return b
	}
	larger := borrow(2 * (len(b.bytes) + n))
	larger.bytes = append(larger.bytes[:0], b.bytes...)
	b.release()
	return larger
}

// Release gives back the memory of a frame that the caller owns and will not use again.
func Release(frame []byte) {
	if cap(frame) > smallestBuffer {
		(&buffer{frame}).release()
	}
}

// release ends the loan. It does nothing to nil.
func (b *buffer) release() {
	if b != nil {
		buffers[bits.Len(uint(cap(b.bytes)))-1].Put(b)
	}
}
