package route

import (
	"cmp"
	"slices"
	"strings"

	"meterline/internal/keys"
)

// An increase by feeder shares a meter's steps among its feeders, and reads each at another moment.
// Two of them could both be given a step if readings came between. So the first read notes where the meter's feeders have readings,
// and later ones leave out any others. Those were written during the query, and are not owed.

// maxSighted bounds the series that a survey holds sightings of.
const maxSighted = 1 << 16

// maxSilences bounds those that are kept of a series. They are the longest.
const maxSilences = 16

// sighting is where one meter's readings lay when each of its feeders was first read.
type sighting struct {
	// feeders are those of the reads that have been planned, and series counts their channels.
	feeders []string
	series  int
	// seen are those of the reads that have ended.
	seen   []string
	tracks map[track]*extent
}

type track struct{ feeder, channel string }

// extent is the times from first to last, but for the ascending silences in which another feeder had a reading.
type extent struct {
	first, last int64
	silences    []silence
}

// silence lies between two readings.
type silence struct{ after, before int64 }

func (s silence) length() uint64 { return uint64(s.before - s.after) }

func (e *extent) addSilence(next int64) {
	if e.silences = append(e.silences, silence{e.last, next}); len(e.silences) > maxSilences {
		shortest := slices.MinFunc(e.silences, func(a, b silence) int { return cmp.Compare(a.length(), b.length()) })
		e.silences = slices.DeleteFunc(e.silences, func(s silence) bool { return s == shortest })
	}
}

func (e *extent) has(time int64) bool {
	return e != nil && e.first <= time && time <= e.last &&
		!slices.ContainsFunc(e.silences, func(s silence) bool { return s.after < time && time < s.before })
}

// keep leaves only those points that lie in the extent.
func (e *extent) keep(p *Columns) {
	n := 0
	for i, time := range p.Times {
		if e.has(time) {
			p.Times[n], p.Values[n] = time, p.Values[i]
			n++
		}
	}
	p.Times, p.Values = p.Times[:n], p.Values[:n]
}

// sightedRead is a meter's read that adds to a sighting, or goes by it. A meter's reads are taken in the order of their feeders.
type sightedRead struct {
	*meterRead
	sighting *sighting
	// latest had the last run.
	latest track
}

func (r *sightedRead) nextPart(out *part) progress {
	for s, p := r.sighting, &out.points; ; {
		state := r.meterRead.nextPart(out)
		if state == finished {
			s.seen = append(s.seen, r.feeders...)
		}
		if state != ready {
			return state
		}
		name := track{p.Feeder, p.Channel}
		if slices.Contains(s.seen, p.Feeder) {
			s.tracks[name].keep(p)
		} else {
			r.note(name, p.Times)
		}
		if len(p.Times) > 0 {
			r.latest = name
			return ready
		}
	}
}

func (r *sightedRead) note(name track, times []int64) {
	e := r.sighting.tracks[name]
	if e == nil {
		e = &extent{first: times[0]}
		r.sighting.tracks[track{strings.Clone(name.feeder), strings.Clone(name.channel)}] = e
	} else if name != r.latest {
		e.addSilence(times[0])
	}
	e.last = times[len(times)-1]
}

// sightings has those of the meters that have a feeder still to come.
type sightings struct {
	of map[string]*sighting
	// heeded has the meters, under such feeders, that an earlier read took in though it had no step to share.
	heeded map[keys.Series]bool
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
			if feeder != own && feeder != "" && !slices.Contains(r.others, feeder) {
				r.others = append(r.others, feeder)
			}
		}
	} else if !s.full && !s.heeded[r.meter] {
		// The earlier feeders saw no reason to look here. If one has a step around ours now, some of the readings are new.
		r.billed = slices.DeleteFunc(slices.Clone(r.others), func(feeder string) bool { return isLater(feeder) || !isRead(feeder) })
	}
	delete(s.heeded, r.meter)
	switch {
	case r.follows:
		s.add(r, seen, sifted)
	case !slices.ContainsFunc(r.others, isLater):
	case s.series+len(s.heeded) >= maxSighted:
		s.full = true
	case sifted.mayGrow(r.meter, r.others):
		if seen == nil {
			seen = &sighting{tracks: map[track]*extent{}}
			s.of[strings.Clone(meter)] = seen
		}
		s.add(r, seen, sifted)
	case own != "":
		// That spares the later feeders a read of points.
		r.sighting = sifted.sighting(r.meter)
		for _, feeder := range r.others {
			if isLater(feeder) {
				s.heeded[keys.Series{Feeder: strings.Clone(feeder), Meter: strings.Clone(meter)}] = true
			}
		}
	}
	if seen != nil && !slices.ContainsFunc(seen.feeders, isLater) {
		s.series -= seen.series
		delete(s.of, meter)
	}
}

func (s *sightings) add(r *surveyRead, seen *sighting, sifted *sifting) {
	r.sighting = seen
	for _, feeder := range append([]string{r.meter.Feeder}, r.others...) {
		if !slices.Contains(seen.feeders, feeder) {
			channels := max(len(sifted.courses[keys.Series{Feeder: feeder, Meter: r.meter.Meter}]), 1)
			seen.feeders, seen.series, s.series = append(seen.feeders, strings.Clone(feeder)), seen.series+channels, s.series+channels
		}
	}
}

// sighting returns one of a meter's own feeder alone, by its courses.
func (s *sifting) sighting(own keys.Series) *sighting {
	seen := &sighting{seen: []string{own.Feeder}, tracks: map[track]*extent{}}
	for channel, course := range s.courses[own] {
		first, last := course.Times()
		seen.tracks[track{own.Feeder, channel}] = &extent{first: first, last: last}
	}
	return seen
}
