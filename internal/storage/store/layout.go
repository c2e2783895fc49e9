package store

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// clock is a store's idea of the present, taken from its own data. It only
// shapes files: a wrong clock costs speed, never an answer.
type clock struct {
	now int64
	// voters is how many series stand behind now. Zero means that nothing has been seen.
	voters int64
}

const implausibleAge = 365 * day

// observe takes the median latest time of the series in one flush. A few
// meters whose clocks are years ahead cannot move the present, nor can a
// backfill, but a lasting or a much larger body of series can.
func (c clock) observe(median, series int64) clock {
	ahead := median >= c.now
	switch {
	case ahead && 4*series >= c.voters, !ahead && series >= 2*c.voters:
		return clock{median, series}
	case ahead, apart(median, c.now, implausibleAge):
		c.voters = c.voters * 3 / 4
	case !apart(median, c.now, day):
		c.voters = max(c.voters, series)
	}
	return c
}

// apart reports whether late is at least gap after early.
func apart(early, late int64, gap time.Duration) bool {
	return late >= early && uint64(late-early) >= uint64(gap)
}

// window is the times from first to last, inclusive.
type window struct{ first, last int64 }

func (w window) contains(t int64) bool { return w.first <= t && t <= w.last }

func (w window) length() float64 { return float64(uint64(w.last-w.first)) + 1 }

// layout divides all time into windows: narrow near the present, so that a
// feeder's hour is contiguous, and wide far from it, so that a meter's months are.
type layout struct {
	tiers []Tier
	now   int64
	// delay is the share of its width for which a window waits beyond its tier's age.
	delay float64
	// slicePoints, unless 0, has merges write tiled files of at least minSeries.
	slicePoints, minSeries int
	// keptWidth, unless 0, is that of the slices in which a copy's blocks come.
	keptWidth int64
}

// maxDelay spreads the merges of a window over a quarter of its width. Otherwise all ranges on all machines would have theirs at once.
const maxDelay = 0.25

// delayOf spreads any run of ids evenly, by the golden ratio.
func delayOf(id cluster.RangeID) float64 {
	return maxDelay * float64(uint64(id-1)*0x9e3779b97f4a7c15) / (1 << 64)
}

func (l layout) window(t int64) window {
	for _, tier := range slices.Backward(l.tiers[1:]) {
		if w := align(t, tier.Width); apart(w.last, l.now, tier.Age+time.Duration(l.delay*float64(tier.Width))) || apart(l.now, w.first, tier.Age) {
			return w
		}
	}
	return align(t, l.tiers[0].Width)
}

func align(t int64, width time.Duration) window {
	into := t % int64(width)
	if into < 0 {
		into += int64(width)
	}
	w := window{t - into, t + (int64(width) - 1 - into)}
	if w.first > t {
		w.first = keys.MinTime
	}
	if w.last < t || w.last == keys.MaxTime {
		w.last = keys.MaxTime - 1
	}
	return w
}
