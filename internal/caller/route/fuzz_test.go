package route_test

import (
	"slices"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
)

// FuzzReply answers one call with arbitrary bytes. Whatever they are, the
// query ends, its keys ascend within what was asked for, and nothing leaks.
func FuzzReply(f *testing.F) {
	request := feeders(0, 1)
	start := func(t testing.TB) *world {
		w := newWorld(t, 1, 6)
		w.load(2)
		return w
	}
	w := start(f)
	w.expect(request)
	for i, call := range w.calls {
		f.Add(uint8(i), w.honest(call).frames[0])
	}
	f.Fuzz(func(t *testing.T, victim uint8, frame []byte) {
		w := start(t)
		w.serve = func(call *route.Call) reply {
			if slices.Index(w.calls, call) == int(victim) {
				return reply{frames: [][]byte{frame}, cut: true}
			}
			return w.honest(call)
		}
		k := w.startQuery(request)
		w.run()
		key := func(r routetest.Row) keys.Key { return keys.Key{Series: r.Key(), Time: r.Time} }
		for i, r := range k.rows {
			if !request.Spans[0].Contains(key(r)) || i > 0 && !key(k.rows[i-1]).Less(key(r)) {
				t.Fatalf("row %d is %v", i, r)
			}
		}
	})
}
