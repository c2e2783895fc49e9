package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A rival corrects the key just before each wave reaches the leader. A relay leaves it to its sender after the first.
func TestAContendedKeyGoesRoundOnlyTwoWaves(t *testing.T) {
	bothPaths.tell(t, rememberAll, func(w *world) {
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
		if w.complain(w.write(sender, points)); waves != map[bool]int{true: 2, false: 1}[w.usesTickets()] {
			w.failf("it went round %d waves", waves)
		}
	})
}

// A rival's first attempt is on its way to slow disks when the repeats come, so they are turned back once more. The next follow it.
func TestAWriteThatIsTurnedBackTwiceWaitsForNoCommit(t *testing.T) {
	tellShaped(t, func(w *world) {
		rememberAll(w)
		w.shape.tuning.MessageBytes, w.shape.tuning.MaxUnsyncedBytes = 1<<20, 1<<20
	}, func(w *world) {
		w.holdDice(true)
		right := w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		leaders := map[cluster.RangeID]string{pointsRange: w.settled(pointsRange).leader.self.Addr, right: w.settled(right).leader.self.Addr}
		c, rival, points := w.clients[0], w.newClient(), w.spread()
		w.complain(w.write(c, points))
		w.complain(w.write(rival, points))
		w.shape.leastSync = 250 * time.Millisecond
		resume, paused := w.pauseSecondAttempt(c, points), c.detains
		repeats := map[*route.Call]int{}
		c.detains = func(call *route.Call) bool {
			var request protocol.WriteRequest
			if _, err := request.UnmarshalMsg(call.Request); call.Method == protocol.MethodWrite && err == nil &&
				request.Pieces[0].BeganBy != 0 && call.Addr == leaders[request.Pieces[0].Range] {
				repeats[call] = len(request.Pieces)
			}
			return paused(call)
		}
		rival.write(points, w.complain)
		w.runFor(20 * time.Millisecond)
		resume()
		for _, pieces := range repeats {
			if pieces > 1 || len(repeats) > 4 {
				w.failf("two pieces were repeated in %d calls, of which one had %d", len(repeats), pieces)
			}
		}
	})
}
