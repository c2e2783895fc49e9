package client

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"
	"unsafe"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

// A series takes one claim, unless its readings take turns with another feeder's.
// ownClaims are part of any query's memory. The rest, up to maxClaims, are borrowed.
var ownClaims, maxClaims = 1 << 14, 250_000

const claimBytes = int(unsafe.Sizeof(claim{}))

// claim is times of a meter's channel that an answer has given from the empty feeder. No other feeder had a point in them when it began.
type claim struct {
	series seriesHash
	stretch
}

// seriesHash stands for a meter and a channel, whose names may take 640 bytes.
type seriesHash [16]byte

func hashOf(p *piece) seriesHash {
	sum := sha256.Sum256(keys.AppendSeries(make([]byte, 0, 256), "", p.Meter, p.Channel))
	return seriesHash(sum[:])
}

func (h seriesHash) compare(other seriesHash) int { return bytes.Compare(h[:], other[:]) }

// claims are disjoint.
type claims struct {
	all    []claim
	sorted bool
	// borrowed is the bytes that spare has lent.
	spare    admission.Spare
	borrowed int
	// unwanted says that the answer has no other feeder.
	unwanted bool
	// forgotten covers those that there was no room for.
	forgotten keys.Span
}

func (c *claims) add(p *piece, times stretch) {
	switch {
	case c.unwanted:
	case len(c.all) < cap(c.all) || c.grow():
		c.all = append(c.all, claim{hashOf(p), times})
	default:
		c.forgotten = c.forgotten.Hull(p.span(times))
	}
}

// mayForget reports whether there could be no room for a batch.
func (c *claims) mayForget(batch []piece) bool {
	most := len(c.all)
	for i := range batch {
		most += batch[i].size()
	}
	return !c.unwanted && most > min(ownClaims, maxClaims)
}

func (c *claims) grow() bool {
	room := min(max(2*cap(c.all), 1), maxClaims)
	owed := max(room-ownClaims, 0) * claimBytes
	if room == cap(c.all) || owed > 0 && !c.spare(owed-c.borrowed) {
		return false
	}
	c.all, c.borrowed = append(make([]claim, 0, room), c.all...), owed
	return true
}

func (c *claims) release() {
	c.spare(-c.borrowed)
	c.all, c.borrowed = nil, 0
}

// within returns those of a piece's meter and channel that meet some times, ascending. It must follow the last add.
func (c *claims) within(p *piece, times stretch) []claim {
	if len(c.all) == 0 {
		return nil
	}
	if !c.sorted {
		c.sorted = true
		slices.SortFunc(c.all, func(a, b claim) int { return cmp.Or(a.series.compare(b.series), cmp.Compare(a.from, b.from)) })
	}
	series := hashOf(p)
	rest := c.all[sort.Search(len(c.all), func(i int) bool {
		return cmp.Or(c.all[i].series.compare(series), cmp.Compare(c.all[i].to, times.from)) > 0
	}):]
	n := 0
	for n < len(rest) && rest[n].series == series && rest[n].from < times.to {
		n++
	}
	return rest[:n]
}

// rivals is where a piece of the empty feeder has points on other feeders, within its extent.
type rivals struct {
	extent, hull stretch
	// deleted says that one may have gone since the piece was read, and then the piece's own point too.
	deleted bool
	// at says, for each of the piece's points, that one has its time. before says that one lies between it and the last.
	at, before []bool
}

// findRivals must follow the reading of the batch.
func (s *sieve) findRivals(batch []piece) ([]rivals, error) {
	found, index := make([]rivals, len(batch)), make(map[keys.Series]int, len(batch))
	var ends, meters []Reading
	for i := range batch {
		p := &batch[i]
		extent := s.extent(p)
		found[i], index[p.series()] = rivals{extent: extent, at: make([]bool, len(p.Times)), before: make([]bool, len(p.Times))}, i
		ends = append(ends, Reading{p.Meter, p.Channel, extent.from}, Reading{p.Meter, p.Channel, extent.to - 1})
		meters = append(meters, Reading{Meter: p.Meter, Time: keys.MaxTime})
	}
	feeders, err := (&lookUp{client: s.client}).namedFeedersOfMeters(s.ctx, meters)
	if err != nil {
		return nil, err
	}
	ends = slices.DeleteFunc(ends, func(r Reading) bool { return len(feeders[r.Meter]) == 0 })
	for request := range requestsFor(ends, feeders, false) {
		request.Channels = s.request.Channels
		rows := s.client.readWhatIsLeft(s.ctx, request)
		for rows.Next() {
			run := rows.Columns()
			if i, wanted := index[keys.Series{Meter: run.Meter, Channel: run.Channel}]; wanted {
				found[i].add(batch[i].Times, run.Times)
			}
		}
		if err := rows.end(); err != nil {
			return nil, err
		}
	}
	if len(ends) == 0 {
		return found, nil
	}
	last := len(batch) - 1
	deletes, gaps, err := s.recheck.deletes(s.ctx, batch[0].span(found[0].extent).Hull(batch[last].span(found[last].extent)))
	for i := range batch {
		meter := batch[i].Meter
		found[i].deleted = len(feeders[meter]) > 0 && (deletes.Others || deletes.Horizon != 0 && deletes.Horizon > found[i].extent.from || len(gaps) > 0 || deletes.Meters[meter])
	}
	return found, err
}

// reread follows findRivals, and counts a point that has gone as having had a rival. A copy that is still there had none.
func (s *sieve) reread(batch []piece, found []rivals) error {
	request, index := s.request, map[keys.Series]int{}
	request.Spans, request.Without, request.Recent = nil, nil, false
	gone := make([][]bool, len(batch))
	for i := range batch {
		if p := &batch[i]; found[i].deleted {
			request.Spans, index[p.series()] = append(request.Spans, p.span(found[i].extent)), i
			gone[i] = slices.Repeat([]bool{true}, len(p.Times))
		}
	}
	if len(index) == 0 {
		return nil
	}
	rows := s.client.readWhatIsLeft(s.ctx, request)
	for rows.Next() {
		run := piece{Columns: *rows.Columns()}
		i := index[run.series()]
		for k, t := range run.Times {
			if at, had := slices.BinarySearch(batch[i].Times, t); had {
				batch[i].Values[at], gone[i][at] = run.Values[k], false
			}
		}
	}
	for i := range gone {
		for at, isGone := range gone[i] {
			found[i].at[at] = found[i].at[at] || isGone
		}
	}
	return rows.end()
}

func (r *rivals) add(own, others []int64) {
	for _, t := range others {
		if !r.extent.has(t) {
			continue
		}
		r.hull = r.hull.hull(stretch{t, t + 1})
		if i, same := slices.BinarySearch(own, t); same {
			r.at[i] = true
		} else if i < len(own) {
			r.before[i] = true
		}
	}
}

// claim returns what is to be given of a batch of the empty feeder. A partial answer that cannot tell gives up the rest of that feeder.
func (s *sieve) claim(batch []piece) (kept []piece, goOn bool, err error) {
	if s.recheck.watched == nil && s.claims.mayForget(batch) {
		if err := s.recheck.watch(s.ctx, keys.Spans(s.recheck.request.Spans).Within(namedFeeders)); err != nil {
			return nil, false, err
		}
	}
	found, err := s.findRivals(batch)
	if err == nil && s.request.Digest == nil {
		err = s.reread(batch, found)
	}
	if s.request.Partial && errors.Is(err, ErrUnavailable) {
		rest := keys.Span{Start: batch[0].span(s.window()).Start, End: s.unnamed.Hull().End}
		s.noteGaps([]route.Gap{unsearched(rest, err)})
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	for i, p := range batch {
		switch r := &found[i]; {
		case r.hull.empty() && !r.deleted:
			s.claims.add(&p, r.extent)
			kept = append(kept, p)
		case s.request.Digest == nil:
			s.claimPoints(&p, r)
			kept = append(kept, p)
		default:
			if r.deleted {
				r.hull = r.extent
			}
			for _, part := range s.doubt(p, r.hull) {
				if kept = append(kept, part); part.again.empty() {
					s.claims.add(&part, s.extent(&part))
				}
			}
		}
	}
	return kept, true, nil
}

func (s *sieve) claimPoints(p *piece, r *rivals) {
	var open stretch
	for i, t := range p.Times {
		if (r.at[i] || r.before[i]) && !open.empty() {
			s.claims.add(p, open)
			open = stretch{}
		}
		if !r.at[i] {
			open = open.hull(stretch{t, t + 1})
		}
	}
	if !open.empty() {
		s.claims.add(p, open)
	}
	p.dropPoints(func(i int) bool { return r.at[i] })
}

// withoutClaimed returns what is to be given of a batch of the other feeders.
func (s *sieve) withoutClaimed(batch []piece) (kept []piece) {
	for _, p := range batch {
		switch met := s.claims.within(&p, s.extent(&p)); {
		case len(met) == 0:
			kept = append(kept, p)
		case s.request.Digest == nil:
			p.dropPoints(func(i int) bool {
				for len(met) > 1 && met[0].to <= p.Times[i] {
					met = met[1:]
				}
				return met[0].has(p.Times[i])
			})
			kept = append(kept, p)
		default:
			kept = append(kept, s.doubt(p, met[0].hull(met[len(met)-1].stretch))...)
		}
	}
	return kept
}

// dropPoints asks about each point in order.
func (p *piece) dropPoints(drop func(i int) bool) {
	n := 0
	for i := range p.Times {
		if !drop(i) {
			p.Times[n], p.Values[n] = p.Times[i], p.Values[i]
			n++
		}
	}
	p.Times, p.Values = p.Times[:n], p.Values[:n]
}

// checkForgotten follows the last part. It fails if one of the answer's feeders may have replaced a copy whose claim was forgotten.
func (s *sieve) checkForgotten() error {
	if s.claims.forgotten.Empty() {
		return nil
	}
	gaps, err := s.recheck.end(s.ctx, s.claims.forgotten, func(feeder string) bool { return takesIn(&s.request, feeder) })
	if s.noteGaps(gaps); err != nil {
		return fmt.Errorf("the query has too many series with no feeder for its memory: %w", err)
	}
	return nil
}
