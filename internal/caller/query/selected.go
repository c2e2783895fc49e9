package query

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/lanes"
	"meterline/internal/points/plan"
)

// Points are sifted. A meter's buckets are those of a plain answer if each of its series is wanted for one stretch of time.
// The other meters' buckets are gathered beforehand, some meters at a time, so that a series has each bucket once and in order.

const (
	// gatheredBuckets bounds the meters that are gathered together, by the buckets of one series of each.
	gatheredBuckets = 50_000
	// usualHistory is how far back an open window is reckoned to reach.
	usualHistory = int64(10 * 365 * 24 * time.Hour)
)

// selected gives, by meter, the rows of the meters and times for which a plan's Where holds.
type selected struct {
	*attributed
	// within are the times whose attributes count.
	within stretch
	// meters have yet to be located, located to be planned, and plans to be run.
	meters  []string
	located []located
	plans   []*plan.Plan
	// current is being read, for points through sifted. If waiting is set, piece is its next run.
	current *Answer
	sifted  *sifted
	piece   piece
	waiting bool
	// gathered are the rows of the meters among and before those of the plans.
	gathered []piece
}

func (x *attributed) selectMeters() (*selected, error) {
	s := &selected{attributed: x, meters: x.candidates, within: x.window()}
	if x.plan.Source == plan.Latest {
		if s.within.to == keys.MaxTime {
			s.within.to = x.answer.run.host.TimeOfDay() + 1
		}
		s.within.from = s.within.to - 1
	}
	if !x.narrowed {
		of := x.plan.Select
		of.From, of.To = keys.MinTime, keys.MaxTime
		listing := x.start(&plan.Plan{Select: of, Source: plan.MeterNames})
		var err error
		for s.meters = nil; err == nil && listing.Next(); {
			if s.meters, err = append(s.meters, listing.Digested().Meter), x.hold(attributedBytes); len(s.meters) > MaxAttributed {
				err = errManyAttributed
			}
		}
		if err = cmp.Or(x.end(listing), err); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(s.meters, keys.CompareIDs)
	s.meters = slices.Compact(s.meters)
	return s, nil
}

// next makes the next run the source's current one.
func (s *selected) next() bool {
	for src := &s.answer.source; src.err == nil; {
		var err error
		switch {
		case s.waiting && (len(s.gathered) == 0 || keys.CompareIDs(s.piece.digested.Meter, s.gathered[0].digested.Meter) < 0):
			src.current, s.waiting = &s.piece, false
			return true
		case !s.waiting && s.current != nil:
			if s.waiting = s.fetch(); !s.waiting {
				err = s.close()
			}
		case !s.waiting && len(s.plans) > 0:
			s.current, s.plans = s.start(s.plans[0]), s.plans[1:]
		case len(s.gathered) > 0:
			src.current, s.gathered = &s.gathered[0], s.gathered[1:]
			return true
		case len(s.located) > 0 && s.plan.Source <= plan.Latest:
			s.sifted, s.located = s.sift(s.located, s.within), nil
			s.current = s.sifted.points
		case len(s.located) > 0:
			err = s.planBuckets()
		case len(s.meters) > 0:
			n := min(len(s.meters), MetersPerLook)
			s.located, err = s.locate(s.meters[:n], s.within)
			s.meters = s.meters[n:]
		default:
			return false
		}
		if err != nil {
			src.stop(err)
		}
	}
	return false
}

func (s *selected) fetch() (more bool) {
	if s.sifted != nil {
		s.piece.columns, more = s.sifted.next()
	} else if more = s.current.Next(); more {
		s.piece.digested = *s.current.Digested()
	}
	return more
}

// conclude is Answer.End for the plain answer that is being read, if any.
func (x *attributed) conclude() {
	if x != nil && x.rows != nil && x.rows.current != nil {
		x.rows.current.End()
		x.answer.source.stop(x.rows.close())
	}
}

func (s *selected) close() (err error) {
	if s != nil && s.current != nil {
		err, s.current, s.sifted, s.waiting = s.end(s.current), nil, nil, false
	}
	return err
}

// planBuckets takes the next located meters, as far as their rows can be gathered at once.
func (s *selected) planBuckets() (err error) {
	var others []located
	for room := int64(gatheredBuckets); len(s.located) > 0; s.located = s.located[1:] {
		if m := &s.located[0]; s.hasPlainBuckets(m) {
			s.addPlans(m)
		} else if room -= s.bucketsOf(m); room >= 0 || len(others) == 0 {
			others = append(others, *m)
		} else {
			break
		}
	}
	switch held := s.held; {
	case len(others) == 0:
	case s.plan.Source == plan.Summaries:
		s.gathered, err = s.summarise(others)
		s.held = held // the next ones can have that memory
	default:
		s.gathered, err = s.addUp(func(l *labelling) error { return l.planEach(others) })
		s.held = held
	}
	return err
}

// hasPlainBuckets reports whether plain answers by meter give its rows, one after another.
func (s *selected) hasPlainBuckets(m *located) bool {
	switch {
	case slices.ContainsFunc(m.stays, func(stays []stay) bool { return len(stays) > 1 }):
		return false
	case s.facts.IDs == declared.IDsPerFeeder:
		return true
	case m.isDivided(): // readings may be refiled between two answers, so one must read all its feeders
		return false
	case s.plan.Source == plan.Summaries: // one that joins feeders marks a move near the ends of its window
		return s.keepsApart() || len(m.feeders) == 1 || m.hull() == s.within
	}
	return s.canReadByID(m)
}

func (s *selected) bucketsOf(m *located) int64 {
	times := m.hull()
	if times.to == keys.MaxTime {
		times.to = max(times.from, s.answer.run.host.TimeOfDay())
	}
	if times.from == keys.MinTime {
		times.from = max(times.to, keys.MinTime+usualHistory) - usualHistory
	}
	return 1 + s.answer.source.request.Digest.Buckets.Count(times.from, times.to)
}

// addPlans has neighbours share a plan if they are wanted for the same times.
func (s *selected) addPlans(m *located) {
	for i, stays := range m.stays {
		if len(stays) == 0 {
			continue
		}
		p := s.plainOf([]string{m.meter}, stays[0].stretch)
		if m.isDivided() {
			p.Select.Feeders = []plan.FeederSpan{{First: m.feeders[i], Last: m.feeders[i]}}
		}
		if n := len(s.plans) - 1; n >= 0 {
			if last := &s.plans[n].Select; last.From == p.Select.From && last.To == p.Select.To && slices.Equal(last.Feeders, p.Select.Feeders) {
				last.Meters = append(last.Meters, m.meter)
				continue
			}
		}
		s.plans = append(s.plans, p)
	}
}

// summarise makes the summaries of some meters from their sifted points.
func (s *selected) summarise(meters []located) (all []piece, err error) {
	spec, apart, rows := *s.answer.source.request.Digest, s.keepsApart(), 0
	spec.IDs = s.facts.IDs
	// open has the summaries of one channel of a meter: by feeder if those are apart.
	var series keys.Series
	open := map[string]*lanes.Merged{}
	take := func(merged *lanes.Merged) {
		for feeder, some := merged.Take(); len(some) > 0 && err == nil; feeder, some = merged.Take() {
			series.Feeder = feeder
			all = append(all, piece{digested: read.Digested{Series: series, Rows: slices.Clone(some)}})
			if rows, err = rows+len(some), s.hold(pieceBytes+rowBytes*len(some)); rows > digest.MaxLabelledRows {
				err = errManyRows
			}
		}
	}
	endSeries := func() {
		for _, merged := range open { // their order is settled below
			merged.Finish()
			take(merged)
		}
		clear(open)
	}
	points := s.sift(meters, s.within)
	for run, wanted := points.nextOfAll(); len(run.Times) > 0 && err == nil; run, wanted = points.nextOfAll() {
		if run.Meter != series.Meter || run.Channel != series.Channel {
			endSeries()
			series.Meter, series.Channel = run.Meter, run.Channel
		}
		lane := feederIf(apart, run.Feeder)
		if open[lane] == nil {
			open[lane] = lanes.NewMerged(spec, s.within.from, s.within.to)
		}
		if wanted {
			open[lane].Add(run.Feeder, run.Times, run.Values)
		} else {
			open[lane].Pass(run.Feeder, run.Times, run.Values)
		}
		take(open[lane])
	}
	endSeries()
	slices.SortStableFunc(all, func(a, b piece) int { return compareByMeter(apart, a.digested.Series, b.digested.Series) })
	return all, cmp.Or(s.end(points.points), err)
}

func feederIf(apart bool, feeder string) string {
	if apart {
		return feeder
	}
	return ""
}

// compareByMeter is the order of the buckets' series in an answer by meter.
func compareByMeter(apart bool, a, b keys.Series) int {
	return cmp.Or(keys.CompareIDs(a.Meter, b.Meter), compareFeedersOfMeter(feederIf(apart, a.Feeder), feederIf(apart, b.Feeder)), cmp.Compare(a.Channel, b.Channel))
}
