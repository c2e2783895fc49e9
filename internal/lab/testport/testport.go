// Package testport reserves addresses for tests whose nodes listen later, or more than once.
package testport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"meterline/internal/base/loopback"
)

// Ports lie below those of outgoing connections and of local clusters,
// either of which could take the port of a node that is down.
const firstPort, portCount = 3100, 2400

// Browsers open no page on these ports, which the Fetch standard calls bad.
var barredInBrowsers = []int{3659, 4045, 4190, 5060, 5061}

var portOffset, portsUsed = rand.IntN(portCount), atomic.Int32{}

// NewHost returns a loopback address for one cluster, so that nothing which calls a node that has gone reaches another test's.
// It is drawn from the 89,100 that are short enough for the console to show whole.
// Where the system has only 127.0.0.1, as macOS does, it is that.
func NewHost() string {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(9), rand.IntN(100), 1+rand.IntN(99))
	if loopback.CheckUDP(host, 0) != nil {
		return loopback.Host
	}
	return host
}

// Reserve is ReserveOn 127.0.0.1, for a lone server whose certificate or flags name that.
func Reserve(t testing.TB) string {
	t.Helper()
	return ReserveOn(t, loopback.Host)
}

// ReserveOn returns an address that is free for TCP and UDP, and that a browser will open. The UDP port
// that is portCount higher is held until the test ends, which keeps other tests away, in any process.
func ReserveOn(t testing.TB, host string) string {
	t.Helper()
	for range portCount {
		port := firstPort + (portOffset+int(portsUsed.Add(1)))%portCount
		if slices.Contains(barredInBrowsers, port) {
			continue
		}
		claim, err := net.ListenPacket("udp", addrOf(host, port+portCount))
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = claim.Close() })
		if loopback.CheckTCP(host, port) == nil && loopback.CheckUDP(host, port) == nil {
			return addrOf(host, port)
		}
	}
	t.Fatal("no free port")
	return ""
}

// ReserveMany returns n such addresses, on a host of their own.
func ReserveMany(t testing.TB, n int) []string {
	t.Helper()
	addrs, host := make([]string, n), NewHost()
	for i := range addrs {
		addrs[i] = ReserveOn(t, host)
	}
	return addrs
}

func addrOf(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
