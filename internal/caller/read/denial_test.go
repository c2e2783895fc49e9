package read_test

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// A client that may only write must learn so, to have a node look its readings up.
func TestSilentKeeperDoesNotHideADenial(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.RestartClient(route.Config{Patience: time.Minute})
	w.loadHours("1", "1", 0, 3, steadily)
	w.Expect(callertest.Feeders(1, 1))
	silent := ""
	w.Serve = func(call *route.Call) callertest.Reply {
		switch {
		case call.Method != protocol.MethodScan:
			return w.Honest(call)
		case silent == "" || silent == call.Addr:
			silent = call.Addr
		default:
			call.Fail(route.Denied, errors.New("the token may not read"))
		}
		return callertest.Reply{}
	}
	k := w.StartQuery(callertest.Feeders(1, 1))
	if w.Run(); !errors.Is(k.Op.Err(), route.ErrDenied) || k.Took > 5*time.Second {
		t.Fatalf("%v after %s", k.Op.Err(), k.Took)
	}
}
