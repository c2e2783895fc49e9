package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

const retentionSetting = "retention"

// lateExpiry is how far a new retention may fall short of the time by which its points were counted.
const lateExpiry = time.Minute

// lostRetention is the setting's value when nothing can say what it was.
const lostRetention = "lost"

// Retention is the age beyond which points are removed.
type Retention struct {
	// Period is zero if points are kept for good, which is the default.
	Period time.Duration
	// Version rises with each change.
	Version int64
	// Lost means that the setting may have gone in an accepted loss. No point is removed until it is set again.
	Lost bool
}

// Retention returns the cluster's setting. With the admin right, no change that had failed by then takes effect afterwards.
func (c *Client) Retention(ctx context.Context) (Retention, error) { return c.retention(ctx, settled) }

// RetentionInForce is for nodes, and no part of the public interface. It leaves alone a change that is under way.
func (c *Client) RetentionInForce(ctx context.Context) (Retention, error) {
	return c.retention(ctx, setting.Get)
}

func (c *Client) retention(ctx context.Context, read remote.SettingReader) (r Retention, err error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	state, err := read(ctx, c.remote.Setting(retentionSetting))
	if err == nil && state.IsSet {
		if r.Version, r.Lost = state.Version, state.Value == lostRetention; !r.Lost {
			r.Period, err = time.ParseDuration(state.Value)
		}
	}
	return r, err
}

// Expiring counts the points that are older than period now, by this machine's clock.
func (c *Client) Expiring(ctx context.Context, period time.Duration) (points int64, err error) {
	if err := checkRetention(period); err != nil || period == 0 {
		return 0, err
	}
	return query.Count(ctx, c.remote, plan.Select{All: true, From: keys.MinTime, To: plan.Nanoseconds(time.Now().Add(-period), keys.MaxTime)})
}

func checkRetention(period time.Duration) error {
	if period < 0 || period%time.Second != 0 {
		return route.Invalid(fmt.Errorf("the retention must be a positive number of whole seconds, not %s", period))
	}
	return nil
}

// SetRetention removes for good the points that are older than period, now and from now on, and has
// writes of such points refused. Zero turns that off. It needs the admin right. Expiring says first how much will go.
//
// It returns nil once every range has followed. After ErrUnknown it is safe to call it again.
func (c *Client) SetRetention(ctx context.Context, period time.Duration) error {
	if err := checkRetention(period); err != nil {
		return err
	}
	return c.changeRetention(ctx, period, time.Now(), setting.Set)
}

func (c *Client) changeRetention(ctx context.Context, period time.Duration, counted time.Time, change func(context.Context, setting.Log, string) error) error {
	setCtx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	if err := change(setCtx, c.remote.Setting(retentionSetting), period.String()); errors.Is(err, route.ErrUnknown) {
		return unfinished{route.ErrUnknown, "the retention may or may not be set; read it, or set it again", err}
	} else if err != nil {
		return unfinished{route.ErrRefused, "the retention is unchanged", err}
	}
	reached, err := c.spreadRetention(ctx, false)
	if err == nil && !reached.IsZero() && counted.Sub(reached) > lateExpiry {
		reached, err = c.spreadRetention(ctx, true)
	}
	if short := counted.Sub(reached); err == nil && !reached.IsZero() && short > lateExpiry {
		return unfinished{route.ErrUnknown, "the retention is set, but points that are past it remain", remote.Unavailable(fmt.Sprintf(
			"some range's clocks are %s behind the one that counted them; put the clocks right, or start its nodes that are down, and set the same period again", short.Round(time.Second)))}
	}
	return err
}

// spreadRetention has every range follow the setting. It returns the time of day that all have reached, or zero if none tells.
// With seekWitnesses, other nodes' clocks may make up for seats that are slow or down.
func (c *Client) spreadRetention(ctx context.Context, seekWitnesses bool) (reached time.Time, err error) {
	latest, err := c.RetentionInForce(ctx)
	order := protocol.Retention{Version: latest.Version, Period: latest.Period, Until: latest.Version}
	if err == nil {
		order.Witnessed = seekWitnesses && c.remote.ClocksHaveReached(ctx, latest.Version)
		order.Until, err = c.stepEmptyFeeder(ctx, order)
	}
	if errors.Is(err, errRetentionChanged) {
		if newer, failure := c.RetentionInForce(ctx); failure == nil && newer.Version > latest.Version {
			return c.spreadRetention(ctx, seekWitnesses)
		}
	}
	if err == nil {
		told := c.tellRanges(ctx, protocol.EraseRequest{
			Note: "keep " + latest.Period.String(), Spans: []keys.Span{keys.Space(keys.SpacePoints)},
			Retention: &order,
		})
		if horizon := told.EarliestHorizon(); horizon != nil {
			reached = time.Unix(0, *horizon).Add(latest.Period)
		}
		err = told.Err()
	}
	if err != nil {
		return reached, unfinished{route.ErrUnknown, "the retention is set, but some ranges go by the old one until they can be reached", err}
	}
	if !reached.IsZero() {
		// A node does it later if this fails.
		_ = c.expireExchanges(ctx, latest, reached.Add(-latest.Period).UnixNano())
	}
	return reached, nil
}

// ExpireExchanges is for nodes, and no part of the public interface. It removes those whose readings have expired in every range.
func (c *Client) ExpireExchanges(ctx context.Context, r Retention) error {
	if r.Period == 0 {
		return nil
	}
	// A range is up to a step behind, and all would be asked in vain until then.
	due, err := c.hasExchangesBefore(ctx, time.Now().Add(-r.Period-protocol.RetentionLag(r.Period)).UnixNano())
	if due {
		_, err = c.spreadRetention(ctx, false)
	}
	return err
}

func (c *Client) hasExchangesBefore(ctx context.Context, horizon int64) (bool, error) {
	errFound := errors.New("one has been found")
	err := c.movedExchanges(ctx).Each(exchange.Selection{From: keys.MinTime, To: horizon}, func([]exchange.Record) error { return errFound })
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// expireExchanges takes the earliest horizon of all ranges under a retention. Only a range with a later one gives none.
func (c *Client) expireExchanges(ctx context.Context, r Retention, horizon int64) error {
	if found, err := c.hasExchangesBefore(ctx, horizon); !found {
		return err
	}
	return c.movedExchanges(ctx).Expire(horizon, func() error {
		now, err := c.RetentionInForce(ctx)
		if err == nil && now.Version != r.Version {
			return errRetentionChanged
		}
		return err
	})
}

var errRetentionChanged = remote.Unavailable("the empty feeder's range goes by a later retention")

// ExpireEmptyFeeder is for nodes, and no part of the public interface. It asks that feeder's ranges to step to a time at which
// the setting stood, and returns the time that all have reached, or zero if nothing expires. A range that went further
// could remove a reading and leave the copy that it replaced.
func (c *Client) ExpireEmptyFeeder(ctx context.Context, r Retention, until int64) (reached int64, err error) {
	return c.stepEmptyFeeder(ctx, protocol.Retention{Version: r.Version, Period: r.Period, Until: until})
}

func (c *Client) stepEmptyFeeder(ctx context.Context, r protocol.Retention) (reached int64, err error) {
	if r.Period == 0 {
		return 0, nil
	}
	request := protocol.EraseRequest{
		Note: "step first, and keep " + r.Period.String(), Spans: []keys.Span{keys.EmptyFeeder},
		Retention: &r,
	}
	told := c.remote.RunErase(ctx, func(net route.Network) *write.Erase {
		return c.remote.Router().StepInOrder(net, request, c.remote.Timeout)
	})
	if reached, err = told.Reached(), told.Err(); err == nil && reached == 0 {
		err = errRetentionChanged
	}
	return reached, err
}
