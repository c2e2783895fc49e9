package route

import (
	"slices"

	"meterline/internal/digest"
	"meterline/internal/keys"
)

const (
	// maxOtherFeeders bounds those that are searched for an absent meter. An id that is on more belongs to many meters.
	maxOtherFeeders = 16
	// absencesPerSearch bounds the memory of a search, as digest.MaxRows does that of the shares that wait for it.
	absencesPerSearch = 1024
)

// absentee is a finished series of an increase, whose absences have yet to be booked.
type absentee struct {
	keys.Series
	shares   []digest.Share
	absences []digest.Absence
}

// absenceSearch finds out whether meters were on other feeders while they were silent on their own.
// It reads their directory entries, and then those feeders. What it cannot read is left unsure.
type absenceSearch struct {
	// query serves the scans, and is never let in by itself.
	query *Query
	cursor
	absentees map[string][]*absentee
	// feeders is set while the directory is being read.
	feeders map[string][]string
	ended   bool
}

func newAbsenceSearch(parent *env, absentees []*absentee) *absenceSearch {
	s := &absenceSearch{
		query:     &Query{env: env{router: parent.router, net: parent.net, background: parent.background}, partial: true},
		absentees: map[string][]*absentee{}, feeders: map[string][]string{},
	}
	var spans []keys.Span
	for _, a := range absentees {
		s.absentees[a.Meter], spans = append(s.absentees[a.Meter], a), append(spans, keys.Directory(a.Meter))
	}
	s.read(spans)
	return s
}

func (s *absenceSearch) read(spans []keys.Span) {
	s.cursor = cursor{scan: newScan(s.query, keys.All(keys.Span{}), nil, union(spans)...)}
}

func (s *absenceSearch) failed() bool { return s.query.err != nil || len(s.query.gaps) > 0 }

func (s *absenceSearch) step(parent *env) {
	s.query.begin(parent.now)
	s.scan.step()
	state := s.fill()
	for ; state == ready; state = s.fill() {
		if s.feeders == nil {
			s.compare()
		} else if meter, feeder := s.Feeder, s.Meter; feeder != "" && len(s.feeders[meter]) <= maxOtherFeeders+1 {
			s.feeders[meter] = append(s.feeders[meter], feeder) // an entry has its two ids the other way round
		}
		s.drop(len(s.Times))
	}
	parent.wake = min(parent.wake, s.query.wake)
	if state != finished && !s.failed() {
		return
	}
	parent.stepAgain()
	s.close()
	if s.ended = s.failed() || s.feeders == nil; !s.ended {
		s.readOtherFeeders()
	}
}

func (s *absenceSearch) readOtherFeeders() {
	var spans []keys.Span
	for meter, absentees := range s.absentees {
		for _, a := range absentees {
			others := slices.DeleteFunc(slices.Clone(s.feeders[meter]), func(feeder string) bool { return feeder == a.Feeder })
			if len(others) > maxOtherFeeders {
				a.doubt()
				continue
			}
			for _, feeder := range others {
				series := keys.Series{Feeder: feeder, Meter: meter, Channel: a.Channel}.Key()
				for _, absence := range a.absences {
					from, to := absence.Times()
					spans = append(spans, keys.Span{Start: keys.Key{Series: series, Time: from}, End: keys.Key{Series: series, Time: to}})
				}
			}
		}
	}
	s.feeders = nil
	s.read(spans)
}

// compare takes the cursor's points as evidence.
func (s *absenceSearch) compare() {
	for _, a := range s.absentees[s.Meter] {
		for i := 0; i < len(a.absences) && a.Channel == s.Channel && a.Feeder != s.Feeder; i++ {
			absence := &a.absences[i]
			from, to := absence.Times()
			for k, _ := slices.BinarySearch(s.Times, from); k < len(s.Times) && s.Times[k] < to && !absence.Elsewhere; k++ {
				absence.Elsewhere = absence.Fits(s.Times[k], s.Values[k])
			}
		}
	}
}

func (a *absentee) doubt() {
	for i := range a.absences {
		a.absences[i].Unsure = true
	}
}
