package estimator

import (
	"cmp"
	"slices"
	"sort"

	"meterline/internal/points/cadence"
	"meterline/internal/points/declared"
)

// Declaration is all that is declared of one series. The zero value declares nothing.
type Declaration struct {
	Kind         declared.Kind
	Top, MaxRate float64
	cadence.Interval
	// Resets is nil unless it is a counter. exchanges ascend by time.
	Resets    Schedule
	Exchanges []Exchange
	// UsedElsewhere ascends, and has times at which its meter may have read above zero on another feeder.
	UsedElsewhere []int64
	// Strays ascend.
	Strays []Stray
}

// Stray is a load's reading whose time another feeder may count too. Sure says that it does, for the same meter.
type Stray struct {
	Time int64
	Sure bool
}

// Hold returns that of reading i.
func (d *Declaration) Hold(times []int64, i int) cadence.Hold {
	h := d.Interval.Hold(times, i)
	if len(d.Strays) == 0 || h.IsAssumed() {
		return h
	}
	if at, strays := slices.BinarySearchFunc(d.Strays, times[i], func(s Stray, t int64) int { return cmp.Compare(s.Time, t) }); strays {
		h.Estimated, h.Measured, h.Yields = true, 1, d.Strays[at].Sure // with nothing measured it would not lapse
	}
	return h
}

// Schedule is the times at which a counter is reset.
type Schedule interface {
	// Around returns the two with last <= t < next.
	Around(t int64) (last, next int64)
}

// IsNet reports whether the register runs both ways.
func (d *Declaration) IsNet() bool { return d.Kind == declared.Net }

// exchangesIn returns those with from <= time <= to.
func (d *Declaration) exchangesIn(from, to int64) []Exchange {
	list := d.Exchanges[sort.Search(len(d.Exchanges), func(i int) bool { return d.Exchanges[i].Time >= from }):]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].Time > to })]
}

// Join takes in the declaration of the same meter on another feeder.
func (d *Declaration) Join(other *Declaration) {
	all := d.Exchanges
	for _, e := range other.Exchanges {
		if at, known := slices.BinarySearchFunc(all, e, func(a, b Exchange) int { return cmp.Compare(a.Time, b.Time) }); !known {
			all = slices.Insert(all, at, e)
		}
	}
	used := d.UsedElsewhere
	if !slices.Equal(used, other.UsedElsewhere) {
		used = slices.Compact(slices.Sorted(slices.Values(slices.Concat(used, other.UsedElsewhere))))
	}
	*d = *other
	d.Exchanges, d.UsedElsewhere = all, used
}
