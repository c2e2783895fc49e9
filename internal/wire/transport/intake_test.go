package transport

import (
	"bytes"
	"context"
	"testing"
	"time"

	"meterline/internal/base/flow"
)

// echoing is an Intake that answers at once, and is too busy for writes.
type echoing struct{ check func(request []byte) }

func (echoing) Admit(method uint8, _ flow.Class, _ time.Duration) (bool, time.Duration) {
	if method == write {
		return true, time.Second
	}
	return true, 0
}

func (e echoing) Take(calls []*Reply) {
	for _, call := range calls {
		e.check(call.Request)
		call.End(call.Queue(true, call.Request))
	}
}

func FuzzIntake(f *testing.F) {
	f.Add(header{kind: kindCall, method: write, id: 2}.append(append(header{length: 2, kind: kindCall, id: 1}.append(nil), "hi"...)))
	f.Add(header{kind: kindCancel}.append(header{kind: kindCall}.append(header{kind: kindCall}.append(nil))))
	f.Add(header{length: 1 << 17, kind: kindCall, class: 200}.append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		server := NewServer(ServerConfig{Calls: echo, MaxCallMemory: 1 << 16, Intake: echoing{func(request []byte) {
			if !bytes.Contains(input, request) {
				t.Errorf("%q was handled", request)
			}
		}}})
		serveCalls(context.Background(), server, newWire(&socket{Conn: &scriptedConn{in: bytes.NewReader(input)}}), fullAccess{}, true)
		if held := server.memory.Load(); held != 0 {
			t.Errorf("%d bytes are still reserved", held)
		}
	})
}
