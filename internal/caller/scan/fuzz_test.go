package scan_test

import (
	"slices"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
)

// FuzzReply answers one call with arbitrary bytes. Whatever they are, the
// query ends, its keys ascend within what was asked for, and nothing leaks.
func FuzzReply(f *testing.F) {
	request := callertest.Feeders(0, 1)
	start := func(t testing.TB) *world {
		w := newWorld(t, 1, 6)
		w.Load(2)
		return w
	}
	w := start(f)
	w.Expect(request)
	for i, call := range w.Calls {
		f.Add(uint8(i), w.Honest(call).Frames[0])
	}
	f.Fuzz(func(t *testing.T, victim uint8, frame []byte) {
		w := start(t)
		w.Serve = func(call *route.Call) callertest.Reply {
			if slices.Index(w.Calls, call) == int(victim) {
				return callertest.Reply{Frames: [][]byte{frame}, Cut: true}
			}
			return w.Honest(call)
		}
		k := w.StartQuery(request)
		w.Run()
		key := func(r routetest.Row) keys.Key { return keys.Key{Series: r.Key(), Time: r.Time} }
		for i, r := range k.Rows {
			if !request.Spans[0].Contains(key(r)) || i > 0 && !key(k.Rows[i-1]).Less(key(r)) {
				t.Fatalf("row %d is %v", i, r)
			}
		}
	})
}
