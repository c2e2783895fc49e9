package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// willNeed does not tell Go's scheduler of the call, which would wake its monitor
// thread. The call only starts the reads, and a page fault holds a thread far longer.
func willNeed(pages []byte) {
	_, _, _ = unix.RawSyscall(unix.SYS_MADVISE, uintptr(unsafe.Pointer(unsafe.SliceData(pages))), uintptr(len(pages)), unix.MADV_WILLNEED)
}
