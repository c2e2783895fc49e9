package read

import (
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// An increase by feeder shares a meter's steps among its feeders, and reads each at another moment.
// Two of them could both be given a step if readings came between. So the first read notes where the meter's feeders have readings,
// and later ones leave out any others. Those were written during the query, and are not owed.
// Readings that were deleted between cannot be put back, so a later read gives no growth for their times.

// maxSighted bounds the series that a survey holds sightings of.
const maxSighted = 1 << 16

// sighting is where one meter's readings lay when each of its feeders was first read.
type sighting struct {
	// feeders are those of the reads that have been planned, which are so many, and series counts their channels.
	feeders       []string
	reads, series int
	// seen are those of the reads that have ended, and given those that the reads were for.
	seen, given []string
	tracks      map[track]extent
	// heeded has the feeder of each of those reads, with each later one that it takes in.
	heeded [][2]string
}

type track struct{ feeder, channel string }

// liesWithin reports whether all that has been seen of a track does. A later read would take any other readings for deleted. The sighting may be nil.
func (s *sighting) liesWithin(name track, times timeline.Period) bool {
	return s == nil || !slices.ContainsFunc(s.tracks[name], func(seen stay) bool { return seen.count > 0 && (seen.first < times.From || seen.last >= times.To) })
}

// sightedRead is a meter's read that adds to a sighting, or goes by it. A meter's reads are taken in the order of their feeders.
type sightedRead struct {
	*meterRead
	sighting *sighting
	// known are the feeders that had been seen when it began. It may have fetched any other too early to have all that is seen of it.
	known []string
	// latest has the last two times at which any feeder had a reading.
	latest [2]int64
	// channel is being read.
	channel string
	// found is what is left of the tracks that had been seen, and own has the first and last time of each channel on the read's own feeder.
	found map[track]extent
	own   map[string][2]int64
	mask  digest.Mask
}

func newSightedRead(m *meterRead, s *sighting) *sightedRead {
	return &sightedRead{meterRead: m, sighting: s, known: s.seen, found: map[track]extent{}, own: map[string][2]int64{}}
}

func (r *sightedRead) nextPart(out *Part) scan.Progress {
	for s, p := r.sighting, &out.Points; ; {
		state := r.meterRead.nextPart(out)
		if state == scan.Finished || state == scan.Ready && p.Channel != r.channel {
			r.endChannel()
		}
		if state == scan.Waiting || r.query.Failure != nil {
			return scan.Waiting
		}
		if state == scan.Finished {
			s.seen, s.given = append(s.seen, r.feeders...), append(s.given, strings.Clone(*r.only))
			return scan.Finished
		}
		name := track{p.Feeder, p.Channel}
		r.channel = p.Channel
		// A shared scan has hidden the invalid values and a meter's own has not, but both must count the same readings.
		r.mask.Begin(r.query.digest, keys.AppendSeries(nil, p.Feeder, p.Meter, p.Channel))
		p.Values = r.mask.Values(p.Values)
		if slices.Contains(s.seen, p.Feeder) {
			s.tracks[name].keep(p, r.foundOf(name))
		} else {
			s.tracks[track{strings.Clone(name.feeder), strings.Clone(name.channel)}] = s.tracks[name].with(p, r.timeBefore(p.Times[0]))
		}
		if len(p.Times) > 0 {
			for _, time := range p.Times[max(len(p.Times)-2, 0):] {
				r.latest = [2]int64{r.timeBefore(time), time}
			}
			r.noteOwn(p)
			return scan.Ready
		}
	}
}

func (r *sightedRead) timeBefore(next int64) int64 {
	if next == r.latest[1] {
		return r.latest[0]
	}
	return r.latest[1]
}

func (r *sightedRead) foundOf(name track) extent {
	if r.found[name] == nil {
		r.found[name] = r.sighting.tracks[name].nothingFound()
	}
	return r.found[name]
}

func (r *sightedRead) noteOwn(p *Columns) {
	if p.Feeder != *r.only {
		return
	}
	first := p.Times[0]
	if ends, begun := r.own[p.Channel]; begun {
		first = ends[0]
	}
	r.own[p.Channel] = [2]int64{first, p.Times[len(p.Times)-1]}
}

// endChannel keeps the read's own feeder from taking steps that an earlier one was given by readings that have gone.
// If some of its steps are in the total already, the query fails.
func (r *sightedRead) endChannel() {
	s, q := r.sighting, r.query
	for name, seen := range s.tracks {
		own, shared := r.own[name.channel]
		readAgain := slices.Contains(r.known, name.feeder) && slices.Contains(r.feeders, name.feeder)
		if name.channel != r.channel || !shared || !readAgain || !slices.Contains(s.given, name.feeder) ||
			slices.ContainsFunc(q.gaps, func(gap scan.Gap) bool { return gap.Span.Overlaps(keys.Meter(name.feeder, r.meter)) }) {
			continue
		}
		for _, lost := range seen.lostWithin(r.foundOf(name), q.digest, own[0], own[1]) {
			if !q.noteGiven(lost.first, lost.last) {
				q.Doom(fmt.Errorf("%w: readings of meter %q expired or were deleted during the query, so it cannot be sure of giving each step to one feeder; ask again", route.ErrUnavailable, r.meter))
			}
		}
	}
}

// sightings has those of the meters that have a feeder still to come.
type sightings struct {
	of map[string]*sighting
	// heeded has the meters, under such feeders, that earlier reads took in though they had no step to share, each with the feeders of those reads.
	heeded map[keys.Series][]string
	series int
	// full says that there has been no room for one.
	full bool
}

// join ties a meter's read to its other reads.
func (s *sightings) join(r *surveyRead, q *Query, sifted *sifting) {
	own, meter := r.meter.Feeder, r.meter.Meter
	isRead := func(feeder string) bool { return q.admits(keys.Meter(feeder, meter)) }
	isLater := func(feeder string) bool { return keys.CompareIDs(feeder, own) > 0 && isRead(feeder) }
	seen := s.of[meter]
	if r.follows = seen != nil && slices.Contains(seen.feeders, own); r.follows {
		for _, feeder := range seen.feeders {
			if feeder != own && q.canClaim(feeder) && !slices.Contains(r.others, feeder) {
				r.others = append(r.others, feeder)
			}
		}
	}
	if !s.full {
		// These earlier feeders saw no reason to look here. If one has a step around ours now, some of the readings are new.
		r.billed = slices.DeleteFunc(slices.Clone(r.others), func(feeder string) bool {
			return isLater(feeder) || !isRead(feeder) || slices.Contains(s.heeded[r.meter], feeder) || seen != nil && slices.Contains(seen.heeded, [2]string{feeder, own})
		})
	}
	delete(s.heeded, r.meter)
	switch {
	case r.follows:
		r.owed = true // the earlier read may leave it steps
		s.add(r, seen, sifted)
	case !slices.ContainsFunc(r.others, isLater):
	case s.series+len(s.heeded) >= maxSighted:
		s.full = true
	case r.owed && (q.digest.HasUniqueIDs() || sifted.mayGrow(r.meter, r.others)):
		if seen == nil {
			seen = &sighting{tracks: map[track]extent{}}
			s.of[strings.Clone(meter)] = seen
		}
		s.add(r, seen, sifted)
	default:
		// That spares the later feeders a read of points.
		r.sighting = sifted.sighting(r.meter)
		for _, feeder := range r.others {
			if q.canClaim(own) && isLater(feeder) {
				later := keys.Series{Feeder: strings.Clone(feeder), Meter: strings.Clone(meter)}
				s.heeded[later] = append(s.heeded[later], strings.Clone(own))
			}
		}
	}
	if seen != nil && !slices.ContainsFunc(seen.feeders, isLater) {
		s.series -= seen.series
		delete(s.of, meter)
	}
}

func (s *sightings) add(r *surveyRead, seen *sighting, sifted *sifting) {
	r.sighting, r.earlier = seen, seen.reads
	seen.reads++
	for _, feeder := range append([]string{r.meter.Feeder}, r.others...) {
		if keys.CompareIDs(feeder, r.meter.Feeder) > 0 {
			seen.heeded = append(seen.heeded, [2]string{strings.Clone(r.meter.Feeder), strings.Clone(feeder)})
		}
		if !slices.Contains(seen.feeders, feeder) {
			channels := max(len(sifted.courses[keys.Series{Feeder: feeder, Meter: r.meter.Meter}]), 1)
			seen.feeders, seen.series, s.series = append(seen.feeders, strings.Clone(feeder)), seen.series+channels, s.series+channels
		}
	}
}

// sighting returns one of a meter's own feeder alone, by its courses.
func (s *sifting) sighting(own keys.Series) *sighting {
	seen := &sighting{seen: []string{own.Feeder}, tracks: map[track]extent{}}
	for channel, course := range s.courses[own] {
		first, last := course.Times()
		seen.tracks[track{own.Feeder, channel}] = extent{{first: first, last: last}}
	}
	return seen
}
