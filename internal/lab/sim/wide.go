package sim

import (
	"strconv"
	"time"

	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
)

// WideSeeds is the bit of the seeds whose writes often wait on protocol.WideNodes leaders, and meet too few ranges to be gathered.
const WideSeeds = 1 << 29

// wideFeeders is how many feeders such a write has a point for.
const wideFeeders = 20

// widen is for before the founding. A machine paces its entries only for three recent writers or more.
func (w *world) widen() {
	s := &w.shape
	w.wide = true
	s.machines, s.clients, s.policy.MinSplitBytes = max(s.machines, 12), 5, 1<<30
	s.think, s.faultsFor = 300*time.Millisecond, 5*time.Second
}

// spreadOut splits the points into a range for each of wideFeeders, and gives the balancer a moment to part their leaders.
func (w *world) spreadOut() {
	for feeder := 1; feeder < wideFeeders; feeder++ {
		at := keys.Feeders(strconv.Itoa(feeder), strconv.Itoa(feeder)).Start
		split := func() bool {
			for _, route := range w.newestRoutes() {
				if route.Span.Start == at {
					return true
				} else if t := w.aimAt(route.ID); t != nil && route.Span.Contains(at) {
					t.order(func(r *replica.LedRange) bool { return r.SplitAt(at, 0) })
				}
			}
			return false
		}
		if !w.runUntil(healLimit, split) {
			w.failf("no range splits at feeder %d", feeder)
		}
	}
	w.runFor(3 * time.Second)
}

// everyFeeder returns a new reading for each of wideFeeders.
func (c *client) everyFeeder() []point {
	points := make([]point, wideFeeders)
	for feeder := range points {
		meter, _ := c.meter(feeder % metersEach)
		points[feeder] = point{keys.Series{Feeder: strconv.Itoa(feeder), Meter: meter, Channel: "kw"}, c.latest * int64(c.w.shape.interval)}
	}
	return points
}
