package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// DeclareExchanges stores exchanges beside their meters' readings, and needs the admin right. Each replaces any at the same time, also on joined feeders.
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
	placed, heirs, err := c.exchangesToStore(ctx, exchanges, withdraw)
	if err != nil {
		return unfinished{route.ErrRefused, "no exchange was changed", err}
	}
	if len(exchanges) > query.MetersPerLook {
		ctx = admission.NextPart(ctx)
	}
	switch err := c.storeExchanges(ctx, placed); {
	case err == nil && !withdraw && len(heirs) > 0:
		return c.replaceNewCopies(ctx, exchanges, placed)
	case err != nil || len(heirs) == 0:
		return err
	}
	// A delete may have read them just before. This removes any copy that it has handed on since, and voids one that is on its way.
	if err := c.tellRanges(ctx, protocol.EraseRequest{Note: "any copies of withdrawn exchanges", Spans: heirs, From: keys.MinTime, To: keys.MaxTime}).Err(); err != nil {
		return unfinished{route.ErrUnknown, "the withdrawal is unfinished, and safe to repeat", err}
	}
	return nil
}

// replaceNewCopies ends a declaration. A delete may have handed on the earlier readings since their holders were sought.
func (c *Client) replaceNewCopies(ctx context.Context, exchanges, stored []declared.Exchange) error {
	written := map[keys.Span]bool{}
	for _, e := range stored {
		written[e.SpanOn(e.Feeder)] = true
	}
	placed, _, err := c.exchangesToStore(ctx, exchanges, false)
	if placed = slices.DeleteFunc(placed, func(e declared.Exchange) bool { return written[e.SpanOn(e.Feeder)] }); len(placed) > 0 {
		err = c.storeExchanges(ctx, placed)
	}
	if err != nil {
		return unfinished{route.ErrUnknown, "the declaration is unfinished, and safe to repeat", err}
	}
	return nil
}

// storeExchanges sends the withdrawals last, since a write is not atomic, and one that is given its feeder must always be somewhere.
func (c *Client) storeExchanges(ctx context.Context, placed []declared.Exchange) error {
	var live, withdrawn batch.Builder
	stays := map[keys.Span]bool{}
	for _, e := range placed {
		if e.Check() == nil {
			e.Points(live.Add)
			stays[e.SpanOn(e.Feeder)] = true
		}
	}
	for _, e := range placed {
		if !stays[e.SpanOn(e.Feeder)] {
			e.Points(withdrawn.Add)
		}
	}
	if live.Len() == 0 {
		return c.remote.Write(ctx, &withdrawn)
	}
	if err := c.remote.Write(ctx, &live); err != nil || withdrawn.Len() == 0 {
		return err
	}
	if err := c.remote.Write(ctx, &withdrawn); err != nil {
		return unfinished{route.ErrUnknown, "the declaration is unfinished, and safe to repeat", err}
	}
	return nil
}

// exchangesToStore checks them, and returns each for its own feeders and for the joined ones that have a copy.
// A withdrawal goes only where one is stored. heirs are their keys on the other joined feeders.
func (c *Client) exchangesToStore(ctx context.Context, exchanges []declared.Exchange, withdraw bool) (all []declared.Exchange, heirs keys.Spans, err error) {
	if len(exchanges) > query.MaxExchanges {
		return nil, nil, route.Invalid(fmt.Errorf("the limit is %d exchanges at a time", query.MaxExchanges))
	}
	for i, e := range exchanges {
		if err := e.Check(); err != nil {
			return nil, nil, route.Invalid(fmt.Errorf("exchange %d: %w", i+1, err))
		}
	}
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	if err != nil {
		return nil, nil, err
	}
	var unplaced []declared.Exchange
	for some := range slices.Chunk(exchanges, query.MetersPerLook) {
		if len(some) < len(exchanges) {
			ctx = admission.NextPart(ctx)
		}
		placed, err := c.placeExchanges(ctx, some, facts)
		if err != nil {
			return nil, nil, err
		}
		holders, vacant, err := c.holdersOf(ctx, placed, facts.IDs, withdraw)
		if err != nil {
			return nil, nil, err
		}
		heirs = append(heirs, vacant...)
		for i, e := range placed {
			switch {
			case !withdraw && !slices.Contains(holders[i], e.Feeder):
				all = append(all, e)
			case withdraw && len(holders[i]) == 0:
				return nil, nil, route.Invalid(fmt.Errorf("meter %q has no exchange of %q at %s", e.Meter, e.Channel, keys.TimeText(e.Time.UnixNano())))
			case withdraw:
				e = e.Withdrawn()
			}
			named := e.Feeder != "" && facts.IDs != declared.IDsUnique
			for _, e.Feeder = range holders[i] {
				if named && e.Feeder == "" { // there it could be any namesake's
					unplaced = append(unplaced, e.Withdrawn())
				} else {
					all = append(all, e)
				}
			}
		}
	}
	return append(unplaced, all...), heirs, nil
}

// holdersOf returns, for each exchange, those of its own and joined feeders that store one of its channel and time. vacant are its keys on the others.
func (c *Client) holdersOf(ctx context.Context, placed []declared.Exchange, ids declared.IDs, withdraw bool) (holders [][]string, vacant keys.Spans, err error) {
	var entries map[string][]string
	if ids != declared.IDsPerFeeder {
		if entries, err = c.remote.LookUp(ctx).FeedersOfExchanges(placed, ids); err != nil {
			return nil, nil, err
		}
	}
	var sought []keys.Series
	from, to := int64(keys.MaxTime), int64(keys.MinTime)
	for _, e := range placed {
		on := append(slices.DeleteFunc(slices.Clone(entries[e.Meter]), func(other string) bool { return !turns.Joined(ids, e.Feeder, other) }), e.Feeder)
		for _, feeder := range on {
			sought = append(sought, keys.Series{Feeder: feeder, Meter: e.Meter})
		}
		holders, from, to = append(holders, on), min(from, e.Time.UnixNano()), max(to, e.Time.UnixNano()+2)
	}
	stored, err := query.ExchangesOfMeters(ctx, c.remote, sought, from, to)
	byKey := map[keys.Key]digest.Exchange{}
	for _, e := range stored {
		byKey[keys.Key{Series: e.Series, Time: e.Time}] = e
	}
	for i, e := range placed {
		holders[i] = slices.DeleteFunc(holders[i], func(feeder string) bool {
			other, has := byKey[keys.Key{Series: keys.Series{Feeder: feeder, Meter: e.Meter, Channel: e.Channel}.Key(), Time: e.Time.UnixNano()}]
			if !has && (withdraw || feeder != e.Feeder) {
				vacant = append(vacant, e.SpanOn(feeder))
			}
			mayBeANamesakes := ids == declared.IDsUndeclared && feeder == "" && e.Feeder != "" && len(entries[e.Meter]) > 2
			return !has || mayBeANamesakes && !withdraw && (other.Final != e.Final || other.Initial != e.Initial)
		})
	}
	return holders, vacant, err
}

// placeExchanges gives a feeder to those that have none.
func (c *Client) placeExchanges(ctx context.Context, exchanges []declared.Exchange, facts declared.Facts) (placed []declared.Exchange, err error) {
	var unplaced []string
	for _, e := range exchanges {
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
	for _, e := range exchanges {
		on := []string{e.Feeder}
		// With ids per feeder, the meter on the empty one is a meter of its own.
		if e.Feeder == "" && (facts.IDs != declared.IDsPerFeeder || !slices.Contains(feeders[e.Meter], "")) {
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
	return asDeclared(stored), nil
}

// EachExchange is Exchanges, one at a time.
func (c *Client) EachExchange(ctx context.Context, of plan.Select, take func(declared.Exchange) error) error {
	return query.EachExchange(ctx, c.remote, query.Request(&of), func(some []digest.Exchange) error {
		for _, each := range asDeclared(some) {
			if err := take(each); err != nil {
				return err
			}
		}
		return nil
	})
}

// asDeclared leaves out those that are withdrawn.
func asDeclared(stored []digest.Exchange) []declared.Exchange {
	list := []declared.Exchange{}
	for _, e := range stored {
		name, _ := keys.ParseSeries(e.Series) // it was made by Series.Key
		if each := (declared.Exchange{Feeder: name.Feeder, Meter: name.Meter, Channel: name.Channel, Time: time.Unix(0, e.Time).UTC(), Final: e.Final, Initial: e.Initial}); each.Check() == nil {
			list = append(list, each)
		}
	}
	return list
}
