package transport

import (
	"encoding/binary"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// beatingLink joins the two sides of a connection's datagrams by hand, so that it can run in a bubble.
type beatingLink struct {
	net.Conn
	*shortcut
	sink     *net.UDPConn
	receiver tickets
	// blocked drops all datagrams.
	blocked bool
	probes  int
	carried uint64
}

const heartbeatGap = 100 * time.Millisecond

func newBeatingLink(t *testing.T) *beatingLink {
	sink, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	l := &beatingLink{sink: sink}
	l.shortcut, err = newShortcut(newSocket(l))
	must(t, err)
	t.Cleanup(func() { _, _ = sink.Close(), l.conn.Close() })
	go l.receiver.take(l.ticket, &wire{Conn: l}, t.Context().Done())
	l.carry(synctest.Wait)
	return l
}

func (l *beatingLink) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(l.sink.LocalAddr().(*net.UDPAddr).AddrPort())
}

// Write takes the receiver's answers.
func (l *beatingLink) Write(answer []byte) (int, error) {
	l.heard(answer[0])
	return 1, nil
}

// carry delivers the datagram that act sends, if any.
func (l *beatingLink) carry(act func()) (sent bool) {
	act()
	counter := binary.BigEndian.Uint64(l.room[idBytes:])
	if sent, l.carried = counter > l.carried, counter; sent && !l.blocked {
		l.receiver.open(l.room)
		synctest.Wait()
	}
	return sent
}

// beat sends a message of each size at every heartbeat, as Mesh would, and returns how many went as datagrams.
func (l *beatingLink) beat(length time.Duration, sizes ...int) (datagrams int) {
	for range length / heartbeatGap {
		time.Sleep(heartbeatGap)
		for _, size := range sizes {
			if message := make([]byte, size); l.usable(message, false) {
				l.carry(func() { l.send(message) })
				datagrams++
			} else if l.carry(l.probeIfDue) {
				l.probes++
			}
		}
	}
	return datagrams
}

const shortMessage, longMessage = 20, maxDatagramMessage + 1

func TestASoundLinkWithShortMessagesIsProbedEveryFiveSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBeatingLink(t)
		l.beat(time.Second, shortMessage, longMessage)
		l.beat(2*time.Second, shortMessage)
		l.probes = 0
		if datagrams := l.beat(time.Minute, shortMessage); l.probes < 11 || l.probes > 12 || datagrams < 540 {
			t.Errorf("a minute had %d probes, and %d of 600 messages went as datagrams", l.probes, datagrams)
		}
	})
}

// No heartbeat is missed here, so only the probes can tell.
func TestProbesAloneFindThatDatagramsStopAndThatTheyPassAgain(t *testing.T) {
	for within, sizes := range map[time.Duration][]int{5500 * time.Millisecond: {shortMessage}, 1500 * time.Millisecond: {shortMessage, longMessage}} {
		for phase := time.Duration(0); phase < 5*time.Second; phase += heartbeatGap {
			synctest.Test(t, func(t *testing.T) {
				l := newBeatingLink(t)
				l.beat(10*time.Second+phase, shortMessage)
				l.blocked = true
				l.beat(within, sizes...)
				if lost := l.beat(10*time.Second, sizes...); lost > 0 {
					t.Fatalf("with sizes %v, %d messages were lost after the first %v", sizes, lost, within)
				}
				l.blocked = false
				if l.beat(2*time.Second, sizes...) == 0 {
					t.Fatalf("with sizes %v, datagrams were not taken up again", sizes)
				}
			})
		}
	}
}
