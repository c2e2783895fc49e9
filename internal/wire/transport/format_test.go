package transport

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"net"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestHeaderBytes(t *testing.T) {
	h := header{length: 0x0102, kind: kindCall, method: 4, class: 2, congested: true, id: 7, wait: 5 * time.Microsecond, clock: 0x0a0b0c0d0e}
	if got := hex.EncodeToString(h.append(nil)); got != "02010000"+"01040202"+"07000000"+"05000000"+"0e0d0c0b0a000000" {
		t.Error(got)
	}
	if parsed, err := parseHeader(h.append(nil)); parsed != h || err != nil {
		t.Errorf("parsed as %+v, %v", parsed, err)
	}
	if kindPing != 3 || kindData != 16 || kindExpired != 23 || kindStale != 24 {
		t.Error("the kinds were renumbered")
	}
}

func TestTranslatedDeadlinesAreNeverLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		span := func(name string, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(most)).Draw(t, name))
		}
		ahead, drift := span("ahead", 1000*time.Hour), time.Duration(rapid.IntRange(-400, 400).Draw(t, "ppm"))
		server := func(local time.Duration) time.Duration { return local + ahead + local/1000*drift/1000 }
		local := span("delay", time.Second)
		clock := newRemoteClock(server(0), local)
		for range 10 {
			local += span("idle", time.Minute)
			sent, stamped := local, local+span("out", time.Second)
			local = stamped + span("back", time.Minute)
			clock.observe(server(stamped), sent, local)
			early := server(local) - clock.translate(processStart.Add(local), local)
			// The last reply's delay bounds the error, whatever came before.
			if early < -time.Microsecond || early > (local-stamped)*1001/1000+time.Microsecond {
				t.Fatalf("the deadline is %v early", early)
			}
		}
	})
}

func TestClockRecoversFromASuspendedServer(t *testing.T) {
	clock := newRemoteClock(time.Second, time.Second)
	clock.observe(2*time.Second, time.Hour, time.Hour)
	if got := clock.translate(processStart.Add(time.Hour+time.Second), time.Hour); got != 3*time.Second {
		t.Error(got)
	}
}

// scriptedConn reads given bytes, and keeps what is written.
type scriptedConn struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (c *scriptedConn) Read(b []byte) (int, error)     { return c.in.Read(b) }
func (c *scriptedConn) Write(b []byte) (int, error)    { return c.out.Write(b) }
func (*scriptedConn) Close() error                     { return nil }
func (*scriptedConn) SetReadDeadline(time.Time) error  { return nil }
func (*scriptedConn) SetWriteDeadline(time.Time) error { return nil }

func FuzzServeCalls(f *testing.F) {
	f.Add(append(header{length: 2, kind: kindCall}.append(nil), "hi"...))
	f.Add(header{kind: kindCancel}.append(header{kind: kindPing}.append(nil)))
	f.Add(header{length: MaxFrameBytes + 1, kind: kindCall, clock: -1}.append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		server := NewServer(ServerConfig{Calls: echo, MaxCallMemory: 1 << 16})
		conn := &scriptedConn{in: bytes.NewReader(input)}
		serveCalls(context.Background(), server, newWire(&socket{Conn: conn}), fullAccess{}, true)
		if held := server.memory.Load(); held != 0 {
			t.Errorf("%d bytes are still reserved", held)
		}
		for replies := newFrameReader(&conn.out); conn.out.Len()+replies.in.Buffered() > replies.unread; {
			if h, err := replies.next(); err != nil || h.kind < kindData {
				t.Fatalf("the server wrote %v, %v", h, err)
			}
		}
	})
}

func FuzzReceiveMessages(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00hi\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, input []byte) {
		rest := input
		receiveMessages(bytes.NewReader(input), func(message []byte) {
			var ok bool
			if rest, ok = bytes.CutPrefix(rest[messageHeaderBytes:], message); !ok {
				t.Fatalf("%q was never sent", message)
			}
		}, func([]byte) {})
	})
}
