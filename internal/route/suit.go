package route

import (
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/digest"
	"meterline/internal/keys"
)

// costs says about how much dearer a scan is than at best, by the order of the keeper's old history.
// Each is the worse of the ratios for disk and for CPU in journal/old-data.md.
type costs [cluster.InTiles + 1]int

var (
	alongSeries = costs{cluster.BySeries: 1, cluster.InTiles: 5, cluster.AnyOrder: 12, cluster.ByTime: 25}
	acrossTime  = costs{cluster.ByTime: 1, cluster.InTiles: 16, cluster.AnyOrder: 100, cluster.BySeries: 100}
)

const (
	// All keepers hold the last day alike.
	alikeFor = 25 * time.Hour
	// A read of one series for longSeries costs a disk as much in bytes as in seeking.
	longSeries = 5 * 24 * time.Hour
	// A listing skips from name to name, which does not shorten the slices that it must open.
	longListing = 6 * time.Hour
	// Racing a keeper that is only waiting for its disk would give another several times the work.
	suitedHedgeDelay = 50 * time.Millisecond
)

// costsOf returns nil if any keeper will do. Now is the time of day, or MaxTime if that is not known.
func costsOf(sel *keys.Selection, spec *digest.Spec, now int64) *costs {
	longer := func(d time.Duration) bool {
		end := min(sel.To, now)
		return end > sel.From && uint64(end-sel.From) > uint64(d)
	}
	switch one := keys.OneMeter(sel.Span); {
	case sel.From >= now-int64(alikeFor), one && !longer(time.Hour):
		return nil
	case one, longer(longSeries), spec != nil && spec.Kind.Lists() && longer(longListing):
		return &alongSeries
	}
	return &acrossTime
}

// suited cuts keepers down to those that should serve a scan soonest, given their orders and
// this client's other scans on them. Suspects stay, for pick to pass over and to probe.
func (r *Router) suited(route *cluster.Route, keepers []string, c *costs) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	cost := func(addr string) int {
		n := r.health.node(addr)
		if seat, _ := seatAt(route, addr); !n.suspect() {
			return (n.scans + 1) * c[min(seat.Order, cluster.InTiles)]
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
