package settle

import (
	"maps"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// A backlog lies before readings that its meters have on other feeders. If it owes, its payer looks for the gap that it is filling, so that the rest owes nothing.

// The gap is taken to end 1/gapMargin sooner than one meter's does, since the others may have switched a little earlier.
const gapMargin = 16

// backlog is what one feeder owes for.
type backlog struct {
	// others has each meter's other feeders.
	others map[string][]string
	// end follows its last time.
	end int64
}

// findGaps takes the ends of the meters' joined feeders, and returns the gaps of some pairs. Corrections fill none.
func (p *payer) findGaps(ends map[string]int64) (map[string]turns.Times, error) {
	if !p.job.Amends || p.overlaps {
		return nil, nil
	}
	gaps, backlogs := map[string]turns.Times{}, p.backlogs(ends)
	for _, feeder := range slices.Sorted(maps.Keys(backlogs)) {
		b := backlogs[feeder]
		sample := slices.Min(slices.Collect(maps.Keys(b.others)))
		until, err := p.firstOn(sample, b.others[sample], b.end)
		if err != nil {
			return nil, err
		} else if until == keys.MaxTime {
			continue
		}
		until -= int64(uint64(until-b.end) / gapMargin)
		starts, err := p.endsOn(b.others, until)
		if err != nil {
			return nil, err
		}
		for meter, start := range starts {
			if start < b.end {
				gaps[keys.Meter(feeder, meter).Start.Series] = turns.Times{From: start, To: until}
			}
		}
	}
	return gaps, nil
}

func (p *payer) backlogs(ends map[string]int64) map[string]*backlog {
	backlogs := map[string]*backlog{}
	for _, owed := range p.job.Owed {
		name, _ := keys.ParseSeries(owed.Series)
		others, end := p.joined[name.Meter], owed.Times[len(owed.Times)-1]+1
		if name.Feeder == "" || ends[name.Meter] <= end {
			continue
		}
		if backlogs[name.Feeder] == nil {
			backlogs[name.Feeder] = &backlog{others: map[string][]string{}, end: end}
		}
		b := backlogs[name.Feeder]
		b.others[name.Meter], b.end = slices.DeleteFunc(slices.Clone(others), func(feeder string) bool { return feeder == name.Feeder }), max(b.end, end)
	}
	return backlogs
}

// firstOn guesses the time of a meter's first reading on some feeders, from a time on. It goes by one channel of each.
func (l *LookUp) firstOn(meter string, feeders []string, from int64) (first int64, err error) {
	first = keys.MaxTime
	for i := 0; i < len(feeders) && err == nil; i++ {
		request := read.Request{Spans: []keys.Span{keys.Meter(feeders[i], meter)}, From: from, To: keys.MaxTime}
		_, err = l.read(request, func(q *read.Query) bool {
			first = min(first, q.Columns().Times[0])
			return false
		})
	}
	return first, err
}
