package route

import (
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// costs ranks the orders of keepers' old history for one shape of scan. The second is 5 times as dear as the first, and the last 20 to 100 times.
type costs [cluster.InTiles + 1]int

var (
	alongSeries = costs{cluster.BySeries: 1, cluster.InTiles: 2, cluster.AnyOrder: 3, cluster.ByTime: 4}
	acrossTime  = costs{cluster.ByTime: 1, cluster.InTiles: 2, cluster.AnyOrder: 3, cluster.BySeries: 3}
)

const (
	// All keepers hold the last day alike.
	alikeFor = 25 * time.Hour
	// A read of one series for longSeries costs a disk as much in bytes as in seeking.
	longSeries = 5 * 24 * time.Hour
	// A listing skips from name to name, which does not shorten the slices that it must open.
	longListing = 6 * time.Hour
)

// costsOf returns nil if any keeper will do. Now is the time of day, or MaxTime if that is not known.
func costsOf(sel *keys.Selection, spec *digest.Spec, now int64) *costs {
	longer := func(d time.Duration) bool {
		end := min(sel.To, now)
		return end > sel.From && uint64(end-sel.From) > uint64(d)
	}
	from := sel.From
	if spec != nil && (spec.Kind == digest.Totals || spec.Kind == digest.Fringes || spec.Kind == digest.Ends) {
		from, _ = spec.Margins() // all who watch a feeder read the same beyond them, and must spread
	}
	switch one := keys.OneMeter(sel.Span); {
	case from >= now-int64(alikeFor), one && !longer(time.Hour):
		return nil
	case one, longer(longSeries), spec != nil && spec.Kind.Lists() && longer(longListing):
		return &alongSeries
	}
	return &acrossTime
}

// suited cuts keepers down to the best that is not a suspect, however busy it is: overflow to a dearer
// one would take its disk down too. Suspects stay, for pick to pass over and to probe.
func (r *Router) suited(route *cluster.Route, keepers []string, c *costs) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	cost := func(addr string) int {
		if seat, _ := seatAt(route, addr); !r.health.node(addr).suspect() {
			return c[min(seat.Order, cluster.InTiles)]
		}
		return 0
	}
	least := math.MaxInt
	for _, addr := range keepers {
		if c := cost(addr); c > 0 {
			least = min(least, c)
		}
	}
	return slices.DeleteFunc(keepers, func(addr string) bool { return cost(addr) > least })
}
