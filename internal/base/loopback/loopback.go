// Package loopback finds out whether a port of a loopback address is free, and leaves it so.
package loopback

import (
	"fmt"
	"net/netip"
	"syscall"
)

// Host is the loopback address that every system has.
const Host = "127.0.0.1"

// CheckTCP says why nothing could listen on a port.
func CheckTCP(host string, port int) error { return check(syscall.SOCK_STREAM, host, port) }

// CheckUDP says why nothing could take datagrams on a port.
func CheckUDP(host string, port int) error { return check(syscall.SOCK_DGRAM, host, port) }

func check(kind int, host string, port int) error {
	ip, err := netip.ParseAddr(host)
	if err != nil || !ip.Is4() || !ip.IsLoopback() {
		return fmt.Errorf("%q is no loopback address of IPv4", host)
	}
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
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: ip.As4(), Port: port}); err != nil {
		return fmt.Errorf("%s:%d: %w", host, port, err)
	}
	return nil
}
