package scan

import (
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// The second order is 5 times as dear as the first, and the last 20 to 100 times.
var (
	alongSeries = route.Costs{cluster.BySeries: 1, cluster.InTiles: 2, cluster.AnyOrder: 3, cluster.ByTime: 4}
	acrossTime  = route.Costs{cluster.ByTime: 1, cluster.InTiles: 2, cluster.AnyOrder: 3, cluster.BySeries: 3}
)

const (
	// All keepers hold the last day alike.
	alikeFor = 25 * time.Hour
	// A read of one series for longSeries costs a disk as much in bytes as in seeking.
	longSeries = 5 * 24 * time.Hour
	// A listing skips from name to name, which does not shorten the slices that it must open.
	longListing = 6 * time.Hour
	// Moved meters are few among the rest. Over longPick, slices of all the others cost more to open than their own series do to find.
	longPick = 3 * 24 * time.Hour
)

// costsOf returns nil if any keeper will do. Now is the time of day, or MaxTime if that is not known.
func costsOf(sel *keys.Selection, spec *digest.Spec, now int64) *route.Costs {
	longer := func(d time.Duration) bool {
		end := min(sel.To, now)
		return end > sel.From && uint64(end-sel.From) > uint64(d)
	}
	from := sel.From
	if spec != nil && (spec.Kind == digest.Totals || spec.Kind == digest.Fringes || spec.Kind == digest.Ends || spec.Kind == digest.Stays) {
		from, _ = spec.Margins() // all who watch a feeder read the same beyond them, and must spread
	}
	switch one := keys.OneMeter(sel.Span); {
	case from >= now-int64(alikeFor), one && !longer(time.Hour):
		return nil
	case one, longer(longSeries), spec != nil && spec.Kind.Lists() && longer(longListing), picksMoved(spec) && longer(longPick):
		return &alongSeries
	}
	return &acrossTime
}

// picksMoved reports whether a digest is of moved meters, or goes round them.
func picksMoved(spec *digest.Spec) bool {
	return spec != nil && spec.Picks() && (spec.Kind == digest.Stays || spec.Kind == digest.Courses || spec.Kind == digest.Fringes || len(spec.Aside) > 0)
}
