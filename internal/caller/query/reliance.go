package query

import (
	"cmp"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Nothing on a feeder shows that a meter is also on another. A read may rely on the directory's list of such meters, so that keepers can
// finish all others by themselves. Its answer is then held back until a second list confirms the first.

// reliedBytes of an answer are held back for that, unless it cannot be made in any other way.
const reliedBytes = 32 << 20

var (
	errMeterMoved = fmt.Errorf("%w: a meter came to another feeder", route.ErrMoved)
	errHoldsMuch  = fmt.Errorf("%w: the answer is too long to hold back", route.ErrMoved)
)

// rely returns the meters that are on several of a request's feeders, or all if the read is not to rely on the directory.
func (s *source) rely(request *route.Request) sharedMeters {
	if s.relied == nil && !s.untrusted && s.reads < maxReads {
		shared := s.run.sharedMeters(request.Spans)
		if s.untrusted = shared.All; !shared.All {
			s.relied = &shared
		}
	}
	if s.relied == nil {
		return sharedMeters{SeriesSet: digest.SeriesSet{All: true}}
	}
	return *s.relied
}

// spareListing has a total look into only the meters that are on several feeders, so that the others' names never leave the keepers.
// That is for a census that has been too large, and for an increase of every feeder. It is not for rows of each meter, which stream and bring their names anyway.
func (s *source) spareListing(request *route.Request) {
	switch spec := request.Digest; {
	case request.Partial:
		return
	case request.TakesCensus() && !spec.Absences:
		if request.YieldsCensus = s.reads == 1; !s.manyMeters {
			return
		}
	case !spec.Absences || !readsAll(request) || s.steps == nil && spec.Group == digest.EachMeter:
		return
	}
	if shared := s.rely(request); !shared.All && (!shared.crowded || s.manyMeters) {
		request.Known = &route.Known{Meters: shared.Keys, OnlyShared: true}
	} else if !s.judgesMeters() {
		s.relied = nil
	}
}

// judgesMeters reports whether a read that does not rely on the directory would hold a row of every meter.
func (s *source) judgesMeters() bool { return s.steps != nil && s.steps.steps.JudgesMeters() }

// giveUpRelying begins the read again in a way that can stream.
func (s *source) giveUpRelying() {
	s.rows.Close()
	if s.untrusted = true; s.endRead(errHoldsMuch) {
		s.read()
	}
}

// confirm fails if keepers may have judged a meter by one feeder, while it had rows on another too.
// A meter's entry is saved before its first point there, and is never removed.
func (s *source) confirm() error {
	now := s.run.sharedMeters(s.request.Spans)
	if s.untrusted = now.All; s.untrusted {
		return errMeterMoved
	}
	moved := map[string]bool{}
	for _, key := range now.Keys {
		if !s.relied.Has(key) {
			moved[nameOf(key).Meter] = true
		}
	}
	if len(moved) == 0 {
		return nil
	}
	names := slices.DeleteFunc(now.Keys, func(key string) bool { return !moved[nameOf(key).Meter] })
	stands, err := s.standsBeside(names)
	if s.untrusted = err != nil || !stands && !s.judgesMeters(); err != nil || !stands {
		return errMeterMoved
	}
	return nil
}

func nameOf(key string) keys.Series {
	name, _ := keys.ParseSeries(key) // it was made by Series.Key
	return name
}

// standsBeside takes the keys of some meters that have moved, on all their feeders. It reports whether only one feeder of each bears on the answer.
// Most that move have nothing yet on the new one, in a window that is past.
func (s *source) standsBeside(names []string) (bool, error) {
	spec := &digest.Spec{Kind: digest.Meters, Meters: names, Listed: true}
	request := route.Request{Channels: s.request.Channels, From: s.request.From, To: s.request.To, Unwatched: true, Digest: spec}
	total := digest.KindOf(s.request.Digest) == digest.Totals
	if total {
		spec.Kind = digest.Courses
		if request.From, request.To = s.request.Digest.Margins(); !s.request.Digest.Increase {
			request.From, request.To = s.request.Digest.Horizon()
		}
	}
	for _, name := range names {
		request.Spans = append(request.Spans, keys.Under(name))
	}
	rows := s.run.read(request)
	defer rows.Close()
	courses := map[string]map[keys.Series]digest.Course{}
	for rows.Next() {
		part := rows.Digested()
		if courses[part.Meter] == nil {
			courses[part.Meter] = map[keys.Series]digest.Course{}
		}
		course := courses[part.Meter][part.Series]
		course.Join(part.Course)
		courses[part.Meter][part.Series] = course
	}
	for _, own := range courses {
		if total && !hasOneInWindow(own, s.request.Digest.Window) || !total && len(own) > 1 {
			return false, rows.Err()
		}
	}
	return true, rows.Err()
}

// hasOneInWindow reports whether a meter's first feeder has read all its channels through a window, before it reports them on any other.
func hasOneInWindow(courses map[keys.Series]digest.Course, w digest.Window) bool {
	var home keys.Series
	earliest := int64(keys.MaxTime)
	for series, course := range courses {
		if first, _ := course.Times(); cmp.Or(cmp.Compare(first, earliest), compareSeries(series, home)) < 0 {
			home, earliest = series, first
		}
	}
	for series, course := range courses {
		if home.Channel = series.Channel; series != home && !courses[home].EndsWindowBefore(course, w) {
			return false
		}
	}
	return true
}
