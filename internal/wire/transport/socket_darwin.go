package transport

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

func setSilenceLimit(fd int, limit time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit.Seconds()))
}

func unacknowledged(fd int) int {
	bytes, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
	return bytes
}

func senderOn(fd int) Sender {
	const established = 4 // TCPS_ESTABLISHED
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return Sender{Gone: err == nil && info.State != established}
}

func ignoreDials(int, []netip.Addr) error { return errors.ErrUnsupported }

func unaccepted(int) int { return 0 }
