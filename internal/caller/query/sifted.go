package query

import (
	"slices"
	"sort"

	"meterline/internal/caller/read"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// sifted is one plain answer of some meters' points, less those for which a plan's Where does not hold.
// So it has the order of that answer, and no point twice, however the meters' attributes and feeders change.
type sifted struct {
	*attributed
	points *Answer
	// meters ascend, and begin with that of the current run. stays has its stays on the feeders that it has been met on.
	meters []located
	stays  map[string][]stay
	within stretch
	// rest is what is left of the current run.
	rest read.Columns
}

// sift takes some ascending meters, which have been located within some times.
func (x *attributed) sift(meters []located, within stretch) *sifted {
	var times stretch
	for i := range meters {
		times = times.hull(meters[i].hull())
	}
	p := x.plainOf(idsOf(meters), times)
	if p.Source == plan.Latest || p.Source == plan.Summaries && !x.keepsApart() {
		p.Select.From, p.Select.To = x.plan.Select.From, x.plan.Select.To
	}
	if p.Source == plan.Summaries { // its marks go by every feeder's readings, as the plain one's do
		p.Source, p.Select.Apart = plan.Readings, true
	}
	// Such an id may be on every feeder, and none of its readings can leave for another.
	if x.facts.IDs == declared.IDsPerFeeder && slices.ContainsFunc(meters, func(m located) bool { return m.isDivided() }) {
		p.Select.Feeders = wantedFeeders(meters)
	}
	return &sifted{attributed: x, points: x.start(p), meters: meters, stays: map[string][]stay{}, within: within}
}

func wantedFeeders(meters []located) (spans []plan.FeederSpan) {
	wanted := map[string]bool{}
	for _, m := range meters {
		for i, feeder := range m.feeders {
			if !wanted[feeder] && (!m.isDivided() || len(m.stays[i]) > 0) {
				wanted[feeder], spans = true, append(spans, plan.FeederSpan{First: feeder, Last: feeder})
			}
		}
	}
	return spans
}

// next returns points that are valid until it is called again.
func (s *sifted) next() (run read.Columns, more bool) {
	for wanted := false; !wanted; {
		if run, wanted = s.nextOfAll(); len(run.Times) == 0 {
			return run, false
		}
	}
	return run, true
}

// nextOfAll is next that also gives the points that are not wanted. At the end it gives none.
func (s *sifted) nextOfAll() (run read.Columns, wanted bool) {
	for len(s.rest.Times) == 0 {
		if !s.points.Next() {
			return run, false
		}
		s.rest = *s.points.Columns()
	}
	run = s.rest
	stays, n := s.staysOf(&run), len(run.Times)
	if s.plan.Source == plan.Latest { // it goes by the attributes at the window's end
		wanted = len(stays) > 0
	} else if at := sort.Search(len(stays), func(i int) bool { return stays[i].to > run.Times[0] }); at < len(stays) {
		change := stays[at].from
		if wanted = change <= run.Times[0]; wanted {
			change = stays[at].to
		}
		n, _ = slices.BinarySearch(run.Times, change)
	}
	s.rest.Times, s.rest.Values, run.Times, run.Values = run.Times[n:], run.Values[n:], run.Times[:n], run.Values[:n]
	return run, wanted
}

// staysOf goes by the run's own feeder, to which it may have come since its meter was located.
func (s *sifted) staysOf(run *read.Columns) []stay {
	for keys.CompareIDs(s.meters[0].meter, run.Meter) < 0 {
		s.meters = s.meters[1:]
		clear(s.stays)
	}
	stays, known := s.stays[run.Feeder]
	if !known {
		stays = s.staysOn(s.meters[0].rows, run.Feeder, s.within)
		s.stays[run.Feeder] = stays
	}
	return stays
}
