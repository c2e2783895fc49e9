package bench

import (
	"syscall"
	"time"
)

// nap sleeps in the kernel, which is more punctual than Go's timers. A signal may cut it short.
func nap(d time.Duration) {
	length := syscall.NsecToTimespec(d.Nanoseconds())
	_ = syscall.Nanosleep(&length, nil)
}
