package head

// ref is a place in an arena, in units of refAlign bytes. Zero is no place.
type ref uint32

const (
	refAlign      = 8
	chunkBits     = 15
	maxChunkBytes = refAlign << chunkBits
	minChunkBytes = 256
	maxChunks     = 1 << (32 - chunkBits)
)

// arena is append-only memory with no pointers inside. Written bytes never
// move or change, so a copy of the struct can be read without a lock.
type arena struct {
	chunks [][]byte
	used   int // in the last chunk
	bytes  int64
}

// alloc returns room for n bytes, at most maxChunkBytes-refAlign.
func (a *arena) alloc(n int) (ref, []byte) {
	if len(a.chunks) == 0 || a.used+n > len(a.chunks[len(a.chunks)-1]) {
		if len(a.chunks) == maxChunks {
			panic("head: 32 GiB of points with no checkpoint")
		}
		size := min(max(int(a.bytes/4), minChunkBytes, 4*n)&^(refAlign-1)+refAlign, maxChunkBytes)
		a.chunks, a.used = append(a.chunks, make([]byte, size)), refAlign
		a.bytes += int64(size)
	}
	last, at := len(a.chunks)-1, a.used
	a.used += (n + refAlign - 1) &^ (refAlign - 1)
	return ref(last<<chunkBits | at/refAlign), a.chunks[last][at : at+n]
}

// at returns the bytes from r to the end of its chunk.
func (a *arena) at(r ref) []byte {
	return a.chunks[r>>chunkBits][r&(1<<chunkBits-1)*refAlign:]
}
