package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// ErrOvertaken is why a Prepared act fails if what it would change may have changed since.
var ErrOvertaken = write.ErrOvertaken

// Prepared is a delete or a change of a setting that has yet to be done. It is for a gateway, which
// cannot know how long a request was on its way: the request quotes a Fence that its sender was given earlier.
type Prepared struct {
	// Fence is the same for two preparations of one act only if, between them, no point that it
	// would remove was written and the setting that it would replace was not changed.
	Fence string
	// Settled means that the setting has no open claim, so that reading it would not void the Fence. See OfferRetention.
	Settled bool

	do func(context.Context) error
}

// Do is Delete, SetRetention or SetBuckets, but fails with ErrOvertaken where those would begin again.
func (p Prepared) Do(ctx context.Context) error { return p.do(ctx) }

// PrepareDelete changes nothing, and needs the admin right.
func (c *Client) PrepareDelete(ctx context.Context, q plan.Select) (Prepared, error) {
	return c.prepareDelete(ctx, q, false)
}

// OfferDelete is PrepareDelete, for a Fence that is to be handed out. It lets a write go first that would void that at once.
func (c *Client) OfferDelete(ctx context.Context, q plan.Select) (Prepared, error) {
	return c.prepareDelete(ctx, q, true)
}

func (c *Client) prepareDelete(ctx context.Context, q plan.Select, fresh bool) (Prepared, error) {
	request, err := c.deleteRequest(ctx, q)
	if err != nil {
		return Prepared{}, err
	}
	// Those that are moved later would count as declared since, and be spared.
	if _, err := c.spareOldExchanges(ctx, new(request)); err != nil {
		return Prepared{}, NothingDeleted(err)
	}
	exchanges, err := c.exchangesInReach(ctx, &q)
	if err != nil {
		return Prepared{}, NothingDeleted(err)
	}
	loads, err := c.attributesInReach(ctx, &q)
	if err != nil {
		return Prepared{}, NothingDeleted(err)
	}
	erased, err := c.recallExchanges(ctx, &q)
	if err != nil {
		return Prepared{}, err
	}
	act := fmt.Sprint("delete", exchanges)
	if loads.Before != 0 {
		act += fmt.Sprint(loads.Before)
	}
	if fresh {
		format.Put(&request.Fresh, true)
	}
	tickets, err := c.tickets(ctx, request)
	if err != nil {
		return Prepared{}, NothingDeleted(err)
	}
	return Prepared{Fence: fenceOf(act, tickets), do: func(ctx context.Context) error {
		if err := c.uncoverNoCopy(ctx, &request); err != nil {
			return NothingDeleted(err)
		}
		if err := c.useTickets(ctx, request, tickets); err != nil {
			return deleteOutcome(err)
		}
		if err := c.deleteExchanges(ctx, &q, erased, func(r exchange.Record) bool {
			at, known := slices.BinarySearchFunc(exchanges, r, exchange.Record.Compare)
			return known && exchanges[at].Equal(r)
		}); err != nil {
			return err
		}
		return c.deleteAttributes(ctx, &q, loads)
	}}, nil
}

// exchangesInReach returns, in order, the records that a delete may remove. They are part of its fence, as no ticket of its readings covers them.
func (c *Client) exchangesInReach(ctx context.Context, q *plan.Select) (records []exchange.Record, err error) {
	d, err := c.exchangesOfDelete(ctx, q)
	if err == nil {
		err = d.Reach(func(some []exchange.Record) { records = append(records, some...) })
	}
	if err != nil {
		return nil, err
	}
	return records, nil
}

// PrepareRetention changes nothing, and needs the admin right. The points that it would remove are those older than period at a given time.
func (c *Client) PrepareRetention(ctx context.Context, period time.Duration, at time.Time) (Prepared, error) {
	if err := checkRetention(period); err != nil {
		return Prepared{}, err
	}
	readCtx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	state, err := setting.Get(readCtx, c.remote.Setting(retentionSetting))
	var tickets []write.Ticket
	if err == nil && period != 0 {
		tickets, err = c.tickets(ctx, protocol.EraseRequest{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: plan.Nanoseconds(at.Add(-period), keys.MinTime)})
	}
	if err != nil {
		return Prepared{}, unfinished{route.ErrRefused, "the retention is unchanged", err}
	}
	return Prepared{Fence: fenceOf(fmt.Sprint("keep ", period, state.Claimed, state.Version), tickets), Settled: !state.Changing, do: func(ctx context.Context) error {
		return c.changeRetention(ctx, period, at, func(ctx context.Context, log setting.Log, value string) error {
			return replaceOnce(ctx, log, state, value)
		})
	}}, nil
}

// PrepareBuckets changes nothing.
func (c *Client) PrepareBuckets(ctx context.Context, b Buckets) (Prepared, error) {
	if err := b.checkAsList(); err != nil {
		return Prepared{}, err
	}
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	log := c.remote.Setting(bucketsSetting)
	state, err := setting.Get(ctx, log)
	if err != nil {
		return Prepared{}, err
	}
	value, err := c.bucketsAfter(ctx, state, b)
	if err != nil {
		return Prepared{}, err
	}
	return Prepared{Fence: fenceOf(fmt.Sprint("accept ", value, state.Claimed), nil), Settled: !state.Changing, do: func(ctx context.Context) error {
		bounded, cancel := c.remote.Bounded(ctx)
		defer cancel()
		if err := replaceOnce(bounded, log, state, value); err != nil {
			return err
		}
		return c.spreadBuckets(ctx)
	}}, nil
}

// OfferRetention is for nodes, and no part of the public interface. It comes before a Fence is handed out, and leaves a claim on the setting.
// Whoever then settles the setting by reading it shuts that out, and so voids the Fence, though its request has yet to arrive.
func (c *Client) OfferRetention(ctx context.Context) error { return c.offer(ctx, retentionSetting) }

// OfferListOfBuckets is OfferRetention for the buckets.
func (c *Client) OfferListOfBuckets(ctx context.Context) error { return c.offer(ctx, bucketsSetting) }

// OfferIDs is OfferRetention for a declaration of the ids.
func (c *Client) OfferIDs(ctx context.Context) error { return c.offer(ctx, remote.DeclarationsSetting) }

func (c *Client) offer(ctx context.Context, name string) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	if err := setting.Offer(ctx, c.remote.Setting(name)); err != nil {
		return unfinished{route.ErrRefused, "the setting is unchanged", err}
	}
	return nil
}

func replaceOnce(ctx context.Context, log setting.Log, read setting.State, value string) error {
	err := setting.Replace(ctx, log, read, value)
	if errors.Is(err, setting.ErrOvertaken) {
		return ErrOvertaken
	}
	return err
}

func (c *Client) tickets(ctx context.Context, request protocol.EraseRequest) ([]write.Ticket, error) {
	erase := c.remote.RunErase(ctx, func(net route.Network) *write.Erase {
		return c.remote.Router().GetTickets(net, request, c.remote.Timeout)
	})
	return erase.Tickets(), erase.Err()
}

func (c *Client) useTickets(ctx context.Context, request protocol.EraseRequest, tickets []write.Ticket) error {
	return c.remote.RunErase(ctx, func(net route.Network) *write.Erase {
		return c.remote.Router().UseTickets(net, request, tickets, c.remote.Timeout)
	}).Err()
}

func fenceOf(act string, tickets []write.Ticket) string {
	ids := make([]protocol.Ticket, len(tickets))
	for i, t := range tickets {
		ids[i] = t.ID
	}
	slices.Sort(ids)
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, act, ids)))
}
