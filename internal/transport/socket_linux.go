package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func setSilenceLimit(fd int, limit time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}

func unacknowledged(fd int) (bytes int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&bytes)))
	return bytes
}
