package query

import (
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
)

// A pull reads the empty feeder first, so a reading that gets its feeder meanwhile could end up in the copy twice.
//
// If this pull has given it with no feeder, it is left out under its feeder, and that range's mark stays, so that the next pull moves it.
// If an earlier pull has, it is given under its feeder, and the empty feeder's deletion of it follows.

const (
	// The empty feeder is asked again whenever namedBytes of named feeders' times have been given.
	namedBytes = 8 << 20
	// maxLateDeletions bounds those that one such question leads to.
	maxLateDeletions = 1 << 16
)

var errManyMoved = fmt.Errorf("%w: too many readings got their feeders during the pull to be sure of giving each once; pull again", route.ErrUnavailable)

// pullMoves is what a pull of the empty feeder and others keeps for that.
type pullMoves struct {
	unnamed route.Seen
	// marks are the empty feeder's, from before it was read. hadSome says that the reader may have earlier points there.
	marks   []changes.Mark
	hadSome bool
	// named has what has been given under feeders since the empty one was last asked, by the key that it would have there.
	named []namedRun
	bytes int
}

type namedRun struct {
	series []byte
	times  []int64
}

// pass takes the next run of points, and reports whether it has left out any.
func (m *pullMoves) pass(run *route.Columns) (leftOut bool) {
	series, points := []byte(keys.Series{Meter: run.Meter, Channel: run.Channel}.Key()), len(run.Times)
	if run.Feeder == "" {
		m.unnamed.Add(series, run.Times)
		return false
	}
	if m.unnamed.LeaveOut(series, run); len(run.Times) > 0 && (m.hadSome || m.unnamed.Full()) {
		m.named, m.bytes = append(m.named, namedRun{series, slices.Clone(run.Times)}), m.bytes+rowBytes+len(series)+8*len(run.Times)
	}
	return len(run.Times) < points
}

// spare cuts the points that have been given out of a later deletion of one series, since they will be left out under their feeder.
func (m *pullMoves) spare(deletion keys.Selection) []keys.Selection {
	if m == nil || !isOneSeries(deletion.Span) {
		return []keys.Selection{deletion}
	}
	first, last, given := m.unnamed.Within([]byte(deletion.Span.Start.Series), deletion.From, deletion.To)
	if !given {
		return []keys.Selection{deletion}
	}
	before, after := deletion, deletion
	before.To, after.From = first, last+1
	return slices.DeleteFunc([]keys.Selection{before, after}, func(part keys.Selection) bool { return part.From >= part.To })
}

func isOneSeries(span keys.Span) bool { return span.End.Series == span.Start.Series+"\x00" }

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
			span := keys.Span{Start: keys.First(string(run.series)), End: keys.First(string(run.series) + "\x00")}
			for _, at := range run.times {
				if from <= at && at < to {
					deletions = append(deletions, keys.Selection{Span: span, From: at, To: at + 1})
				}
			}
			if len(deletions) > maxLateDeletions || len(deletions) > 0 && m.unnamed.Full() {
				return nil, errManyMoved
			}
		}
	}
	m.named, m.bytes = nil, 0
	return deletions, nil
}
