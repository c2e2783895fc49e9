package transport

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestOnlyNewConnectionsOfAnIgnoredAddressWait(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			listener, err := Listen(t.Context(), net.JoinHostPort(host, "0"))
			if err != nil && host == "::1" {
				t.Skip("this machine has no IPv6")
			}
			must(t, err)
			defer listener.Close()
			h := newHandshakes(nil, 0)
			h.guard(listener)
			dial := func() <-chan net.Conn {
				dialled := make(chan net.Conn, 1)
				go func() {
					if conn, err := net.DialTimeout("tcp", listener.Addr().String(), patience); err == nil {
						dialled <- conn
					}
				}()
				return dialled
			}
			others := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("::2")}
			h.ignore(others)
			earlier := receive(t, dial())
			defer earlier.Close()

			// A listener for both families gives IPv4 addresses in this form.
			h.ignore(append(others, netip.AddrFrom16(netip.MustParseAddr(host).As16())))
			later := dial()
			accepted, err := listener.Accept()
			must(t, err)
			defer accepted.Close()
			_, _ = io.WriteString(earlier, "x") // a failure shows below
			must(t, accepted.SetDeadline(time.Now().Add(patience)))
			_, err = accepted.Read(make([]byte, 1))
			must(t, err)
			if time.Sleep(100 * time.Millisecond); len(later) > 0 {
				t.Error("an ignored address connected")
			}
			h.ignore(nil)
			receive(t, later).Close()
		})
	}
}

func TestAnAddressThatFillsTheBacklogIsIgnoredUntilItDrains(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	h, flooder, told := newHandshakes(nil, 0), netip.MustParseAddr("127.0.0.1"), make(chan []netip.Addr, 2)
	h.guard(listener)
	h.ignore = func(from []netip.Addr) { told <- from }
	accept := func(count int) {
		for range count {
			conn, err := listener.Accept()
			must(t, err)
			must(t, conn.Close())
			h.accepted(flooder)
		}
	}
	for range longBacklog {
		newWebSender(t, Security{}, listener.Addr().String())
	}
	if accept(backlogSample); len(told) > 0 {
		t.Fatal("a short backlog had it ignored")
	}
	for range 2 * backlogSample {
		newWebSender(t, Security{}, listener.Addr().String())
	}
	if accept(backlogSample); len(told) != 1 || (<-told)[0] != flooder {
		t.Fatal("it is not ignored")
	}
	if accept(longBacklog); len(receive(t, told)) > 0 {
		t.Error("it is still ignored")
	}
}
