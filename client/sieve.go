package client

import (
	"context"
	"slices"
	"sort"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// The search for replaced copies comes before the scans, and writes go on meanwhile. So an answer in key order is read in two parts:
//
//  1. The empty feeder, a batch at a time. Each is held until its meters' other feeders have been read at the same times.
//     A copy that they now replace is left out. The stretches that are given, in which they had no point, are claimed.
//  2. The other feeders, begun only then, so that they have those replacements. A point in a claimed stretch
//     was written during the query, and is left out.
//
// A summary or a last reading that either step touches is made again from its points.

// A batch ends at about pointsPerBatch points, or at seriesPerBatch series. Either takes about 1 MiB, which is part of any query's memory.
var pointsPerBatch = 1 << 16

// A row of a summary counts as pointsPerRow.
const seriesPerBatch, pointsPerRow = 512, 4

// sieve reads points, last readings or summaries by series, and gives each reading once.
type sieve struct {
	relay
	// request is of the whole answer. Its Without ascend, and take in the skipped keys.
	request route.Request
	recheck *recheck
	claims  *claims
	// inner says that it reads points for another, whose claims it shares.
	inner bool
	// unnamed and named are the two parts. The first is nil once it has been read.
	unnamed, named keys.Spans
}

// canSift reports whether the answer is in key order, and each of its rows is made from its own series' points at its own times.
func canSift(r *route.Request) bool {
	return len(r.Meters) == 0 && (r.Digest == nil || r.Digest.Kind == digest.Latest || r.Digest.Kind == digest.Summaries)
}

func (c *Client) sift(ctx context.Context, check *recheck) *relay {
	request := check.request
	request.Without, request.Skipped, request.Doubted = keys.Spans(slices.Concat(request.Without, check.skipped())).Disjoint(), nil, nil
	s := c.newSieve(ctx, request, check, &claims{spare: admission.SpareOf(ctx)})
	s.claims.unwanted, s.gaps, s.release = s.named == nil, slices.Concat(check.request.Skipped, check.request.Doubted), s.claims.release
	return &s.relay
}

func (c *Client) newSieve(ctx context.Context, request route.Request, check *recheck, claims *claims) *sieve {
	spans := keys.Spans(request.Spans)
	s := &sieve{relay: relay{client: c, ctx: ctx}, request: request, recheck: check, claims: claims, unnamed: spans.Within(keys.EmptyFeeder), named: spans.Within(namedFeeders)}
	s.source = s
	return s
}

func (s *sieve) fill() (batch []piece, more bool, err error) {
	if s.rows == nil {
		part := s.request
		if part.Spans = s.unnamed; s.unnamed == nil {
			part.Spans = s.named
		}
		part.Without = keys.Spans(part.Without).Near(keys.Spans(part.Spans).Hull())
		s.rows = s.client.read(s.ctx, part)
	}
	batch, more = s.gather()
	if err := s.rows.query.Err(); err != nil {
		return nil, false, err
	}
	goOn := true
	if s.unnamed == nil {
		batch = s.withoutClaimed(batch)
	} else if batch, goOn, err = s.claim(batch); err != nil {
		return nil, false, err
	}
	if batch, err = s.remake(withoutEmpty(batch)); err != nil || more && goOn {
		return batch, true, err
	}
	if s.endRead(); s.unnamed != nil {
		s.unnamed = nil
		return batch, s.named != nil, nil
	}
	if s.inner {
		return batch, false, nil
	}
	return batch, false, s.checkForgotten()
}

// gather returns the next runs, with one piece for each series.
func (s *sieve) gather() (batch []piece, more bool) {
	for size := 0; size < pointsPerBatch && len(batch) < seriesPerBatch; {
		if !s.rows.Next() {
			return batch, false
		}
		run := s.run(s.request.Digest)
		if len(batch) == 0 && s.unnamed == nil && len(s.claims.within(&run, s.extent(&run))) == 0 {
			return []piece{run}, true // it is given before the next is read, and so needs no copy
		}
		if n := len(batch); n == 0 || batch[n-1].series() != run.series() {
			batch = append(batch, piece{Columns: Columns{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}})
		}
		p := &batch[len(batch)-1]
		p.Times, p.Values, p.rows = append(p.Times, run.Times...), append(p.Values, run.Values...), append(p.rows, run.rows...)
		size += len(run.Times) + pointsPerRow*len(run.rows)
	}
	return batch, true
}

func (s *sieve) summarizes() bool {
	return s.request.Digest != nil && s.request.Digest.Kind == digest.Summaries
}

func (s *sieve) window() stretch { return stretch{s.request.From, s.request.To} }

// extent returns the times in which a piece's points lie.
func (s *sieve) extent(p *piece) stretch {
	if !s.summarizes() {
		return stretch{p.Times[0], p.Times[len(p.Times)-1] + 1}
	}
	_, end := s.request.Digest.Buckets.Around(p.rows[len(p.rows)-1].Start)
	return stretch{p.rows[0].Start, end}.within(s.window())
}

// doubt returns a digest's piece in parts, of which the one that meets some times is to be made again.
func (s *sieve) doubt(p piece, times stretch) []piece {
	if !s.summarizes() {
		p.again = s.window()
		return []piece{p}
	}
	start, _ := s.request.Digest.Buckets.Around(times.from)
	before := func(at int64) int {
		return sort.Search(len(p.rows), func(i int) bool { return p.rows[i].Start >= at })
	}
	from, to := before(start), before(times.to)
	var parts []piece
	for i, rows := range [][]digest.Row{p.rows[:from], p.rows[from:to], p.rows[to:]} {
		if part := (piece{Columns: p.Columns, rows: rows}); len(rows) > 0 {
			if i == 1 {
				part.again = s.extent(&part)
			}
			parts = append(parts, part)
		}
	}
	return parts
}

// remake replaces each piece that is in doubt with what its sifted points give.
func (s *sieve) remake(batch []piece) ([]piece, error) {
	request := s.request
	request.Spans, request.Digest, request.Recent = nil, nil, false
	for i := range batch {
		if p := &batch[i]; !p.again.empty() {
			request.Spans = append(request.Spans, p.span(p.again))
		}
	}
	if len(request.Spans) == 0 {
		return batch, nil
	}
	points := s.client.newSieve(s.ctx, request, s.recheck, s.claims)
	points.inner = true
	more := points.next()
	var folder digest.Folder
	if s.summarizes() {
		folder.Buckets = &s.request.Digest.Buckets
	}
	for i := range batch {
		p := &batch[i]
		if p.again.empty() {
			continue
		}
		// A series has at most one such piece in a batch.
		for p.Times, p.Values, p.rows = nil, nil, nil; more && points.current.series() == p.series(); more = points.next() {
			if run, last := &points.current, len(points.current.Times)-1; s.summarizes() {
				p.rows = folder.Points(p.rows, run.Times, run.Values)
			} else {
				p.Times, p.Values = append(p.Times[:0], run.Times[last]), append(p.Values[:0], run.Values[last])
			}
		}
	}
	points.stop(nil)
	s.noteGaps(points.gaps)
	s.spent.add(points.spent)
	return withoutEmpty(batch), points.err
}

func withoutEmpty(batch []piece) []piece {
	return slices.DeleteFunc(batch, func(p piece) bool { return p.size() == 0 })
}
