package read

import (
	"slices"
	"time"

	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// maxCourses bounds the series that a sifting remembers. Past it, no feeder is ruled out.
const maxCourses = 1 << 18

// sifting finds which of some meters' other feeders could claim a step of their increase. Most cannot: the
// meter left them long ago, or the id is another meter's there. It takes a scan for each feeder, not for each meter.
type sifting struct {
	cursor
	query *Query
	// courses has each channel's, by feeder and meter.
	courses map[keys.Series]map[string]digest.Course
	count   int
	// unseen is set during a first look near the window. It has the starts of the meters' keys that are to be read in full, unless that finds them.
	unseen []string
}

// Most meters that have just moved have readings within nearMove of a window, on both feeders. To look there first pays if the window is no longer than shortWindow.
const nearMove, shortWindow = uint64(2 * time.Hour), uint64(12 * time.Hour)

// newSifting takes meters under their own feeders and under the others, in any order.
func newSifting(q *Query, meters []keys.Series) *sifting {
	wanted := make([]string, len(meters))
	for i, name := range meters {
		wanted[i] = name.Key()
	}
	slices.Sort(wanted)
	wanted = slices.Compact(wanted)
	s := &sifting{query: q, courses: map[keys.Series]map[string]digest.Course{}}
	// Of a unique id on a feeder that is not asked for, it matters only whether it has any reading.
	unasked := slices.DeleteFunc(slices.Clone(wanted), func(meter string) bool { return q.admits(keys.Under(meter)) })
	if w := &q.digest.Window; !q.digest.HasUniqueIDs() || len(unasked) <= FewListed || uint64(w.To-w.From) > shortWindow {
		s.scan = q.newFarScan(s.digestOf(wanted))
	} else {
		near := q.selection
		near.From, near.To = max(near.From, timeline.Before(w.From, nearMove)), min(near.To, timeline.After(w.To, nearMove))
		spec, spans := s.digestOf(unasked)
		s.scan, s.unseen = q.NewScan(near, spec, spans...), wanted
	}
	return s
}

// digestOf goes round the feeders between some meters, which may be down or marked.
func (s *sifting) digestOf(meters []string) (*digest.Spec, []keys.Span) {
	q := s.query
	return (&digest.Spec{Kind: digest.Courses, Meters: meters, IDs: q.digest.IDs}).WithBoundsOf(q.digest), without(SpansByFeeder(meters), q.holes)
}

// readInFull follows the look near the window.
func (s *sifting) readInFull() {
	rest := slices.DeleteFunc(s.unseen, func(meter string) bool { return s.courses[nameOf(meter)] != nil })
	s.scan.Close()
	s.scan, s.unseen = s.query.newFarScan(s.digestOf(rest)), nil
	s.step()
}

// SpansByFeeder takes the ascending starts of meters' keys, and returns a span for those of each feeder.
func SpansByFeeder(meters []string) (spans keys.Spans) {
	for i, meter := range meters {
		if i > 0 && keys.FirstID(meter) == keys.FirstID(meters[i-1]) {
			spans[len(spans)-1].End = keys.Under(meter).End
		} else {
			spans = append(spans, keys.Under(meter))
		}
	}
	return spans
}

// read reports whether it has ended.
func (s *sifting) read() (ended bool) {
	for s.step(); s.count <= maxCourses; s.count++ {
		state := s.scan.Next()
		if state == scan.Finished && s.unseen != nil {
			s.readInFull()
			state = s.scan.Next()
		}
		if state != scan.Ready {
			return state == scan.Finished
		}
		s.name(s.scan.Records.Series())
		name := keys.Series{Feeder: s.Feeder, Meter: s.Meter}
		if s.courses[name] == nil {
			s.courses[name] = map[string]digest.Course{}
		}
		course := s.courses[name][s.Channel]
		course.Join(s.scan.Records.Course())
		s.courses[name][s.Channel] = course
	}
	return true
}

// rulesOut reports whether a meter's increase on its own feeder is the same without its readings on another.
func (s *sifting) rulesOut(own keys.Series, feeder string) bool {
	if s.count > maxCourses {
		return false
	}
	others := s.courses[keys.Series{Feeder: feeder, Meter: own.Meter}]
	spec := s.query.digest
	// Readings with no feeder give way to those at the same times, whatever their values.
	// A unique id's steps are judged by its readings on all feeders.
	if own.Feeder == "" || spec.HasUniqueIDs() {
		return len(others) == 0
	}
	for channel, course := range s.courses[own] {
		other, beside := others[channel]
		if !course.ClearOf(other, spec.Window) || beside && spec.MayFall(keys.Series{Feeder: own.Feeder, Meter: own.Meter, Channel: channel}) {
			return false
		}
	}
	return true
}

func (s *sifting) mayHaveReadings(meter keys.Series) bool {
	return len(s.courses[meter]) > 0 || s.count > maxCourses
}

// mayGrow is false if a meter's own feeder has no step in the window, or is the empty one and has them all within another's.
func (s *sifting) mayGrow(own keys.Series, others []string) bool {
	spec := s.query.digest
	for channel, course := range s.courses[own] {
		on := func(feeder string) digest.Course {
			return s.courses[keys.Series{Feeder: feeder, Meter: own.Meter}][channel]
		}
		surrounds := func(feeder string) bool { return course.Within(on(feeder)) }
		forestalls := func(feeder string) bool { return on(feeder).EndsWindowBefore(course, spec.Window) }
		if spec.HasUniqueIDs() && course.MayClose(spec.Window) && !slices.ContainsFunc(others, forestalls) {
			return true
		}
		if course.Meets(spec.Window) && (own.Feeder != "" || !slices.ContainsFunc(others, surrounds)) {
			return true
		}
	}
	return s.count > maxCourses
}
