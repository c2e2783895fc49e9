package gcpace

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestHugePagesAreMadeOnlyOfMemoryInUse(t *testing.T) {
	h := newHugePages()
	used, unused := bytes.Repeat([]byte{1}, 4*hugePage), make([]byte, 4*hugePage)
	if err := unix.Madvise(unused, unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	within := func(b []byte) uintptr { return (uintptr(unsafe.Pointer(&b[0])) + hugePage) &^ (hugePage - 1) }
	if h.findHeap(); within(used) < h.next || within(used) >= h.end {
		t.Fatalf("%x is not in the heap from %x to %x", within(used), h.next, h.end)
	}
	for range 8 {
		h.step()
	}
	if !h.isResident(within(used)) || h.isResident(within(unused)) || bytes.Count(used, []byte{1}) != len(used) {
		t.Errorf("the used memory is resident: %v; the unused: %v", h.isResident(within(used)), h.isResident(within(unused)))
	}
	runtime.KeepAlive(unused)
}
