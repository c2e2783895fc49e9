package digest

import (
	"slices"
	"sort"
)

// periods are in order, and apart.
type periods []period

// with joins p to those that it touches.
func (all periods) with(p period) periods {
	first := sort.Search(len(all), func(i int) bool { return all[i].to >= p.from })
	end := first
	for ; end < len(all) && all[end].from <= p.to; end++ {
		p = p.with(all[end])
	}
	return slices.Replace(all, first, end, p)
}

// since returns those that end after a time.
func (all periods) since(time int64) periods {
	return all[sort.Search(len(all), func(i int) bool { return all[i].to > time }):]
}

// meet reports whether they have any time with from <= t < to.
func (all periods) meet(from, to int64) bool {
	later := all.since(from)
	return len(later) > 0 && later[0].from < to
}
