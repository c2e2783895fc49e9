package testport

import (
	"net"
	"testing"
)

func TestClustersGetHostsOfTheirOwn(t *testing.T) {
	hosts := map[string]bool{}
	for range 100 {
		listener, err := net.Listen("tcp", ReserveMany(t, 1)[0])
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
		hosts[listener.Addr().(*net.TCPAddr).IP.String()] = true
	}
	if len(hosts) < 90 || hosts["127.0.0.1"] {
		t.Errorf("100 clusters got %v", hosts)
	}
}
