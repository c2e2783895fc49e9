package read

import (
	"math"
	"slices"
	"sort"

	"meterline/internal/points/digest"
)

// maxStays bounds those that are kept of a series. Past it, the two with the shortest silence between them are joined.
const maxStays = 17

// extent is where a series has readings. Its stays ascend, and another feeder had a reading between each two.
type extent []stay

// stay is the times from first to last. It counts the readings that can show where a meter was, which zeros and NaN cannot.
type stay struct {
	first, last int64
	count       int
}

func (s *stay) add(time int64, value float64) {
	if s.last = time; value != 0 && math.Abs(value) <= math.MaxFloat64 {
		s.count++
	}
}

// with adds the series' next points, given the time of the meter's last reading before them on any feeder.
func (e extent) with(p *Columns, before int64) extent {
	if len(e) == 0 || e[len(e)-1].last != before {
		e = append(e, stay{first: p.Times[0]})
	}
	for i, time := range p.Times {
		e[len(e)-1].add(time, p.Values[i])
	}
	if len(e) <= maxStays {
		return e
	}
	silenceBefore, shortest := func(i int) uint64 { return uint64(e[i].first - e[i-1].last) }, 1
	for i := 2; i < len(e); i++ {
		if silenceBefore(i) < silenceBefore(shortest) {
			shortest = i
		}
	}
	e[shortest-1].last, e[shortest-1].count = e[shortest].last, e[shortest-1].count+e[shortest].count
	return slices.Delete(e, shortest, shortest+1)
}

// keep leaves only those points that lie in the extent, and adds them to the same stays of found.
func (e extent) keep(p *Columns, found extent) {
	n, at := 0, sort.Search(len(e), func(i int) bool { return p.Times[0] <= e[i].last })
	for i, time := range p.Times {
		for at < len(e) && e[at].last < time {
			at++
		}
		if at == len(e) || time < e[at].first {
			continue
		}
		found[at].first = min(found[at].first, time)
		found[at].add(time, p.Values[i])
		p.Times[n], p.Values[n] = time, p.Values[i]
		n++
	}
	p.Times, p.Values = p.Times[:n], p.Values[:n]
}

// nothingFound is what keep begins with.
func (e extent) nothingFound() extent {
	return slices.Repeat(extent{{first: math.MaxInt64}}, len(e))
}

// lostWithin returns the stays with steps in the window that have lost readings, which a step of another feeder may now take in.
// That feeder's readings go from first to last.
func (e extent) lostWithin(found extent, spec *digest.Spec, first, last int64) (lost extent) {
	w := spec.Window
	for i, s := range e {
		// Retention takes the start of a stay all the time. If the other feeder has nothing earlier, it has no step around that.
		aged := found[i].first != s.first && found[i].count > 0 && s.first <= first
		shared := s.count > 1 && s.first < min(w.To, last) && first < s.last && !aged
		if spec.HasUniqueIDs() {
			// Its first reading closed a step too, and the other feeder's first may now close one from any earlier reading.
			s.first = max(s.first, math.MinInt64+1) - 1
			shared = s.first < last && (!aged || first <= s.last || found[i].last != s.last)
		}
		if found[i].count < s.count && w.From < s.last && shared {
			lost = append(lost, s)
		}
	}
	return lost
}
