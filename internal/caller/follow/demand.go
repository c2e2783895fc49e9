package follow

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/points/keys"
)

// Each query that finds no copy heats its feeder, and heat drains by a second a second. A feeder
// is followed once it is hot: after two quick queries for it, or four for its meters.
const (
	hot                   = time.Second
	feederHeat, meterHeat = 800 * time.Millisecond, 300 * time.Millisecond
	// An outage strikes adjacent feeders. So once strickenAt in a district of districtFeeders are followed, any query is enough for the others.
	districtFeeders, strickenAt = 16, 4
	// So it is in a region, since a wide outage leaves a small client too few queries for any one district.
	regionFeeders, regionStrickenAt = 256, 20
	// shunFor is how long a feeder is left alone when its copy is too large.
	shunFor = 10 * time.Second
	// Heat is kept in pages of slots, which are made when needed. Two feeders that share a slot cool each other.
	heatPages, pageSlots = 128, 64
)

// Fills are paid for, so that a load which only seems to repeat loses little. The unit is the work of fetching a byte.
// A fill costs twice its bytes. An answer from a copy earns about what it saved, and a plain one 1/plainShare of its cost.
const (
	queryBytes     = 8 << 10
	plainShare     = 32
	usualFillBytes = 256 << 10
	// The debt may reach the budget, so that a burst can fill half of that before any copy has paid, and leastCredit in any case.
	leastCredit = 128 << 20
)

// worth is what a feeder's copy has saved of late, or would have, in queries by meter.
type worth struct {
	value float64
	at    time.Duration
}

const (
	feederWorth, meterWorth = 8, 1
	// worthLasts is about how long it takes to fade to a third.
	worthLasts = 8 * time.Second
)

func (w *worth) now(now time.Duration) float64 {
	return w.value * float64(worthLasts) / float64(worthLasts+max(now-w.at, 0))
}

func (w *worth) add(now time.Duration, value float64) { w.value, w.at = w.now(now)+value, now }

const noAsk = math.MaxInt64

// demand decides which feeders are worth a copy.
type demand struct {
	eager  bool
	credit int64
	// debt alone needs no lock.
	debt atomic.Int64
	// followed counts the feeders of each district and region that have a copy, or are getting one.
	followed map[string]int
	pages    [heatPages]*[pageSlots]heat
}

type heat struct {
	feeder uint64
	// coldAt is when it will have drained.
	coldAt, shunnedUntil time.Duration
	// from is the earliest time asked for since it was cold.
	from  int64
	worth worth
}

func (d *demand) slot(feeder string) *heat {
	sum := xxhash.Sum64String(feeder)
	page := &d.pages[sum%heatPages]
	if *page == nil {
		*page = new([pageSlots]heat)
	}
	h := &(*page)[sum/heatPages%pageSlots]
	if h.feeder != sum {
		*h = heat{feeder: sum}
	}
	return h
}

// ask returns the feeder's heat if it should now get a copy.
func (d *demand) ask(now time.Duration, feeder string, from int64, byMeter, followed bool) *heat {
	h, warmth, value := d.slot(feeder), meterHeat, float64(meterWorth)
	if !byMeter {
		// The query can wait for a wider copy, which then costs little more than its answer.
		if warmth, value = feederHeat, feederWorth; followed {
			warmth += hot
		}
	}
	if h.worth.add(now, value); d.isStricken(feeder) {
		warmth += hot
	}
	if h.coldAt <= now {
		h.coldAt, h.from = now, from
	}
	h.coldAt, h.from = min(h.coldAt+warmth, now+2*hot), min(h.from, from)
	if !d.affords() || !d.eager && (h.coldAt <= now+hot || now < h.shunnedUntil) {
		return nil
	}
	return h
}

func (d *demand) isStricken(feeder string) bool {
	return len(d.followed) > 0 && (d.followed[areaOf(feeder, districtFeeders)] >= strickenAt || d.followed[areaOf(feeder, regionFeeders)] >= regionStrickenAt)
}

// areaOf names so many neighbours of a feeder, in key order. Only numbers have any.
func areaOf(feeder string, feeders int) string {
	var room [16]byte
	id := keys.AppendID(room[:0], feeder)
	id[len(id)-1] = byte(int(id[len(id)-1]) / feeders)
	return string(append(id, byte(feeders)))
}

// follow counts a feeder in, or out.
func (d *demand) follow(feeder string, by int) {
	for _, area := range [...]string{areaOf(feeder, districtFeeders), areaOf(feeder, regionFeeders)} {
		if d.followed[area] += by; d.followed[area] == 0 {
			delete(d.followed, area)
		}
	}
}

func (d *demand) shun(until time.Duration, feeder string) {
	h := d.slot(feeder)
	h.shunnedUntil = max(h.shunnedUntil, until)
}

const (
	// margin allows for callers whose clocks differ a little, or who round their windows.
	margin = 15 * time.Second
	// A few minutes of a series are mostly its fixed cost, so a first copy takes firstMargin more, and is seldom too short for its meters.
	firstMargin = 10 * time.Minute
)

func earlier(from int64, by time.Duration) int64 {
	return max(from, math.MinInt64+int64(by)) - int64(by)
}

func (d *demand) earn(bytes int64) {
	for debt := d.debt.Load(); debt > 0 || bytes < 0; debt = d.debt.Load() {
		if d.debt.CompareAndSwap(debt, max(debt-bytes, 0)) {
			return
		}
	}
}

func (d *demand) affords() bool { return d.debt.Load() < d.credit }
