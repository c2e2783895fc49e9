package query

import (
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	points "meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// neighbours has the times of the readings by which some candidates for strays are judged.
type neighbours struct {
	spec  *digest.Spec
	times map[keys.Series][]int64
	gaps  []scan.Gap
}

// reachOf returns how far from a candidate those of a series may lie.
func (n *neighbours) reachOf(lane keys.Series) uint64 {
	if interval := n.spec.DeclarationOf(lane.Key()).Interval; interval != 0 {
		return 2 * cadence.HoldFor(uint64(interval))
	}
	return cadence.Horizon
}

// around returns the nearest on each side of a time, whichever others have been read. Unless they are seen, any may be missing.
func (n *neighbours) around(lane keys.Series, at int64) (times []int64, seen bool) {
	before, after := n.sides(lane, at, n.reachOf(lane))
	i, _ := slices.BinarySearch(n.times[lane], at+1)
	return n.times[lane][i-before : i+after], gapOver(n.gaps, lane) == nil
}

// sides counts those within some reach that are up to a time, and after it.
func (n *neighbours) sides(lane keys.Series, at int64, reach uint64) (before, after int) {
	times := digest.Edges(n.times[lane])
	first, next := times.Inside(digest.Window{From: timeline.Before(at, reach), To: at + 1})
	end, _ := slices.BinarySearch(times, timeline.After(at, reach+1))
	return min(next-first, cadence.Lead), min(end-next, cadence.Lead)
}

// neighbourRings widen until a side has enough, so that a fast meter is not read for days.
var neighbourRings = [...]uint64{0, uint64(2 * time.Hour), cadence.LongestHold, cadence.Horizon}

// readNear reads those on each candidate's own feeder, and on its others.
func (s *straySearch) readNear(some []candidate) (*neighbours, error) {
	n := &neighbours{spec: s.total.Digest, times: map[keys.Series][]int64{}}
	for ring := 1; ring < len(neighbourRings); ring++ {
		var probes keys.Spans
		for _, c := range some {
			for _, feeder := range append([]string{c.lane.Feeder}, c.others...) {
				probes = n.appendProbes(probes, onFeeder(c.lane, feeder), c.time, neighbourRings[ring-1], neighbourRings[ring])
			}
		}
		if err := n.read(s.run, s.total.Reach(), probes); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// appendProbes adds the sides of a time that have too few within one reach, as far as another.
func (n *neighbours) appendProbes(probes keys.Spans, lane keys.Series, at int64, inner, outer uint64) keys.Spans {
	if outer = min(outer, n.reachOf(lane)); outer <= inner || gapOver(n.gaps, lane) != nil {
		return probes
	}
	key := lane.Key()
	span := func(from, to int64) keys.Span {
		return keys.Span{Start: keys.Key{Series: key, Time: from}, End: keys.Key{Series: key, Time: to}}
	}
	before, after := n.sides(lane, at, inner)
	if before < cadence.Lead {
		probes = append(probes, span(timeline.Before(at, outer), timeline.Before(at, inner)+1))
	}
	if after < cadence.Lead {
		probes = append(probes, span(timeline.After(at, inner+1), timeline.After(at, outer+1)))
	}
	return probes
}

func (n *neighbours) read(r *run, within keys.Selection, probes keys.Spans) error {
	if len(probes) == 0 {
		return nil
	}
	defer r.heedsOwnGaps()() // by around
	var mask digest.Mask
	rows := r.readWhatIsLeft(settle.Probing(read.Request{From: within.From, To: within.To}, probes))
	for rows.Next() {
		d := rows.Digested()
		mask.Begin(n.spec, []byte(d.Key()))
		for _, row := range d.Rows {
			if points.Finite(mask.Values([]float64{row.First})[0]) {
				n.times[d.Series] = append(n.times[d.Series], row.Start)
			}
		}
	}
	for lane, times := range n.times {
		slices.Sort(times)
		n.times[lane] = slices.Compact(times)
	}
	gaps, err := rows.Outcome()
	n.gaps = append(n.gaps, gaps...)
	return err
}
