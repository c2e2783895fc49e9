package route_test

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// A client that may only write must learn so, to have a node look its readings up.
func TestSilentKeeperDoesNotHideADenial(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.restartClient(route.Config{Patience: time.Minute})
	w.loadHours("1", "1", 0, 3, steadily)
	w.expect(feeders(1, 1))
	silent := ""
	w.serve = func(call *route.Call) reply {
		switch {
		case call.Method != protocol.MethodScan:
			return w.honest(call)
		case silent == "" || silent == call.Addr:
			silent = call.Addr
		default:
			call.Fail(route.Denied, errors.New("the token may not read"))
		}
		return reply{}
	}
	k := w.startQuery(feeders(1, 1))
	if w.run(); !errors.Is(k.op.Err(), route.ErrDenied) || k.took > 5*time.Second {
		t.Fatalf("%v after %s", k.op.Err(), k.took)
	}
}
