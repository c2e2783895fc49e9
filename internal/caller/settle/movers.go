package settle

import (
	"math"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
)

// Movers returns the feeders of each meter that has been on several named ones.
func (l *LookUp) Movers() (map[string][]string, error) {
	movers, err := l.MetersWhere(func(_ string, feeders []string) bool {
		return len(feeders) > 2 || len(feeders) == 2 && !slices.Contains(feeders, "")
	})
	return Named(movers), err
}

// MetersWhere lists the directory, and returns the feeders of the meters that keep picks. It must pick any that it has picked with fewer feeders.
func (l *LookUp) MetersWhere(keep func(meter string, feeders []string) bool) (map[string][]string, error) {
	kept := map[string][]string{}
	var meter string
	var feeders []string
	return kept, l.list(directory, func(entry keys.Series) bool {
		// An entry has its two ids the other way round.
		if entry.Feeder != meter {
			meter, feeders = entry.Feeder, nil
		}
		if feeders = append(feeders, entry.Meter); keep(meter, feeders) {
			kept[meter] = feeders
		}
		return true
	})
}

// ValuesOf returns the distinct values that queries of their meters give some readings.
func ValuesOf(c Reader, readings []Reading) (map[Reading][]float64, error) {
	const metersPerQuery = 256
	wanted, values := setOf(readings), map[Reading][]float64{}
	meters := runs(slices.SortedFunc(slices.Values(readings), Reading.Compare), func(before, r Reading) bool { return before.Meter == r.Meter })
	for some := range slices.Chunk(meters, metersPerQuery) {
		request := read.Request{From: keys.MaxTime, To: keys.MinTime, Partial: true, BothValues: true}
		for _, meter := range some {
			request.Meters = append(request.Meters, meter[0].Meter)
			for _, r := range meter {
				request.From, request.To = min(request.From, r.Time), max(request.To, r.Time+1)
			}
		}
		if err := unread(c.Read(request, func(q *read.Query) bool {
			run := q.Columns()
			for i, at := range run.Times {
				same := func(value float64) bool { return math.Float64bits(value) == math.Float64bits(run.Values[i]) }
				if r := (Reading{run.Meter, run.Channel, at}); wanted[r] && !slices.ContainsFunc(values[r], same) {
					values[r] = append(values[r], run.Values[i])
				}
			}
			return true
		})); err != nil {
			return nil, err
		}
	}
	return values, nil
}
