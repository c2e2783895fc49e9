package query

import (
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
)

// A pull reads the empty feeder first, so a reading that gets its feeder meanwhile could end up in the copy twice.
//
// If this pull has given it with no feeder, it is left out under its feeder, and that range's mark stays, so that the next pull moves it.
// If an earlier pull has, it is given under its feeder, and the empty feeder's deletion of it follows.

// The empty feeder is asked again whenever namedBytes of named feeders' times have been given. Each may lead to a deletion.
const namedBytes = 1 << 20

var errManyMoved = fmt.Errorf("%w: too many readings got their feeders during the pull to be sure of giving each once; pull again", route.ErrUnavailable)

// pullMoves is what a pull of the empty feeder and others keeps for that.
type pullMoves struct {
	unnamed read.Seen
	// marks are the empty feeder's, from before it was read. hadSome says that the reader may have earlier points there.
	marks   []changes.Mark
	hadSome bool
	// named has what has been given under feeders since the empty one was last asked, by the key that it would have there.
	named []namedRun
	bytes int
}

type namedRun struct {
	meter  string
	series []byte
	times  []int64
}

// pass takes the next run of points, and reports whether it has left out any.
func (m *pullMoves) pass(run *read.Columns) (leftOut bool) {
	series, points := []byte(keys.Series{Meter: run.Meter, Channel: run.Channel}.Key()), len(run.Times)
	if run.Feeder == "" {
		m.unnamed.Add(series, run.Times)
		return false
	}
	if m.unnamed.LeaveOut(series, run); len(run.Times) > 0 && (m.hadSome || m.unnamed.Full()) {
		m.named, m.bytes = append(m.named, namedRun{run.Meter, series, slices.Clone(run.Times)}), m.bytes+rowBytes+len(series)+8*len(run.Times)
	}
	return len(run.Times) < points
}

// spare cuts the points that have been given out of a later deletion, since they will be left out under their feeder.
func (m *pullMoves) spare(deletion keys.Selection) (parts []keys.Selection) {
	if m == nil {
		return []keys.Selection{deletion}
	}
	for _, series := range m.unnamed.Names(deletion.Span.Start.Series, deletion.Span.End.Series) {
		first, last, given := m.unnamed.Within([]byte(series), deletion.From, deletion.To)
		if !given {
			continue
		}
		others, before, after := deletion, deletion, deletion
		others.Span.End, before.Span, after.Span = keys.First(series), spanOfSeries(series), spanOfSeries(series)
		before.To, after.From, deletion.Span.Start = first, last+1, after.Span.End
		parts = append(parts, others, before, after)
	}
	return slices.DeleteFunc(append(parts, deletion), func(part keys.Selection) bool { return part.From >= part.To || part.Span.Empty() })
}

func spanOfSeries(series string) keys.Span {
	return keys.Span{Start: keys.First(series), End: keys.First(series + "\x00")}
}

func isOneSeries(span keys.Span) bool { return span.End.Series == span.Start.Series+"\x00" }

// forgetAlwaysNamed drops the runs of meters that have never been on the empty feeder. A blurred deletion covers them too.
func (m *pullMoves) forgetAlwaysNamed(r *run) {
	var kept []namedRun
	for some := range slices.Chunk(m.named, seriesPerScan) {
		meters, unnamed := make([]string, len(some)), map[string]bool{}
		for i := range some {
			meters[i] = some[i].meter
		}
		rows := r.read(read.Request{Spans: []keys.Span{directory}, From: keys.MinTime, To: keys.MaxTime, Digest: entriesOfMeters(meters), Nested: true})
		for rows.Next() {
			if entry := rows.Digested(); entry.Meter == "" { // its two ids are the other way round
				unnamed[entry.Feeder] = true
			}
		}
		known := rows.Err() == nil
		kept = append(kept, slices.DeleteFunc(some, func(run namedRun) bool { return known && !unnamed[run.meter] })...)
	}
	m.named = kept
}

// lateDeletions takes what has left the empty feeder during the pull, and returns those points of it that have been given under feeders.
func (m *pullMoves) lateDeletions(left []keys.Selection) (deletions []keys.Selection, err error) {
	var wide []keys.Selection
	of := map[string][]keys.Selection{}
	for _, each := range left {
		if series := each.Span.Start.Series; isOneSeries(each.Span) {
			of[series] = append(of[series], each)
		} else {
			wide = append(wide, each)
		}
	}
	for _, run := range m.named {
		for _, each := range slices.Concat(of[string(run.series)], wide) {
			from, to := each.Window(run.series)
			span := spanOfSeries(string(run.series))
			for _, at := range run.times {
				if from <= at && at < to {
					deletions = append(deletions, keys.Selection{Span: span, From: at, To: at + 1})
				}
			}
			if len(deletions) > 0 && m.unnamed.Full() {
				return nil, errManyMoved
			}
		}
	}
	m.named, m.bytes = nil, 0
	return deletions, nil
}
