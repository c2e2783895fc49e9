// Package testport reserves addresses for tests whose nodes listen later, or more than once.
package testport

import (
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

// Reserve returns an address that is free for TCP and UDP, and that a browser will open. The UDP port
// that is portCount higher is held until the test ends, which keeps other tests away, in any process.
func Reserve(t testing.TB) string {
	t.Helper()
	for range portCount {
		port := firstPort + (portOffset+int(portsUsed.Add(1)))%portCount
		if slices.Contains(barredInBrowsers, port) {
			continue
		}
		claim, err := net.ListenPacket("udp", addrOf(port+portCount))
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = claim.Close() })
		if loopback.CheckTCP(port) == nil && loopback.CheckUDP(port) == nil {
			return addrOf(port)
		}
	}
	t.Fatal("no free port")
	return ""
}

// ReserveMany returns n such addresses.
func ReserveMany(t testing.TB, n int) []string {
	t.Helper()
	addrs := make([]string, n)
	for i := range addrs {
		addrs[i] = Reserve(t)
	}
	return addrs
}

func addrOf(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
