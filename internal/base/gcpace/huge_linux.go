package gcpace

import (
	"bytes"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A scattered write touches memory all over the heads, and then waits mostly for its addresses to be translated.
// Huge pages spare that, but Go asks for none. Asking for them at each fault would stall the
// faulting thread while the kernel makes room, so they are made here, from memory that is in use already.
const (
	hugePage = 2 << 20
	// pagesPerStep bounds the work of one interval. Making a page takes about a millisecond.
	pagesPerStep = 16
)

// hugePages goes round the heap. See journal/cheap-points.md.
type hugePages struct {
	off       bool
	next, end uintptr
	// inHeap shows which mapping is the heap.
	inHeap   *[64 << 10]byte
	resident []byte
}

// newHugePages leaves the matter to a system that gives them always, or never.
func newHugePages() *hugePages {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")     // none if it has no such pages
	_, _, unknown := unix.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_COLLAPSE) // before Linux 6.1
	off := !bytes.Contains(mode, []byte("[madvise]")) || unknown != 0 || os.Getpagesize() != 4<<10
	return &hugePages{off: off, inHeap: new([64 << 10]byte), resident: make([]byte, hugePage>>12)}
}

func (h *hugePages) step() {
	if !h.off && h.next >= h.end {
		h.findHeap()
	}
	for left := pagesPerStep; left > 0 && h.next < h.end; left, h.next = left-1, h.next+hugePage {
		if h.isResident(h.next) {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.next, hugePage, unix.MADV_COLLAPSE) // the next round tries again
		}
	}
}

func (h *hugePages) findHeap() {
	maps, _ := os.ReadFile("/proc/self/maps") // none without /proc
	at := uintptr(unsafe.Pointer(h.inHeap))
	for line := range bytes.Lines(maps) {
		var start, end uintptr
		if _, err := fmt.Sscanf(string(line), "%x-%x", &start, &end); err == nil && start <= at && at < end {
			h.next, h.end = (start+hugePage-1)&^(hugePage-1), end&^(hugePage-1)
			return
		}
	}
}

// isResident reports whether a huge page would add next to nothing to the process's memory.
func (h *hugePages) isResident(start uintptr) bool {
	_, _, err := unix.Syscall(unix.SYS_MINCORE, start, hugePage, uintptr(unsafe.Pointer(&h.resident[0])))
	return err == 0 && bytes.Count(h.resident, []byte{0}) <= len(h.resident)/32
}
