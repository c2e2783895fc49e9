package client

import (
	"cmp"
	"context"
	"slices"

	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/route"
)

// maxFar bounds the series that a total names as far. Past it, all are.
var maxFar = 100_000

// farSearch finds the series whose load in a window depends on readings beyond its margins, such as those that report once a day.
type farSearch struct {
	lookUp
	total *route.Request
	// unsure says that there are too many to name, or that their feeders could not be looked up.
	unsure bool
	spent  Explanation
}

// findFar sets the Far of a total of loads.
func (c *Client) findFar(ctx context.Context, total *route.Request) (spent Explanation, err error) {
	s := farSearch{lookUp: lookUp{client: c}, total: total}
	var near, first, horizon stretch
	near.from, near.to = total.Digest.Margins()
	first.from, first.to = total.Digest.LookOut()
	if horizon.from, horizon.to = total.Digest.Horizon(); near == horizon || total.From >= total.To {
		return spent, nil
	}
	found, err := s.misfits(ctx, total.Meters, total.Spans, first)
	if err == nil && !s.unsure && len(found) > 0 {
		// Most have only begun or ended near the window.
		suspects := route.Far{Series: inKeyOrder(found)}
		found, err = s.misfits(ctx, nil, s.asked(suspects.Spans(len(total.Meters) == 0)), horizon)
	}
	if merges := len(total.Meters) > 0 || total.ManyFeeders && total.Digest.Group == digest.AllTogether; err == nil && !s.unsure && merges {
		found, err = s.withOtherFeeders(ctx, found, horizon)
	}
	if total.Far.All = s.unsure; !s.unsure {
		total.Far.Series = inKeyOrder(found)
	}
	return s.spent, err
}

// misfits returns the series that may not fit the margins, by their readings in some times.
func (s *farSearch) misfits(ctx context.Context, meters []string, spans []keys.Span, times stretch) (found []keys.Series, err error) {
	spec := &digest.Spec{Kind: digest.Fringes, Window: s.total.Digest.Window}
	var series keys.Series
	var edges digest.Edges
	endSeries := func() {
		if !edges.FitMargins(spec, times.from, times.to) {
			found = append(found, series)
		}
	}
	err = s.read(ctx, meters, spans, times, spec, func(part *route.Digested) int {
		if part.Series != series {
			endSeries()
			series, edges = part.Series, edges[:0]
		}
		edges = edges.Join(part.Edges, spec.Window)
		return len(found)
	})
	endSeries()
	return found, err
}

// withOtherFeeders adds the same channels of the same ids on the total's other feeders, where they have readings.
func (s *farSearch) withOtherFeeders(ctx context.Context, found []keys.Series, times stretch) ([]keys.Series, error) {
	known, ids := map[keys.Series]bool{}, map[Reading]bool{}
	var readings []Reading
	for _, series := range found {
		id := Reading{Meter: series.Meter, Channel: series.Channel, Time: keys.MaxTime}
		if known[series] = true; !ids[id] {
			ids[id], readings = true, append(readings, id)
		}
	}
	slices.SortFunc(readings, func(a, b Reading) int { return keys.CompareIDs(a.Meter, b.Meter) })
	var others []keys.Series
	for some := range slices.Chunk(readings, metersPerLook) {
		feeders, err := s.feedersOfMeters(ctx, some)
		if err != nil && !s.total.Partial {
			return nil, err
		}
		for _, id := range some {
			for _, feeder := range feeders[id.Meter] {
				if other := (keys.Series{Feeder: feeder, Meter: id.Meter, Channel: id.Channel}); !known[other] {
					others = append(others, other)
				}
			}
		}
		if s.unsure = err != nil || len(found)+len(others) > maxFar; s.unsure {
			return nil, nil
		}
	}
	far := route.Far{Series: inKeyOrder(others)}
	err := s.read(ctx, nil, s.asked(far.Spans(false)), times, &digest.Spec{Kind: digest.Channels}, func(name *route.Digested) int {
		found = append(found, name.Series)
		return len(found)
	})
	return found, err
}

// asked returns the keys of ascending spans that the total takes in.
func (s *farSearch) asked(spans keys.Spans) (parts keys.Spans) {
	if len(s.total.Spans) == 0 {
		return spans
	}
	for _, own := range keys.Spans(s.total.Spans).Disjoint() {
		parts = append(parts, spans.Near(own).Within(own)...)
	}
	return parts
}

// read gives each part of a digest to take, which returns how many series have been found.
func (s *farSearch) read(ctx context.Context, meters []string, spans []keys.Span, times stretch, spec *digest.Spec, take func(*route.Digested) int) error {
	if len(meters)+len(spans) == 0 {
		return nil
	}
	rows := s.client.read(ctx, route.Request{Meters: meters, Spans: spans, Channels: s.total.Channels, From: times.from, To: times.to, Partial: s.total.Partial, Digest: spec})
	for !s.unsure && rows.Next() {
		s.unsure = take(rows.digested()) > maxFar
	}
	rows.Close()
	s.spent.add(rows.Explain())
	s.spent.Elapsed += rows.Explain().Elapsed
	s.total.Far.Gaps = append(s.total.Far.Gaps, rows.query.Gaps()...)
	return rows.query.Err()
}

func inKeyOrder(series []keys.Series) []keys.Series {
	slices.SortFunc(series, func(a, b keys.Series) int {
		return cmp.Or(keys.CompareIDs(a.Feeder, b.Feeder), keys.CompareIDs(a.Meter, b.Meter), cmp.Compare(a.Channel, b.Channel))
	})
	return slices.Compact(series)
}
