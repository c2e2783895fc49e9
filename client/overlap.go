package client

import (
	"context"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Looking points up one by one takes long. So keepers' summaries first show when a meter was on the empty feeder and on another at once.

const (
	// fewPerSeries points are looked up in about the time that summaries would take.
	fewPerSeries = 32
	// Each round cuts what is left of the window into bucketsPerRound, but the first, whose window may be open.
	bucketsPerRound, firstBucket = 16, 365 * 24 * time.Hour
)

// stretch is the times from <= t < to. It may be empty.
type stretch struct{ from, to int64 }

func (a stretch) empty() bool { return a.from >= a.to }

func (a stretch) has(t int64) bool { return a.from <= t && t < a.to }

func (a stretch) within(b stretch) stretch { return stretch{max(a.from, b.from), min(a.to, b.to)} }

func (a stretch) hull(b stretch) stretch {
	if a.empty() {
		return b
	} else if b.empty() {
		return a
	}
	return stretch{min(a.from, b.from), max(a.to, b.to)}
}

// overlap returns a part of the window outside which no point in unnamed has its reading in named.
func (s *replacedSearch) overlap(ctx context.Context, unnamed, named []keys.Span, window stretch) (stretch, error) {
	times, all := window, int64(-1)
	for every := firstBucket; ; {
		own, points, err := s.extents(ctx, unnamed, times, every)
		if all = max(all, points); err != nil || points <= int64(max(pointsPerLook, fewPerSeries*len(own))) {
			return times, err
		}
		var filled, both stretch
		for _, extent := range own {
			filled = filled.hull(extent)
		}
		others, _, err := s.extents(ctx, named, filled, every)
		for series, extent := range own {
			both = both.hull(extent.within(others[series]))
		}
		if err != nil || both.empty() {
			return both, err
		}
		next := (time.Duration(uint64(both.to-both.from) / bucketsPerRound)).Truncate(time.Second)
		if next == 0 || next > every/2 {
			// Where little is spared, the whole window lets one run span many series.
			if 2*points > all {
				return window, nil
			}
			return both, nil
		}
		times, every = both, next
	}
}

// extents returns, for each meter's channel on any feeder, the hull of its buckets that have points.
func (s *replacedSearch) extents(ctx context.Context, spans []keys.Span, times stretch, every time.Duration) (extents map[keys.Series]stretch, points int64, err error) {
	buckets, err := digest.NewBuckets(every, 0, time.UTC, times.from, times.to)
	if err != nil {
		return nil, 0, err
	}
	request := s.request(spans, times)
	request.Digest, extents = &digest.Spec{Kind: digest.Summaries, Buckets: buckets}, map[keys.Series]stretch{}
	rows := s.client.readWhatIsLeft(ctx, request)
	for rows.Next() {
		run := rows.query.Digested()
		_, end := buckets.Around(run.Rows[len(run.Rows)-1].Start)
		series := keys.Series{Meter: run.Meter, Channel: run.Channel}
		extents[series] = extents[series].hull(stretch{run.Rows[0].Start, end}.within(times))
		for i := range run.Rows {
			points += int64(run.Rows[i].Count)
		}
	}
	return extents, points, s.end(rows)
}

func (s *replacedSearch) request(spans []keys.Span, times stretch) route.Request {
	return route.Request{Spans: spans, Channels: s.channels, From: times.from, To: times.to}
}

// fewScans returns spans that cover each feeder's ascending meters.
func fewScans(meters map[string][]keys.Span) (spans []keys.Span) {
	for _, each := range meters {
		if len(each) >= manyScans {
			each = []keys.Span{keys.Spans(each).Hull()}
		}
		spans = append(spans, each...)
	}
	return spans
}
