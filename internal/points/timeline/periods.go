package timeline

import (
	"slices"
	"sort"
)

// Period is the times From <= t < To.
type Period struct{ From, To int64 }

// With returns the shortest period that has both.
func (p Period) With(other Period) Period {
	return Period{min(p.From, other.From), max(p.To, other.To)}
}

// Periods are in order, and apart.
type Periods []Period

// With joins p to those that it touches.
func (all Periods) With(p Period) Periods {
	first := sort.Search(len(all), func(i int) bool { return all[i].To >= p.From })
	end := first
	for ; end < len(all) && all[end].From <= p.To; end++ {
		p = p.With(all[end])
	}
	return slices.Replace(all, first, end, p)
}

// Since returns those that end after a time.
func (all Periods) Since(time int64) Periods {
	return all[sort.Search(len(all), func(i int) bool { return all[i].To > time }):]
}

// Meet reports whether they have any time with from <= t < to.
func (all Periods) Meet(from, to int64) bool {
	later := all.Since(from)
	return len(later) > 0 && later[0].From < to
}
