package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// DeclareExchanges stores exchanges beside their meters' readings, and needs the admin right. Each replaces any at the same time.
// One with no Feeder goes to the only feeder that its meter has readings on, or to all of them if ids are unique.
//
// If any is invalid, none is stored. Otherwise it fails as WriteBatch does, and is as safe to repeat.
func (c *Client) DeclareExchanges(ctx context.Context, exchanges []declared.Exchange) error {
	return c.writeExchanges(ctx, exchanges, false)
}

// WithdrawExchanges is DeclareExchanges, but ends those at the same times. Their readings may be left out. One that was never declared is invalid.
func (c *Client) WithdrawExchanges(ctx context.Context, exchanges []declared.Exchange) error {
	return c.writeExchanges(ctx, exchanges, true)
}

func (c *Client) writeExchanges(ctx context.Context, exchanges []declared.Exchange, withdraw bool) error {
	placed, err := c.placeExchanges(ctx, exchanges)
	if err == nil && withdraw && len(placed) > 0 {
		placed, err = c.withdrawals(ctx, placed)
	}
	if err != nil {
		return unfinished{route.ErrRefused, "no exchange was changed", err}
	}
	var points batch.Builder
	for _, e := range placed {
		e.Points(points.Add)
	}
	return c.remote.Write(ctx, &points)
}

// withdrawals returns what to store in place of some exchanges, on those of their feeders that have them.
func (c *Client) withdrawals(ctx context.Context, placed []declared.Exchange) (ended []declared.Exchange, err error) {
	type place struct {
		series string
		time   int64
	}
	placeOf := func(feeder string, e declared.Exchange) place {
		return place{keys.Series{Feeder: feeder, Meter: e.Meter, Channel: e.Channel}.Key(), e.Time.UnixNano()}
	}
	request, hulls := route.Request{From: keys.MaxTime, To: keys.MinTime}, map[string]keys.Span{}
	for _, e := range placed {
		hulls[e.Feeder] = hulls[e.Feeder].Hull(keys.Meter(e.Feeder, e.Meter))
		request.From, request.To = min(request.From, e.Time.UnixNano()), max(request.To, e.Time.UnixNano()+1)
	}
	request.Spans = slices.Collect(maps.Values(hulls))
	stored, err := query.Exchanges(ctx, c.remote, request)
	if err != nil {
		return nil, err
	}
	isStored, isAnywhere := map[place]bool{}, map[place]bool{}
	for _, e := range stored {
		isStored[place{e.Series, e.Time}] = true
	}
	for _, e := range placed {
		if isStored[placeOf(e.Feeder, e)] {
			ended, isAnywhere[placeOf("", e)] = append(ended, e.Withdrawn()), true
		}
	}
	for _, e := range placed {
		if !isAnywhere[placeOf("", e)] {
			return nil, route.Invalid(fmt.Errorf("meter %q has no exchange of %q at %s", e.Meter, e.Channel, keys.TimeText(e.Time.UnixNano())))
		}
	}
	return ended, nil
}

// placeExchanges checks them, and gives a feeder to those that have none.
func (c *Client) placeExchanges(ctx context.Context, exchanges []declared.Exchange) (placed []declared.Exchange, err error) {
	if len(exchanges) > query.MaxExchanges {
		return nil, route.Invalid(fmt.Errorf("the limit is %d exchanges at a time", query.MaxExchanges))
	}
	var unplaced []string
	for i, e := range exchanges {
		if err := e.Check(); err != nil {
			return nil, route.Invalid(fmt.Errorf("exchange %d: %w", i+1, err))
		}
		if e.Feeder == "" {
			unplaced = append(unplaced, e.Meter)
		}
	}
	if len(unplaced) == 0 {
		return exchanges, nil
	}
	feeders, err := c.feedersWithReadings(ctx, slices.Compact(slices.SortedFunc(slices.Values(unplaced), keys.CompareIDs)))
	if err != nil {
		return nil, err
	}
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	if err != nil {
		return nil, err
	}
	for _, e := range exchanges {
		on := []string{e.Feeder}
		if e.Feeder == "" {
			on = feeders[e.Meter]
		}
		switch named := slices.DeleteFunc(slices.Clone(on), func(feeder string) bool { return feeder == "" }); {
		case len(on) == 0:
			return nil, route.Invalid(fmt.Errorf("meter %q has no readings, so name its feeder", e.Meter))
		case len(named) > 1 && (facts.IDs != declared.IDsUnique || facts.Unsure):
			return nil, route.Invalid(fmt.Errorf("meter %q has readings on the feeders %s, so name one, or declare that ids are unique", e.Meter, listFeeders(named)))
		}
		for _, e.Feeder = range on {
			placed = append(placed, e)
		}
	}
	return placed, nil
}

// feedersWithReadings takes ascending meters. The directory outlasts deletes, so a meter that it has on several feeders is listed, which is far slower.
func (c *Client) feedersWithReadings(ctx context.Context, meters []string) (map[string][]string, error) {
	feeders, moved := map[string][]string{}, []string{}
	for some := range slices.Chunk(meters, query.MetersPerLook) {
		entries, err := c.remote.LookUp(ctx).FeedersOfMeters(some)
		if err != nil {
			return nil, err
		}
		for meter, on := range entries {
			if len(on) > 1 {
				moved = append(moved, meter)
			} else {
				feeders[meter] = on
			}
		}
	}
	if len(moved) == 0 {
		return feeders, nil
	}
	names := c.listMeters(ctx, plan.Select{Meters: moved})
	for names.Next() {
		feeders[names.Rows().Meter] = append(feeders[names.Rows().Meter], names.Rows().Feeder)
	}
	return feeders, names.Err()
}

// Exchanges returns those that are declared for a checked selection's series and times, in the order of a listing of channels.
func (c *Client) Exchanges(ctx context.Context, of plan.Select) ([]declared.Exchange, error) {
	stored, err := query.Exchanges(ctx, c.remote, query.Request(&of))
	if err != nil {
		return nil, err
	}
	list := []declared.Exchange{}
	for _, e := range stored {
		name, _ := keys.ParseSeries(e.Series) // it was made by Series.Key
		if each := (declared.Exchange{Feeder: name.Feeder, Meter: name.Meter, Channel: name.Channel, Time: time.Unix(0, e.Time).UTC(), Final: e.Final, Initial: e.Initial}); each.Check() == nil {
			list = append(list, each)
		}
	}
	return list, nil
}
