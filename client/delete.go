package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Count returns how many points a query would give. The keepers do the counting.
func (c *Client) Count(ctx context.Context, q Query) (points int64, err error) {
	request, err := (&SummaryQuery{Query: q, Months: 12}).digestRequest()
	if err != nil {
		return 0, invalid(err)
	}
	request.EveryValue = true
	years := &Summaries{rows: c.readCurrent(ctx, request)}
	defer years.Close()
	for years.Next() {
		for _, year := range years.Run().Summaries {
			points += year.Count
		}
	}
	return points, years.Err()
}

// Delete removes the points that a query by meter or feeder selects, for good, and needs the admin right.
// Once it has returned nil, no query shows a point that was written before the call. Later writes are kept.
//
// It gives up when the context ends, or no range has taken its part for Config.Timeout. The error is
// then ErrRefused if nothing was deleted, and otherwise ErrUnknown. It is safe to call it again.
func (c *Client) Delete(ctx context.Context, q Query) error {
	request, err := c.deleteRequest(ctx, q)
	if err != nil {
		return err
	}
	return deleteOutcome(c.tellRanges(ctx, request).Err())
}

func (c *Client) deleteRequest(ctx context.Context, q Query) (request protocol.EraseRequest, err error) {
	if err := q.ValidateDelete(); err != nil {
		return request, nothingDeleted(err)
	}
	read := q.request()
	spans, err := c.spansOf(ctx, &read)
	if err != nil {
		return request, nothingDeleted(fmt.Errorf("looking for the meters' feeders: %w", err))
	}
	return protocol.EraseRequest{Note: q.describe(), Spans: spans, From: read.From, To: read.To, Channels: q.Channels}, nil
}

// deleteOutcome takes that of its erase.
func deleteOutcome(err error) error {
	switch failure, failed := errors.AsType[*route.EraseError](err); {
	case !failed:
		return err
	case failure.Touched:
		return unfinished{ErrUnknown, fmt.Sprintf("the delete is unfinished, and safe to repeat; points may remain in %s", describeLeft(failure.Left)), err}
	}
	return nothingDeleted(err)
}

func nothingDeleted(cause error) error { return unfinished{ErrRefused, "nothing was deleted", cause} }

// ValidateDelete returns the ErrInvalid that deleting the query's points would, if any.
func (q Query) ValidateDelete() error {
	switch {
	case q.All || len(q.Meters)+len(q.Feeders) == 0:
		return invalid(errors.New("a delete needs a meter or a feeder"))
	case q.Latest || q.Partial:
		return invalid(errors.New("a delete cannot be partial, or of the latest readings"))
	case len(q.Channels) > protocol.MaxEraseChannels:
		return invalid(fmt.Errorf("%d channels are listed; the limit for a delete is %d", len(q.Channels), protocol.MaxEraseChannels))
	}
	return q.Validate()
}

// describe is for the admin log, which has room for only so much.
func (q *Query) describe() string {
	const shown = 20
	words := []string{"all times"}
	if !q.From.IsZero() || !q.To.IsZero() {
		words[0] = "from " + keys.TimeText(nanoseconds(q.From, keys.MinTime)) + " to " + keys.TimeText(nanoseconds(q.To, keys.MaxTime))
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
func (c *Client) spansOf(ctx context.Context, read *route.Request) (spans []keys.Span, err error) {
	if len(read.Meters) == 0 {
		return read.Spans, nil
	}
	entries := route.Request{From: keys.MinTime, To: keys.MaxTime, Partial: true}
	for _, meter := range read.Meters {
		entries.Spans = append(entries.Spans, keys.Directory(meter))
	}
	add := func(feeder, meter string) {
		if span := keys.Meter(feeder, meter); len(read.Spans) == 0 || slices.ContainsFunc(read.Spans, span.Overlaps) {
			spans = append(spans, span)
		}
	}
	rows := c.read(ctx, entries)
	for rows.Next() {
		add(rows.Columns().Meter, rows.Columns().Feeder) // an entry has its two ids the other way round
	}
	if lossy, err := lossOnly(rows.Err()); !lossy {
		return spans, err
	}
	writtenOff := false
	for _, gap := range rows.query.Gaps() {
		if times := gap.Unfilled; times != nil && times.From < read.To && read.From < times.To {
			return nil, settle.ErrUnrestored
		}
		writtenOff = writtenOff || gap.WrittenOff()
	}
	if !writtenOff {
		return spans, nil
	}
	wanted := slices.Sorted(slices.Values(read.Meters))
	err = c.lookUp(ctx).EachMeter(func(feeder, meter string) {
		if _, found := slices.BinarySearch(wanted, meter); found {
			add(feeder, meter)
		}
	})
	return spans, err
}

func (c *Client) tellRanges(ctx context.Context, request protocol.EraseRequest) *route.Erase {
	return c.runErase(ctx, func(net route.Network) *route.Erase { return c.router.Erase(net, request, c.timeout) })
}

func (c *Client) runErase(ctx context.Context, begin func(route.Network) *route.Erase) *route.Erase {
	d := c.newDriver(ctx)
	defer d.end()
	erase := begin(d)
	for !erase.Done() {
		d.advance(erase)
	}
	return erase
}

func describeLeft(left []keys.Span) string {
	if len(left) == 1 {
		return left[0].String()
	}
	return fmt.Sprintf("%s and %d more spans", left[0], len(left)-1)
}

// unfinished is ErrRefused or ErrUnknown, in words that suit an act other than a write.
type unfinished struct {
	outcome error
	words   string
	cause   error
}

func (e unfinished) Error() string   { return e.words + ": " + e.cause.Error() }
func (e unfinished) Unwrap() []error { return []error{e.outcome, e.cause} }
