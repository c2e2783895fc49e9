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

func senderOn(fd int) Sender {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Sender{}
	}
	return Sender{Gone: info.State != unix.BPF_TCP_ESTABLISHED, Silence: time.Duration(info.Last_data_recv) * time.Millisecond}
}
