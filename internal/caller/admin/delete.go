package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// Delete removes the points of a checked selection, for good.
func (c *Client) Delete(ctx context.Context, q plan.Select) error {
	request, err := c.deleteRequest(ctx, q)
	if err != nil {
		return err
	}
	unread, unreadable := c.spareOldExchanges(ctx, &request)
	if unreadable != nil && (len(request.Spans) == 0 || len(unread) == 0) {
		return NothingDeleted(unreadable)
	}
	erased, err := c.recallExchanges(ctx, &q)
	if err != nil {
		return err
	}
	if err := c.uncoverNoCopy(ctx, &request); err != nil {
		return NothingDeleted(err)
	}
	if err = c.tellRanges(ctx, request).Err(); err == nil && unreadable != nil {
		err = &write.EraseError{Left: unread, Touched: true, Cause: unreadable}
	}
	if err != nil {
		return deleteOutcome(err)
	}
	if err := c.deleteExchanges(ctx, &q, erased, nil); err != nil {
		return err
	}
	return c.deleteAttributes(ctx, &q, attributes.AllLoads)
}

// spareOldExchanges takes out of a delete the keys in which it cannot look for those, so that they hold up no others.
func (c *Client) spareOldExchanges(ctx context.Context, request *protocol.EraseRequest) (unread keys.Spans, err error) {
	if len(request.Spans) == 0 {
		return nil, nil
	}
	unread, err = c.moveOldExchanges(ctx, read.Request{Spans: request.Spans, Channels: request.Channels, From: request.From, To: request.To})
	unread, request.Spans = unread.Divide(keys.Spans(request.Spans).Disjoint())
	return unread, err
}

// exchangesOfDelete returns the part of a delete that is under its meters.
func (c *Client) exchangesOfDelete(ctx context.Context, q *plan.Select) (d exchange.Delete, err error) {
	d = exchange.Delete{Selection: exchange.Selection{Meters: q.Meters, Channels: q.Channels, From: q.From, To: q.To}}
	var facts declared.Facts
	// These come first, since the store would wait as long for their range, and then do without it.
	if len(q.Feeders) > 0 {
		if facts, err = c.markedDeclarations(ctx); err != nil {
			return d, err
		}
		d.IDs, d.Feeders = facts.IDs, keys.Spans(query.Request(q).Spans).Disjoint()
	}
	d.Store, err = c.exchanges(ctx)
	d.Declared = facts.Channels
	return d, err
}

// recallExchanges comes before the delete of the readings, and its error rules that out.
// It gives up only if it can read no exchange in time, so that the first range holds up no delete of other ranges' readings.
func (c *Client) recallExchanges(ctx context.Context, q *plan.Select) (erased exchange.Erased, err error) {
	if len(q.Feeders) == 0 {
		return erased, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp, found := time.AfterFunc(c.remote.TimeForFacts(ctx)/4, cancel), false
	defer giveUp.Stop()
	d, err := c.exchangesOfDelete(ctx, q)
	if err == nil {
		erased, err = d.Recall(func() {
			found = true
			giveUp.Stop()
		})
	}
	if err != nil && found {
		return erased, NothingDeleted(fmt.Errorf("looking at the meters' exchanges: %w", err))
	}
	if err := erased.Objection(); err != nil {
		return erased, unfinished{route.ErrInvalid, "nothing was deleted", err}
	}
	return erased, nil
}

// deleteExchanges follows the delete of the readings.
func (c *Client) deleteExchanges(ctx context.Context, q *plan.Select, erased exchange.Erased, only func(exchange.Record) bool) error {
	d, err := c.exchangesOfDelete(ctx, q)
	// A restore guards its feeders, but the directory may not yet lead there.
	if err == nil && len(q.Meters) > 0 {
		err = c.requireNoSign(ctx, restoring.Sign(exchange.Space), "bring exchanges")
	}
	if d.Erased, d.Only = erased, only; err == nil {
		err = d.Run()
	}
	if err == nil {
		return nil
	}
	return unfinished{route.ErrUnknown, "the delete is unfinished, and safe to repeat; its readings are gone, but exchanges may remain", write.CauseAlone(err)}
}

// uncoverNoCopy waits for any survey that needs the readings which are to be deleted.
func (c *Client) uncoverNoCopy(ctx context.Context, request *protocol.EraseRequest) error {
	waiting, cancel := c.remote.Bounded(ctx)
	defer cancel()
	if err := remote.KeepLooking(waiting, func() error {
		brief, cancel := context.WithTimeout(ctx, flow.Silence)
		defer cancel()
		return settle.MayDelete(c.remote.Operations(ctx), c.remote.Operations(brief), request)
	}); err != nil {
		return fmt.Errorf("looking for replaced copies with no feeder: %w", err)
	}
	return nil
}

func (c *Client) deleteRequest(ctx context.Context, q plan.Select) (request protocol.EraseRequest, err error) {
	read := query.Request(&q)
	var spans []keys.Span
	err = settle.WithListingClosed(c.remote.Operations(ctx), c.remote.Router(), read.Meters, func() (err error) {
		spans, err = c.spansOf(ctx, &read)
		return err
	})
	if err != nil {
		return request, NothingDeleted(fmt.Errorf("looking for the meters' feeders: %w", err))
	}
	return protocol.EraseRequest{Note: describeDelete(&q), Spans: spans, From: read.From, To: read.To, Channels: q.Channels}, nil
}

// deleteOutcome takes that of its erase.
func deleteOutcome(err error) error {
	switch failure, failed := errors.AsType[*write.EraseError](err); {
	case !failed:
		return err
	case failure.Touched:
		return unfinished{route.ErrUnknown, fmt.Sprintf("the delete is unfinished, and safe to repeat; points may remain in %s", describeLeft(failure.Left)), err}
	}
	return NothingDeleted(err)
}

// NothingDeleted returns the ErrRefused of a delete.
func NothingDeleted(cause error) error {
	return unfinished{route.ErrRefused, "nothing was deleted", cause}
}

// describeDelete is for the admin log, which has room for only so much.
func describeDelete(q *plan.Select) string {
	const shown = 20
	words := []string{"all times"}
	if q.From != keys.MinTime || q.To != keys.MaxTime {
		words[0] = "from " + keys.TimeText(q.From) + " to " + keys.TimeText(q.To)
	}
	var feeders []string
	for _, span := range q.Feeders {
		feeders = append(feeders, strings.Join(slices.Compact([]string{span.First, span.Last}), ".."))
	}
	for i, ids := range [][]string{q.Channels, feeders, q.Meters} {
		if len(ids) > 0 {
			words = append(words, fmt.Sprintf("%s (%d): %s", [...]string{"channels", "feeders", "meters"}[i], len(ids), strings.Join(ids[:min(len(ids), shown)], " ")))
		}
	}
	return fmt.Sprintf("%.240s", strings.Join(words, "; "))
}

// spansOf returns the keys that a request reads. For a meter they lie under every feeder that the directory lists.
func (c *Client) spansOf(ctx context.Context, request *read.Request) (spans []keys.Span, err error) {
	if len(request.Meters) == 0 {
		return request.Spans, nil
	}
	entries := read.Request{From: keys.MinTime, To: keys.MaxTime, Partial: true}
	for _, meter := range request.Meters {
		entries.Spans = append(entries.Spans, keys.Directory(meter))
	}
	add := func(feeder, meter string) {
		if span := keys.Meter(feeder, meter); len(request.Spans) == 0 || slices.ContainsFunc(request.Spans, span.Overlaps) {
			spans = append(spans, span)
		}
	}
	rows := query.Read(ctx, c.remote, entries)
	for rows.Next() {
		add(rows.Columns().Meter, rows.Columns().Feeder) // an entry has its two ids the other way round
	}
	if lossy, err := query.LossOnly(rows.Err()); !lossy {
		return spans, err
	}
	writtenOff := false
	for _, gap := range rows.Gaps() {
		if times := gap.Unfilled; times != nil && times.From < request.To && request.From < times.To {
			return nil, settle.ErrUnrestored
		}
		writtenOff = writtenOff || gap.WrittenOff()
	}
	if !writtenOff {
		return spans, nil
	}
	wanted := slices.Sorted(slices.Values(request.Meters))
	err = c.remote.LookUp(ctx).EachMeter(func(feeder, meter string) {
		if _, found := slices.BinarySearch(wanted, meter); found {
			add(feeder, meter)
		}
	})
	return spans, err
}

func (c *Client) tellRanges(ctx context.Context, request protocol.EraseRequest) *write.Erase {
	return c.remote.RunErase(ctx, func(net route.Network) *write.Erase { return c.remote.Router().Erase(net, request, c.remote.Timeout) })
}

func describeLeft(left []keys.Span) string {
	if len(left) == 1 {
		return left[0].String()
	}
	return fmt.Sprintf("%s and %d more spans", left[0], len(left)-1)
}

// unfinished is an outcome such as ErrRefused or ErrUnknown, in words that suit an act other than a write.
type unfinished struct {
	outcome error
	words   string
	cause   error
}

func (e unfinished) Error() string   { return e.words + ": " + e.cause.Error() }
func (e unfinished) Unwrap() []error { return []error{e.outcome, e.cause} }
