package route

import (
	"slices"

	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/run"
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
	digest.Unbooked
	// merged says that it was put together from all of the query's feeders.
	merged bool
}

func (a *absentee) includes(q *Query, feeder string) bool {
	return feeder == a.Feeder || a.merged && q.admits(keys.Meter(feeder, a.Meter))
}

// absenceSearch finds out whether meters were on other feeders while they were silent on their own.
// It reads their directory entries, and then those feeders.
type absenceSearch struct {
	query *Query
	cursor
	absentees map[string][]*absentee
	// feeders is set while the directory is being read.
	feeders map[string][]string
	ended   bool
}

func newAbsenceSearch(q *Query, absentees []*absentee) *absenceSearch {
	s := &absenceSearch{query: q, absentees: map[string][]*absentee{}, feeders: map[string][]string{}}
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

func (s *absenceSearch) step() {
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
	if state != finished {
		return
	}
	s.query.stepAgain()
	s.close()
	if s.ended = s.feeders == nil; !s.ended {
		s.readOtherFeeders()
	}
}

func (s *absenceSearch) readOtherFeeders() {
	var spans []keys.Span
	for meter, absentees := range s.absentees {
		for _, a := range absentees {
			others := slices.DeleteFunc(slices.Clone(s.feeders[meter]), func(feeder string) bool { return a.includes(s.query, feeder) })
			if len(others) > maxOtherFeeders {
				a.doubt()
				continue
			}
			for _, feeder := range others {
				series := keys.Series{Feeder: feeder, Meter: meter, Channel: a.Channel}.Key()
				for _, absence := range a.Absences {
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
		for i := 0; i < len(a.Absences) && a.Channel == s.Channel && !a.includes(s.query, s.Feeder); i++ {
			a.Absences[i].Compare(s.Feeder, run.Points{Times: s.Times, Values: s.Values})
		}
	}
}

func (a *absentee) doubt() {
	for i := range a.Absences {
		a.Absences[i].Unsure = true
	}
}
