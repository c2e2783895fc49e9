package sim

import (
	"testing"

	"meterline/internal/wire/protocol"
)

// A rival corrects the key just before each wave reaches the leader.
func TestAContendedKeyGoesRoundOnlyTwoWaves(t *testing.T) {
	tellShaped(t, rememberAll, func(w *world) {
		rival := w.newClient()
		w.beginGathering()
		sender, points, waves := w.newClient(), w.spread(), 0
		var held *exchange
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x == held || x.method == protocol.MethodWrite || !carriesPoints(x.method, x.request) {
				return false
			}
			waves++
			rival.write(points[:1], func(err error) {
				w.complain(err)
				held = x
				w.call(to.self.Addr, x)
			})
			return true
		}
		if w.complain(w.write(sender, points)); waves != 2 {
			w.failf("it went round %d waves", waves)
		}
	})
}
