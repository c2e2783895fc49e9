//go:build !linux || race

package transport

import "golang.org/x/sys/unix"

// The plain twins of the calls in syscalls_linux.go. The race detector needs
// them too, to see that a write comes before its read.

func readNow(fd uintptr, b []byte) (int, error) {
	n, err := unix.Read(int(fd), b)
	return max(n, 0), err
}

func peekNow(fd uintptr) error {
	var b [1]byte
	_, _, err := unix.Recvfrom(int(fd), b[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return err
}

func writevNow(fd uintptr, parts [][]byte) (int, error) {
	n, err := unix.Writev(int(fd), parts)
	return max(n, 0), err
}
