package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/base/admission"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// DeclareExchanges stores exchanges under their meters, and needs the admin right. Each replaces any at the same time that holds on its feeder.
// One with no Feeder is for the only feeder that its meter has readings on, or for any of them if ids are unique.
//
// If any is invalid, none is stored. Otherwise it fails as WriteBatch does, and is as safe to repeat.
// It fails with ErrUnavailable while a restore that overwrites exchanges is unfinished.
func (c *Client) DeclareExchanges(ctx context.Context, exchanges []declared.Exchange) error {
	return c.writeExchanges(ctx, exchanges, false)
}

// WithdrawExchanges is DeclareExchanges, but ends those at the same times. Their readings may be left out. One that was never declared is invalid.
func (c *Client) WithdrawExchanges(ctx context.Context, exchanges []declared.Exchange) error {
	return c.writeExchanges(ctx, exchanges, true)
}

func (c *Client) writeExchanges(ctx context.Context, exchanges []declared.Exchange, withdraw bool) error {
	changes, facts, err := c.planExchanges(ctx, exchanges, withdraw)
	if err != nil {
		return unfinished{route.ErrRefused, "no exchange was changed", err}
	}
	for i, some := range changes {
		if len(changes) > 1 {
			ctx = admission.NextPart(ctx)
		}
		store := c.movedExchanges(ctx)
		store.Declared = facts.Channels
		if touched, err := store.Write(some); err != nil && (touched || i > 0) && !errors.Is(err, route.ErrUnknown) {
			return unfinished{route.ErrUnknown, "the declaration is unfinished, and safe to repeat", write.CauseAlone(err)}
		} else if err != nil {
			return err
		}
	}
	if err := c.requireNoOverwrite(ctx); err != nil {
		return unfinished{route.ErrUnknown, "the declaration is unfinished, and safe to repeat", write.CauseAlone(err)}
	}
	return nil
}

// requireNoOverwrite comes before and after a change. Any other restore replaces no exchange.
func (c *Client) requireNoOverwrite(ctx context.Context) error {
	return c.requireNoSign(ctx, restoring.OverwriteSign, "overwrite exchanges")
}

// movedExchanges is for after MoveExchanges.
func (c *Client) movedExchanges(ctx context.Context) *exchange.Store {
	return &exchange.Store{Cluster: c.remote.Operations(ctx), Moved: true}
}

// planExchanges checks them, and returns what to write, in parts.
func (c *Client) planExchanges(ctx context.Context, exchanges []declared.Exchange, withdraw bool) (changes [][]exchange.Record, facts declared.Facts, err error) {
	if len(exchanges) > query.MaxExchanges {
		return nil, facts, route.Invalid(fmt.Errorf("the limit is %d exchanges at a time", query.MaxExchanges))
	}
	for i, e := range exchanges {
		if err := e.Check(); err != nil {
			return nil, facts, route.Invalid(fmt.Errorf("exchange %d: %w", i+1, err))
		}
	}
	if err := c.MoveExchanges(ctx); err != nil {
		return nil, facts, err
	}
	if err := c.requireNoOverwrite(ctx); err != nil {
		return nil, facts, err
	}
	if facts, err = c.remote.DeclarationsBy(ctx, setting.Get); err != nil {
		return nil, facts, err
	}
	records := make([]exchange.Record, len(exchanges))
	for i, e := range exchanges {
		if records[i] = exchange.RecordOf(e, facts.IDs); withdraw {
			records[i] = records[i].Withdrawn()
		}
	}
	if err := c.requireKept(ctx, records); err != nil {
		return nil, facts, err
	}
	slices.SortStableFunc(records, func(a, b exchange.Record) int { return keys.CompareIDs(a.Meter, b.Meter) })
	for _, some := range exchange.Chunks(records, query.MetersPerLook) {
		if len(some) < len(records) {
			ctx = admission.NextPart(ctx)
		}
		if err := c.placeExchanges(ctx, some, facts); err != nil {
			return nil, facts, err
		}
		store := c.movedExchanges(ctx)
		store.Declared = facts.Channels
		planned, err := store.Plan(some, facts.IDs)
		if err != nil {
			return nil, facts, err
		}
		changes = append(changes, planned)
	}
	return changes, facts, nil
}

// requireKept refuses an exchange that is past the retention, as a range refuses such a reading.
func (c *Client) requireKept(ctx context.Context, records []exchange.Record) error {
	retention, err := c.RetentionInForce(ctx)
	if err != nil || retention.Period == 0 {
		return err
	}
	now, _, err := c.remote.Present(ctx)
	expired := write.ExpiredError{Horizon: now - int64(retention.Period)}
	for _, r := range records {
		if r.Time < expired.Horizon {
			expired.Points = append(expired.Points, keys.Key{Series: r.On(r.Feeder).Series, Time: r.Time})
		}
	}
	if err != nil || len(expired.Points) == 0 {
		return err
	}
	return remote.NewExpiredError(&expired, len(expired.Points))
}

// placeExchanges gives a feeder to those that have none. Their meters ascend.
func (c *Client) placeExchanges(ctx context.Context, records []exchange.Record, facts declared.Facts) error {
	var unplaced []string
	for _, r := range records {
		if r.Feeder == "" {
			unplaced = append(unplaced, r.Meter)
		}
	}
	feeders, err := c.feedersWithReadings(ctx, slices.Compact(unplaced))
	if err != nil {
		return err
	}
	choices := map[int][]string{}
	for i, r := range records {
		on := feeders[r.Meter]
		// With ids per feeder, the meter on the empty one is a meter of its own.
		if r.Feeder != "" || facts.IDs == declared.IDsPerFeeder && slices.Contains(on, "") {
			continue
		}
		switch named := slices.DeleteFunc(slices.Clone(on), func(feeder string) bool { return feeder == "" }); {
		case len(on) == 0:
			return route.Invalid(fmt.Errorf("meter %q has no readings, so name its feeder", r.Meter))
		case len(named) > 1 && (facts.IDs != declared.IDsUnique || facts.Unsure):
			return route.Invalid(fmt.Errorf("meter %q has readings on the feeders %s, so name one, or declare that ids are unique", r.Meter, listFeeders(named)))
		case len(named) > 1:
			choices[i] = named
		case len(named) == 1:
			records[i].Feeder = named[0]
		}
	}
	return c.chooseFeeders(ctx, records, choices)
}

// chooseFeeders takes, for some of the records, the feeder that its meter was last on before it, or else the first.
func (c *Client) chooseFeeders(ctx context.Context, records []exchange.Record, choices map[int][]string) error {
	var places []exchange.Place
	for i, feeders := range choices {
		for _, feeder := range feeders {
			places = append(places, exchange.Place{Event: records[i].Event, Feeder: feeder})
		}
	}
	around, err := c.movedExchanges(ctx).Around(places)
	for i, feeders := range choices {
		last := func(feeder string) int64 {
			from, _ := around[exchange.Place{Event: records[i].Event, Feeder: feeder}].Step()
			return from
		}
		records[i].Feeder = slices.MaxFunc(feeders, func(a, b string) int { return cmp.Compare(last(a), last(b)) })
	}
	return err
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

// Exchanges returns those that were declared for a checked selection's series and times, in the order of a listing of channels.
func (c *Client) Exchanges(ctx context.Context, of plan.Select) ([]declared.Exchange, error) {
	list := []declared.Exchange{}
	err := c.EachExchange(ctx, of, func(e declared.Exchange) error {
		if list = append(list, e); len(list) > query.MaxExchanges {
			return query.ErrManyExchanges
		}
		return nil
	})
	if _, partial := errors.AsType[*query.PartialError](err); err != nil && !partial {
		return nil, err
	}
	if len(of.Meters) == 0 {
		slices.SortStableFunc(list, func(a, b declared.Exchange) int { return keys.CompareIDs(a.Feeder, b.Feeder) })
	}
	return list, err
}

// EachExchange is Exchanges, one at a time and by meter.
func (c *Client) EachExchange(ctx context.Context, of plan.Select, take func(declared.Exchange) error) error {
	store, err := c.exchanges(ctx)
	if err != nil {
		return err
	}
	return query.EachExchange(ctx, c.remote, query.Request(&of), store.Moved, take)
}

// exchanges is for any version. Its store looks in both places unless it learns that they have moved, so a dead first range must not use up the caller's time.
func (c *Client) exchanges(ctx context.Context) (store *exchange.Store, err error) {
	store = c.movedExchanges(ctx)
	waiting, cancel := context.WithTimeout(ctx, c.remote.TimeForFacts(ctx))
	defer cancel()
	store.Moved, err = c.remote.ExchangesMoved(waiting)
	if errors.Is(err, route.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) {
		err = ctx.Err()
	}
	return store, err
}
