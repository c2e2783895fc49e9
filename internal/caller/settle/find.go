package settle

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

const (
	// In place of manyScans small scans, one wide one is tried, which also reads what lies between.
	manyScans = 32
	// pointsPerScan of a series are read in well under the time of one more scan.
	pointsPerScan = 2048
	// A crowd of readings is worth a look-up of its own.
	crowd = 1024
	// One scan of a meter is tried in place of manyChannels.
	manyChannels = 4
	// From manyProbes on, short stretches share scans, with up to probesPerScan in each.
	manyProbes, probesPerScan = 2, 256
	// spansPerRead bounds the memory of a look-up.
	spansPerRead = 4096
)

// Find looks for readings under the given feeders of their meters. It may find one twice.
func (l *LookUp) Find(readings []Reading, feeders map[string][]string, found func(feeder string, r Reading, value float64)) error {
	var wanted map[Reading]bool
	return l.readAround(readings, feeders, func(run *read.Columns) {
		if wanted == nil {
			wanted = setOf(readings)
		}
		for i, at := range run.Times {
			if r := (Reading{run.Meter, run.Channel, at}); wanted[r] {
				found(run.Feeder, r, run.Values[i])
			}
		}
	})
}

// readAround visits runs that have at least those readings, and all points between two of a series that are within an hour.
func (l *LookUp) readAround(readings []Reading, feeders map[string][]string, visit func(*read.Columns)) error {
	readings = slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return len(feeders[r.Meter]) == 0 })
	for _, some := range byHour(readings) {
		slices.SortFunc(some, Reading.Compare)
		// One scan for many readings also reads what lies between them, which may be far more than it saves.
		whole, err := l.readSorted(some, feeders, false, visit)
		if err == nil && !whole {
			_, err = l.readSorted(some, feeders, true, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readSorted gives up once it has read too much, unless it is narrow.
func (l *LookUp) readSorted(readings []Reading, feeders map[string][]string, narrow bool, visit func(*read.Columns)) (whole bool, err error) {
	budget := pointsPerScan * (len(readings) + manyScans)
	for request := range requestsFor(readings, feeders, narrow) {
		err := l.readProbing(request, func(run *read.Columns) bool {
			if budget -= len(run.Times); slices.Contains(feeders[run.Meter], run.Feeder) {
				visit(run)
			}
			return narrow || budget >= 0
		})
		if err != nil || !narrow && budget < 0 {
			return false, err
		}
	}
	return true, nil
}

// readProbing reads the short stretches of single series many to a call, and then the request's other spans.
func (l *LookUp) readProbing(request read.Request, each func(*read.Columns) (goOn bool)) error {
	var probes, others keys.Spans
	for _, span := range request.Spans {
		if span.Start.Series == span.End.Series && withinAnHour(span.Start.Time, span.End.Time) {
			probes = append(probes, span)
		} else {
			others = append(others, span)
		}
	}
	if len(probes) >= manyProbes {
		if goOn, err := l.readProbes(request, probes, each); err != nil || !goOn || len(others) == 0 {
			return err
		}
		request.Spans = others
	}
	_, err := l.read(request, func(q *read.Query) bool { return each(q.Columns()) })
	return err
}

// readProbes reads stretches of single series, in place of a request's spans.
func (l *LookUp) readProbes(request read.Request, probes keys.Spans, each func(*read.Columns) bool) (goOn bool, err error) {
	if goOn = true; len(probes) == 0 {
		return goOn, nil
	}
	var run read.Columns
	_, err = l.read(Probing(request, probes), func(q *read.Query) bool {
		found := q.Digested()
		run = read.Columns{Feeder: found.Feeder, Meter: found.Meter, Channel: found.Channel, Times: run.Times[:0], Values: run.Values[:0]}
		for _, row := range found.Rows {
			run.Times, run.Values = append(run.Times, row.Start), append(run.Values, row.First)
		}
		goOn = each(&run)
		return goOn
	})
	return goOn, err
}

// Probing returns a request for just the points in some spans, each of which lies within one series.
func Probing(request read.Request, probes keys.Spans) read.Request {
	request.Spans, request.Digest = nil, &digest.Spec{Kind: digest.Probed, Probes: probes.Disjoint()}
	for some := range slices.Chunk(request.Digest.Probes, probesPerScan) {
		request.Spans = append(request.Spans, keys.Spans(some).Hull())
	}
	return request
}

// byHour sets apart each crowd of readings that lie within an hour, so that a stray one does not widen its scans.
func byHour(readings []Reading) (groups [][]Reading) {
	slices.SortFunc(readings, func(a, b Reading) int { return cmp.Compare(a.Time, b.Time) })
	var rest []Reading
	for _, near := range runs(readings, func(before, r Reading) bool { return withinAnHour(before.Time, r.Time) }) {
		if len(near) >= crowd && withinAnHour(near[0].Time, near[len(near)-1].Time) {
			groups = append(groups, near)
		} else {
			rest = append(rest, near...)
		}
	}
	return append(groups, rest)
}

// runs cuts readings into the longest runs in which each belongs with the one before.
func runs(readings []Reading, together func(before, r Reading) bool) (all [][]Reading) {
	start := 0
	for i := range readings {
		if i+1 == len(readings) || !together(readings[i], readings[i+1]) {
			all, start = append(all, readings[start:i+1]), i+1
		}
	}
	return all
}

func withinAnHour(from, to int64) bool { return uint64(to-from) <= uint64(time.Hour) }

// requestsFor yields requests that together read at least the sorted readings, on all their meters' feeders.
// Narrow ones read little else.
func requestsFor(readings []Reading, feeders map[string][]string, narrow bool) iter.Seq[read.Request] {
	oneScan := func(before, r Reading) bool {
		return before.Meter == r.Meter && before.Channel == r.Channel && (!narrow || withinAnHour(before.Time, r.Time))
	}
	request := read.Request{From: keys.MaxTime, To: keys.MinTime}
	for _, r := range readings {
		request.From, request.To = min(request.From, r.Time), max(request.To, r.Time+1)
	}
	meters, scansOfFeeder := runs(readings, func(before, r Reading) bool { return before.Meter == r.Meter }), map[string]int{}
	brief, hullOfFeeder := withinAnHour(request.From, request.To-1), map[string]keys.Span{}
	if !narrow && brief {
		for _, meter := range meters {
			scans := len(runs(meter, oneScan))
			for _, feeder := range feeders[meter[0].Meter] {
				scansOfFeeder[feeder] += min(scans, manyScans-1) // one meter is never worth a whole feeder
				hullOfFeeder[feeder] = hullOfFeeder[feeder].Hull(keys.Meter(feeder, meter[0].Meter))
			}
		}
	}
	return func(yield func(read.Request) bool) {
		add := func(span keys.Span) (goOn bool) {
			if request.Spans = append(request.Spans, span); len(request.Spans) < spansPerRead {
				return true
			}
			full := request
			request.Spans = nil
			return yield(full)
		}
		for _, feeder := range slices.Sorted(maps.Keys(scansOfFeeder)) {
			if scansOfFeeder[feeder] >= manyScans && !add(hullOfFeeder[feeder]) {
				return
			}
		}
		for _, meter := range meters {
			scans := runs(meter, oneScan)
			for _, feeder := range feeders[meter[0].Meter] {
				switch {
				case scansOfFeeder[feeder] >= manyScans:
				case !narrow && (len(scans) >= manyScans || len(scans) >= manyChannels && brief):
					if !add(keys.Meter(feeder, meter[0].Meter)) {
						return
					}
				default:
					for _, scan := range scans {
						first, last := scan[0], scan[len(scan)-1]
						series := keys.Series{Feeder: feeder, Meter: first.Meter, Channel: first.Channel}.Key()
						if !add(keys.Span{Start: keys.Key{Series: series, Time: first.Time}, End: keys.Key{Series: series, Time: last.Time + 1}}) {
							return
						}
					}
				}
			}
		}
		if len(request.Spans) > 0 {
			yield(request)
		}
	}
}
