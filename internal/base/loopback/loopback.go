// Package loopback finds out whether a port of 127.0.0.1 is free, and leaves it so.
package loopback

import (
	"fmt"
	"syscall"
)

// CheckTCP says why nothing could listen on a port.
func CheckTCP(port int) error { return check(syscall.SOCK_STREAM, port) }

// CheckUDP says why nothing could take datagrams on a port.
func CheckUDP(port int) error { return check(syscall.SOCK_DGRAM, port) }

func check(kind, port int) error {
	// A child that was forked meanwhile would hold the port until it ran its program.
	// Package net cannot be used under this lock, since on some systems it takes it too.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, kind, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if kind == syscall.SOCK_STREAM {
		// As for a listener, connections that have just closed are no obstacle.
		if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
			return err
		}
	}
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}); err != nil {
		return fmt.Errorf("127.0.0.1:%d: %w", port, err)
	}
	return nil
}
