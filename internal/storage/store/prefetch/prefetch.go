// Package prefetch asks the processor to start loading memory that is about to
// be read. Unlike a load, that does not wait, and cannot fault.
package prefetch

import "unsafe"

// Slice fetches the elements of s.
func Slice[T any](s []T) {
	first := unsafe.SliceData(s)
	lines(unsafe.Pointer(first), uintptr(len(s))*unsafe.Sizeof(*first))
}

// Value fetches *p.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }
