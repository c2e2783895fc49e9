package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// partedExchanges returns those that the restored readings would lose: the backup has them on a feeder that is left out, or that the cluster's ids do not join.
func (r *restore) partedExchanges(ctx context.Context) ([]declared.Exchange, error) {
	saved, err := r.savedDeclarations()
	p := settle.Parting{Before: saved.IDs, After: r.ids}
	_, p.Gone = r.scope().Disjoint().Divide(keys.Spans{keys.Space(keys.SpacePoints)})
	if err != nil || p.Before == declared.IDsPerFeeder || len(p.Gone) == 0 && !p.After.JoinsLess(p.Before) {
		return nil, err
	}
	read := func(wanted func(span keys.Span, from, to int64) bool, visit func(keys.Series, []int64, []float64)) {
		err = errors.Join(err, r.archive.EachBlock(ctx, r.manifest, wanted, func(name keys.Series, times []int64, values []float64) error {
			visit(name, times, values)
			return nil
		}))
	}
	in := func(spans keys.Spans) func(keys.Span, int64, int64) bool {
		return func(span keys.Span, _, _ int64) bool { return len(spans.Near(span)) > 0 }
	}
	lenders, lent := r.lenders(&p), false
	read(in(lenders), func(name keys.Series, _ []int64, _ []float64) {
		lent = lent || keys.IsExchangeChannel(name.Channel) && len(lenders.Near(name.Span())) > 0
	})
	addReadings := func(name keys.Series, times []int64, _ []float64) { p.AddReadings(name, times) }
	if both := in(slices.Concat(lenders, r.scope()).Disjoint()); lent {
		read(both, p.AddExchanges)
		read(both, addReadings)
	}
	if due := p.Due(); p.Before == declared.IDsUndeclared && len(due) > 0 { // each could be a namesake's
		read(func(_ keys.Span, from, to int64) bool {
			return slices.ContainsFunc(due, func(e declared.Exchange) bool { return from <= e.Time.UnixNano() && e.Time.UnixNano() < to })
		}, addReadings)
	}
	switch {
	case !errors.Is(err, backup.ErrDamaged):
		return p.Due(), err
	case r.options.Partial:
		return p.Due(), nil
	}
	return nil, fmt.Errorf("%w; that file may have exchanges of the restored meters, so ask for a partial restore, and then declare them again", err)
}

// lenders returns the ascending keys in which the backup may have such exchanges.
func (r *restore) lenders(p *settle.Parting) keys.Spans {
	lenders := keys.Spans{keys.EmptyFeeder}
	named, recorded := r.manifest.Lenders.Get()
	extents, _ := r.manifest.Extents()
	unnamed := slices.ContainsFunc(extents, func(e backup.Extent) bool { return keys.Span(e.Points).Overlaps(keys.EmptyFeeder) })
	if unnamed && r.restores("") || p.Before == declared.IDsUnique && !recorded {
		lenders = append(lenders, keys.NamedFeeders)
	}
	for feeder, others := range named {
		for _, other := range others {
			if r.restores(feeder) {
				lenders = append(lenders, keys.Feeders(other, other))
			}
		}
	}
	if lenders = lenders.Disjoint(); !p.After.JoinsLess(p.Before) {
		lenders, _ = p.Gone.Divide(lenders)
	}
	return lenders
}

// requireSameExchanges refuses to hand on an exchange that the cluster has with no feeder and other readings, which it would replace.
func (r *restore) requireSameExchanges(ctx context.Context) error {
	if r.ids == declared.IDsPerFeeder {
		return nil
	}
	for some := range slices.Chunk(r.handedOn, hiddenAtOnce) {
		if err := r.client.requireNoOtherUnnamed(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) requireNoOtherUnnamed(ctx context.Context, exchanges []declared.Exchange) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	var meters []keys.Series
	from, to := int64(keys.MaxTime), int64(keys.MinTime)
	for _, e := range exchanges {
		meters, from, to = append(meters, keys.Series{Meter: e.Meter}), min(from, e.Time.UnixNano()), max(to, e.Time.UnixNano()+2)
	}
	stored, err := query.ExchangesOfMeters(ctx, c.remote, meters, from, to)
	byKeys := map[keys.Span]declared.Exchange{}
	for _, e := range asDeclared(stored) {
		byKeys[e.SpanOn(e.Feeder)] = e
	}
	for _, e := range exchanges {
		if other, has := byKeys[e.SpanOn("")]; has && (other.Final != e.Final || other.Initial != e.Initial) {
			return alreadyDeclared("", e.Meter)
		}
	}
	return err
}

func alreadyDeclared(feeder, meter string) error {
	return route.Invalid(fmt.Errorf("an exchange of meter %q is already declared on feeder %q; withdraw it, and declare it again after the restore, or ask to overwrite", meter, feeder))
}

func (r *restore) writeExchanges(ctx context.Context) error {
	return r.client.BackupPoints("").Write(ctx, &r.task, func(points *batch.Builder) {
		for _, e := range r.handedOn {
			e.Points(points.Add)
		}
	})
}
