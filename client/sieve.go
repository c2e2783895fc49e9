package client

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"meterline/internal/admission"
	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/route"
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
	client *Client
	ctx    context.Context
	// request is of the whole answer. Its Without ascend, and take in the skipped keys.
	request route.Request
	claims  *claims
	// inner says that it reads points for another, whose claims it shares.
	inner bool
	// unnamed and named are the two parts, and each is nil once it has been read. rows is the one that is being read.
	unnamed, named keys.Spans
	rows           *Rows
	// ready is what is left of the batch. It follows current.
	ready   []piece
	current piece
	gaps    []route.Gap
	err     error
	// spent is what the parts that have ended took, and given counts the answer's points or rows.
	spent Explanation
	given int64
}

// piece is consecutive points or rows of one series.
type piece struct {
	Columns
	rows []digest.Row
	// again, unless empty, is the times whose points must be read, to stand in for it.
	again stretch
}

func (p *piece) size() int { return len(p.Times) + len(p.rows) }

func (p *piece) series() keys.Series {
	return keys.Series{Feeder: p.Feeder, Meter: p.Meter, Channel: p.Channel}
}

func (p *piece) span(times stretch) keys.Span {
	series := p.series().Key()
	return keys.Span{Start: keys.Key{Series: series, Time: times.from}, End: keys.Key{Series: series, Time: times.to}}
}

// canSift reports whether the answer is in key order, and each of its rows is made from its own series' points at its own times.
func canSift(r *route.Request) bool {
	return len(r.Meters) == 0 && (r.Digest == nil || r.Digest.Kind == digest.Latest || r.Digest.Kind == digest.Summaries)
}

// sift takes a request that has been through the search.
func (c *Client) sift(ctx context.Context, request route.Request) *Rows {
	gaps := slices.Concat(request.Skipped, request.Doubted)
	for _, gap := range request.Skipped {
		request.Without = append(request.Without, gap.Span)
	}
	request.Without, request.Skipped, request.Doubted = keys.Spans(request.Without).Disjoint(), nil, nil
	s := c.newSieve(ctx, request, &claims{spare: admission.SpareOf(ctx)})
	s.claims.unwanted, s.gaps = s.named == nil, gaps
	return &Rows{sieve: s, began: c.now()}
}

func (c *Client) newSieve(ctx context.Context, request route.Request, claims *claims) *sieve {
	spans := keys.Spans(request.Spans)
	return &sieve{client: c, ctx: ctx, request: request, claims: claims, unnamed: spans.Within(keys.EmptyFeeder), named: spans.Within(namedFeeders)}
}

func (s *sieve) next() bool {
	if len(s.ready) > 0 && s.ctx.Err() != nil {
		s.stop(s.ctx.Err())
	}
	for len(s.ready) == 0 {
		if s.unnamed == nil && s.named == nil {
			s.current = piece{}
			return false
		}
		if err := s.fill(); err != nil {
			s.stop(err)
		}
	}
	s.current, s.ready = s.ready[0], s.ready[1:]
	s.given += int64(s.current.size())
	return true
}

// fill reads a batch, which may be empty.
func (s *sieve) fill() error {
	if s.rows == nil {
		part := s.request
		if part.Spans = s.unnamed; s.unnamed == nil {
			part.Spans = s.named
		}
		part.Without = keys.Spans(part.Without).Near(keys.Spans(part.Spans).Hull())
		s.rows = s.client.read(s.ctx, part)
	}
	batch, more := s.gather()
	if err := s.rows.query.Err(); err != nil {
		return err
	}
	var err error
	goOn := true
	if s.unnamed == nil {
		batch = s.withoutClaimed(batch)
	} else if batch, goOn, err = s.claim(batch); err != nil {
		return err
	}
	if s.ready, err = s.remake(withoutEmpty(batch)); err != nil || more && goOn {
		return err
	}
	if s.endPart(); s.unnamed != nil {
		s.unnamed = nil
		return nil
	}
	if s.named = nil; s.inner {
		return nil
	}
	return s.checkForgotten()
}

// gather returns the next runs, with one piece for each series.
func (s *sieve) gather() (batch []piece, more bool) {
	for size := 0; size < pointsPerBatch && len(batch) < seriesPerBatch; {
		if !s.rows.Next() {
			return batch, false
		}
		run := piece{Columns: *s.rows.Columns()}
		if s.summarizes() {
			d := s.rows.digested()
			run = piece{Columns: Columns{Feeder: d.Feeder, Meter: d.Meter, Channel: d.Channel}, rows: d.Rows}
		}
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
	points := s.client.newSieve(s.ctx, request, s.claims)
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

func (s *sieve) noteGaps(gaps []route.Gap) {
	for _, gap := range gaps {
		s.gaps = route.AddGap(s.gaps, gap, true)
	}
}

func (s *sieve) endPart() {
	if s.rows != nil {
		s.rows.Close()
		s.noteGaps(s.rows.query.Gaps())
		s.spent.add(s.rows.Explain())
		s.rows = nil
	}
}

func (s *sieve) stop(cause error) {
	s.endPart()
	s.unnamed, s.named, s.ready, s.current, s.err = nil, nil, nil, piece{}, cmp.Or(s.err, cause)
}
