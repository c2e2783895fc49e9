package sim

import (
	"io"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/declared"
)

// switchers are joiners whose meters have unique ids, and go from feeder to feeder. Beside the live readings they send earlier
// ones, mostly under the feeder that the meter was then on.
type switchers struct {
	*joiners
	// stays has how many slots each meter spends on a feeder.
	stays []int
}

const switchedMeters, switchGap = 6, 400 * time.Millisecond

var switchedFeeders = []string{"20", "30", "25"}

// RunSwitching is Run with switchers beside the other clients. In most runs a range has room for only a few rows of turns.
func RunSwitching(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.shape.tuning.RowBytes = pick(w, 150, 400, 800, 0)
		w.scaleIndexLife()
		w.found()
		s := switchers{joiners: w.newJoiners(declared.IDsUnique)}
		s.declare(1, declared.IDsUnique)
		for range switchedMeters {
			s.stays = append(s.stays, pick(w, 3, 8, 8, 20))
		}
		for _, c := range s.clients {
			s.work(c)
		}
		w.storm()
		w.heal()
		w.runFor(5 * time.Second)
		s.finish()
	})
}

func (s *switchers) work(c *client) {
	w := s.w
	w.after(c.upTo(150*time.Millisecond), func() {
		if s.stopped {
			return
		}
		next, now := func(error) { s.work(c) }, int(w.now/switchGap)
		c.restartIfStranded()
		switch draw, p := c.rand.IntN(20), s.point("20", c.rand.IntN(switchedMeters), now); {
		case draw < 5:
			s.write(c, s.poll(c.random, now), next)
		case draw < 14:
			c.straggles, c.timeout = c.chance(0.2), pick(c, writeTimeout, writeTimeout, c.upTo(200*time.Millisecond))
			s.write(c, s.poll(c.random, now-c.rand.IntN(pick(c, 3, 10))), next)
		case draw == 14 && c.chance(0.3):
			s.delete(c, p, next)
		case draw < 18:
			s.read(c, read.Request{Meters: []string{p.Meter}}, next)
		default:
			if c.chance(0.2) {
				w.splitAnyAt(s.point(pick(c, switchedFeeders...), c.rand.IntN(switchedMeters), now).key())
			}
			s.read(c, allJoined(), next)
		}
	})
}

// poll returns some meters' readings of one slot. A few are under another feeder than their meter was on, or under none.
func (s *switchers) poll(r random, slot int) (points []point) {
	slot = max(slot, 0)
	for _, meter := range r.rand.Perm(switchedMeters)[:1+r.rand.IntN(switchedMeters)] {
		feeder := switchedFeeders[slot/s.stays[meter]%len(switchedFeeders)]
		if r.chance(0.08) {
			feeder = pick(r, "", "20", "25", "30")
		}
		points = append(points, s.point(feeder, meter, slot))
	}
	return points
}
