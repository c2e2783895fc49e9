package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Ids cannot become unique while a reading has two values, since nothing says which is the later.
// Most meters that have moved stop on one feeder before they begin on the next, so the look narrows in steps: to series whose times overlap, to days that two have, and to points.

const (
	// pairsPerLook bounds the feeders and meters that are looked into at a time.
	pairsPerLook = 1 << 15
	// overlapsPerLook bounds those whose days are held, and pointsPerLook the points that are compared.
	overlapsPerLook, pointsPerLook = 512, 1 << 18
)

// TwoValues is a reading whose value differs between two named feeders.
type TwoValues struct {
	settle.Reading
	Feeders [2]string
}

// FindTwoValues returns some such readings, or none if there are none. It passes over marks of loss.
func FindTwoValues(ctx context.Context, host Host) (found []TwoValues, err error) {
	r := &run{host: host, ctx: ctx}
	for rest := directory; err == nil && len(found) == 0 && !rest.Empty(); {
		var pairs []string
		var overlaps [][]keys.Series
		if pairs, rest, err = r.nextMovers(rest); err == nil {
			overlaps, err = r.overlapsAmong(pairs)
		}
		for some := range slices.Chunk(overlaps, overlapsPerLook) {
			if err == nil && len(found) == 0 {
				found, err = r.twoValuesAmong(slices.Concat(some...))
			}
		}
	}
	return found, err
}

// nextMovers returns the ascending starts of the keys of meters that have been on several named feeders, and the part of the directory that is left.
func (r *run) nextMovers(entries keys.Span) (pairs []string, rest keys.Span, err error) {
	rows := r.readWhatIsLeft(read.Request{Spans: []keys.Span{entries}, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.SharedEntries}})
	for last := (keys.Series{}); rest.Empty() && rows.Next(); {
		entry := rows.Digested() // its two ids are the other way round
		switch name := (keys.Series{Feeder: entry.Meter, Meter: entry.Feeder}); {
		case name.Feeder == "":
		case name.Meter == last.Meter:
			pairs, last = append(pairs, last.Key(), name.Key()), name
		case len(pairs) >= pairsPerLook:
			rest = keys.Span{Start: keys.Directory(name.Meter).Start, End: entries.End}
		default:
			last = name
		}
	}
	return union(pairs), rest, rows.End()
}

func (r *run) readListed(pairs []string, spec digest.Spec) *Reader {
	spec.Meters, spec.Listed = pairs, true
	return r.readWhatIsLeft(read.Request{Spans: scan.SpansOfFew(pairs), From: keys.MinTime, To: keys.MaxTime, Digest: &spec})
}

// overlapsAmong returns the series of each id and channel that begins on one feeder before it has ended on another.
func (r *run) overlapsAmong(pairs []string) (overlaps [][]keys.Series, err error) {
	if len(pairs) == 0 {
		return nil, nil
	}
	times, lanes := map[keys.Series]stretch{}, map[keys.Series][]keys.Series{}
	last := r.readListed(pairs, digest.Spec{Kind: digest.Latest})
	for last.Next() {
		c := last.Columns()
		series := keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}
		times[series], lanes[idOf(series)] = stretch{c.Times[0], c.Times[0] + 1}, append(lanes[idOf(series)], series)
	}
	if err := last.End(); err != nil {
		return nil, err
	}
	// With a window that ends before all times, keepers look only at each series' first block.
	first := r.readListed(pairs, digest.Spec{Kind: digest.Ends, Window: digest.Window{From: keys.MinTime, To: keys.MinTime}})
	for first.Next() {
		if d := first.Digested(); len(d.Edges) > 0 {
			times[d.Series] = times[d.Series].hull(stretch{d.Edges[0], d.Edges[0] + 1})
		}
	}
	if err := first.End(); err != nil {
		return nil, err
	}
	byStart := func(a, b keys.Series) int { return cmp.Compare(times[a].from, times[b].from) }
	// That digest passes over values that are not finite. Those before a meter's earliest series can meet only others of their kind.
	var before keys.Spans
	for _, own := range lanes {
		slices.SortFunc(own, byStart)
		for _, series := range own[1:] {
			before = append(before, keys.Span{Start: keys.First(series.Key()), End: keys.Key{Series: series.Key(), Time: times[series].from}})
		}
	}
	if err := r.probe(before, func(series keys.Series, at int64, _ float64) { times[series] = times[series].hull(stretch{at, at + 1}) }); err != nil {
		return nil, err
	}
	for _, id := range slices.SortedFunc(maps.Keys(lanes), compareSeries) {
		own := lanes[id]
		slices.SortFunc(own, byStart)
		for i := 1; i < len(own); i++ {
			if times[own[i]].from < times[own[i-1]].to {
				overlaps = append(overlaps, own)
				break
			}
		}
	}
	return overlaps, nil
}

// probe visits the points in some spans, each of which lies within one series.
func (r *run) probe(spans keys.Spans, visit func(series keys.Series, at int64, value float64)) error {
	if len(spans) == 0 {
		return nil
	}
	rows := r.readWhatIsLeft(settle.Probing(read.Request{From: keys.MinTime, To: keys.MaxTime}, spans))
	for rows.Next() {
		for _, row := range rows.Digested().Rows {
			visit(rows.Digested().Series, row.Start, row.First)
		}
	}
	return rows.End()
}

// seriesDay is the keys of a series in one day, and how many points it has there.
type seriesDay struct {
	keys.Span
	points int
}

// twoValuesAmong compares some series on the days that several feeders have.
func (r *run) twoValuesAmong(series []keys.Series) ([]TwoValues, error) {
	wanted, pairs := map[keys.Series]bool{}, make([]string, len(series))
	for i, each := range series {
		wanted[each], pairs[i] = true, keyOfMeter(each)
	}
	buckets, err := digest.NewBuckets(time.Duration(oneDay), 0, time.UTC, keys.MinTime, keys.MaxTime)
	if err != nil {
		return nil, err
	}
	days, rows := map[settle.Reading][]seriesDay{}, r.readListed(union(pairs), digest.Spec{Kind: digest.Summaries, Buckets: buckets})
	for rows.Next() {
		d, key := rows.Digested(), rows.Digested().Key()
		for i := 0; wanted[d.Series] && i < len(d.Rows); i++ {
			start, end := buckets.Around(d.Rows[i].Start)
			day := settle.Reading{Meter: d.Meter, Channel: d.Channel, Time: start}
			days[day] = append(days[day], seriesDay{keys.Span{Start: keys.Key{Series: key, Time: start}, End: keys.Key{Series: key, Time: end}}, d.Rows[i].Count})
		}
	}
	if err := rows.End(); err != nil {
		return nil, err
	}
	maps.DeleteFunc(days, func(_ settle.Reading, on []seriesDay) bool { return len(on) < 2 })
	for shared := slices.SortedFunc(maps.Keys(days), settle.Reading.Compare); len(shared) > 0; {
		var probes keys.Spans
		for points := 0; len(shared) > 0 && points < pointsPerLook; shared = shared[1:] {
			for _, day := range days[shared[0]] {
				probes, points = append(probes, day.Span), points+day.points
			}
		}
		if found, err := r.compareProbes(probes); err != nil || len(found) > 0 {
			return found, err
		}
	}
	return nil, nil
}

func (r *run) compareProbes(probes keys.Spans) (found []TwoValues, err error) {
	type held struct {
		feeder string
		bits   uint64
	}
	first := map[settle.Reading]held{}
	err = r.probe(probes, func(series keys.Series, at int64, value float64) {
		reading, bits := settle.Reading{Meter: series.Meter, Channel: series.Channel, Time: at}, math.Float64bits(value)
		if other, met := first[reading]; !met {
			first[reading] = held{series.Feeder, bits}
		} else if other.bits != bits {
			found = append(found, TwoValues{reading, [2]string{other.feeder, series.Feeder}})
		}
	})
	return found, err
}
