package backup

import (
	"context"
	"slices"

	"meterline/internal/caller/exchange"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Exchanges returns, in order, those that a backup has under meters.
func (a *Archive) Exchanges(ctx context.Context, m *Manifest) ([]exchange.Record, error) {
	return a.exchangesIn(ctx, m.partsOf(exchange.Space), everyPiece)
}

// ExchangeTimes bounds those of the exchanges that a backup has under meters. With none, from is not before to.
func (m *Manifest) ExchangeTimes() (from, to int64) {
	from, to = keys.MaxTime, keys.MinTime
	for _, part := range m.partsOf(exchange.Space) {
		for _, e := range part.Holds {
			from, to = min(from, e.From), max(to, e.To)
		}
	}
	return from, to
}

// OldExchanges returns, in order, those that a backup from before version 6 has on some ascending spans of feeders. ids are the backup's.
// With an error, it returns those that it has found.
func (a *Archive) OldExchanges(ctx context.Context, m *Manifest, feeders keys.Spans, ids declared.IDs) ([]exchange.Record, error) {
	if m.beforeTurns {
		return nil, nil
	}
	records, err := a.exchangesIn(ctx, m.Parts, func(span keys.Span, _, _ int64) bool { return len(feeders.Near(span)) > 0 })
	for i := range records {
		records[i].Scope = exchange.ScopeUnder(ids)
	}
	if err != nil || len(records) == 0 || ids == declared.IDsPerFeeder {
		return records, err
	}
	// Their prints must come from the backup, since the readings of their own feeders may not be restored.
	printer := exchange.NewPrinter(records)
	return records, a.EachBlock(ctx, m, printer.Wants, printer.Take)
}

// exchangesIn puts together a record whose points lie in two bands.
func (a *Archive) exchangesIn(ctx context.Context, parts []Part, wanted func(keys.Span, int64, int64) bool) (records []exchange.Record, err error) {
	var points []point
	err = a.EachBlock(ctx, &Manifest{Parts: parts}, wanted, func(name keys.Series, times []int64, values []float64) error {
		if keys.IsExchangeChannel(name.Channel) {
			name.Channel = keys.Exchanged(name.Channel)
			series := keys.ExchangeSeries(name)
			for i, at := range times {
				points = append(points, point{keys.Key{Series: series, Time: at}, values[i]})
			}
		}
		return nil
	})
	slices.SortFunc(points, func(a, b point) int { return a.Compare(b.Key) })
	for _, p := range points {
		name, _ := keys.ParseSeries(p.Series) // it was made by ExchangeSeries
		records = exchange.AppendPoint(records, name, p.Time, p.value)
	}
	return records, err
}

// MayLend returns the ascending feeders on which a backup from before version 6 may have exchanges of the meters of some others.
func (m *Manifest) MayLend(to keys.Spans) (lenders keys.Spans) {
	if named, recorded := m.Lenders.Get(); recorded && !to.Overlaps(keys.EmptyFeeder) {
		lenders = keys.Spans{keys.EmptyFeeder}
		for feeder, others := range named {
			for _, other := range others {
				if to.Overlaps(keys.Feeders(feeder, feeder)) {
					lenders = append(lenders, keys.Feeders(other, other))
				}
			}
		}
		return lenders.Disjoint()
	}
	extents, _ := m.Extents()
	var meters keys.Spans
	for _, e := range extents {
		if to.Overlaps(keys.Span(e.Points)) {
			meters = append(meters, keys.Span(e.Meters))
		}
	}
	meters = meters.Disjoint()
	for _, e := range extents {
		if len(meters.Near(keys.Span(e.Meters))) > 0 {
			lenders = append(lenders, keys.Span(e.Points))
		}
	}
	return lenders.Disjoint()
}
