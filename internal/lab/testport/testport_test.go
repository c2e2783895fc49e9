package testport

import "testing"

func TestNoPortIsReservedThatABrowserRefuses(t *testing.T) {
	for _, barred := range []int{3659, 4045, 4190, 5060, 5061} {
		portOffset = barred - firstPort - 1
		portsUsed.Store(0)
		if addr := Reserve(t); addr == addrOf("127.0.0.1", barred) {
			t.Errorf("reserved %s, where a browser cannot open the console", addr)
		}
	}
}
