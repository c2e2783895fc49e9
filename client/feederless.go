package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Reading names a point without its feeder.
type Reading struct {
	Meter, Channel string
	Time           int64
}

// AmbiguousError refuses a write whose points have no feeder, and could be correcting
// the readings of several. It matches ErrRefused and ErrInvalid.
type AmbiguousError struct {
	// Feeders has each such reading, with the feeders that hold it.
	Feeders map[Reading][]string
}

func (e *AmbiguousError) Error() string {
	r := slices.MinFunc(slices.Collect(maps.Keys(e.Feeders)), compareReadings)
	return fmt.Sprintf("meter %q has no feeder, and the feeders %q each hold its reading of %q at %s; name the feeder to correct",
		r.Meter, e.Feeders[r], r.Channel, keys.TimeText(r.Time))
}

// Unwrap returns the errors that it matches.
func (e *AmbiguousError) Unwrap() []error { return []error{ErrRefused, ErrInvalid} }

// ErrManyLookUps refuses a batch for its MaxLookUps.
var ErrManyLookUps = errors.New("their meters have been on too many feeders for one write")

// placement is a batch's points, with each that has no feeder moved to where its reading is, in the cluster or in the batch.
type placement struct {
	points *batch.Builder
	// fresh are the new readings, which alone stay on the empty feeder.
	fresh []Reading
	// corrections are those whose feeder only the cluster gave.
	corrections map[Reading]bool
}

func (c *Client) place(ctx context.Context, b *Batch) (placement, error) {
	var readings []Reading
	for feeder, r := range b.readings {
		if feeder == "" {
			readings = append(readings, r)
		}
	}
	var holders map[Reading][]string
	if err := keepLooking(ctx, func() (err error) {
		holders, err = c.holdersIn(ctx, b, readings)
		return err
	}); err != nil {
		return placement{}, fmt.Errorf("%w: looking for the feeders of points that name none: %w", ErrRefused, err)
	}
	if len(holders) == 0 {
		return placement{points: &b.points, fresh: readings}, nil
	}
	ambiguous, corrections := map[Reading][]string{}, make(map[Reading]bool, len(holders))
	for r, feeders := range holders {
		if corrections[r] = true; len(feeders) > 1 {
			ambiguous[r] = feeders
		}
	}
	if len(ambiguous) > 0 {
		return placement{}, &AmbiguousError{ambiguous}
	}
	// The batch stays in the order of adding, which says whether a point or its correction is the later.
	placed, i := new(batch.Builder), 0
	var moved []byte
	for feeder, r := range b.readings {
		if feeder != "" {
			delete(corrections, r)
		}
		series, _, value := b.points.Point(i)
		if i++; feeder != "" || holders[r] == nil {
			placed.Add(series, r.Time, value)
			continue
		}
		moved = keys.AppendSeries(moved[:0], holders[r][0], r.Meter, r.Channel)
		placed.Add(moved, r.Time, value)
	}
	return placement{placed, slices.DeleteFunc(readings, func(r Reading) bool { return holders[r] != nil }), corrections}, nil
}

// confirmFresh follows the saving of readings on the empty feeder. One may have been sent with a feeder since it was looked up,
// and a delete there may have searched for copies too early. So that delete's ticket is voided, unless it has been used.
func (c *Client) confirmFresh(ctx context.Context, fresh []Reading) error {
	err := keepLooking(ctx, func() error {
		holders, err := c.FeedersOf(ctx, fresh)
		if err != nil {
			return err
		}
		return c.shutOut(ctx, slices.Collect(maps.Keys(holders)), func(r Reading) []string { return holders[r] })
	})
	if err != nil {
		return fmt.Errorf("%w: looking again for the feeders of points that name none: %w", ErrUnknown, err)
	}
	return nil
}

// keepLooking repeats a write's look-up for as long as the write has time.
func keepLooking(ctx context.Context, try func() error) error {
	err := try()
	for errors.Is(err, ErrUnavailable) && pause(ctx, err) == nil {
		err = try()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return route.ErrTimeout
	}
	return err
}

// readings yields the feeder and the reading of each point.
func (b *Batch) readings(yield func(string, Reading) bool) {
	readingsIn(&b.points, 0, b.Len())(yield)
}

func readingsIn(points *batch.Builder, from, to int) iter.Seq2[string, Reading] {
	return func(yield func(string, Reading) bool) {
		var last []byte
		var name keys.Series
		for i := from; i < to; i++ {
			series, at, _ := points.Point(i)
			if !bytes.Equal(series, last) {
				last = series
				name, _ = keys.ParseSeries(series) // checked when it was added
			}
			if !yield(name.Feeder, Reading{name.Meter, name.Channel, at}) {
				return
			}
		}
	}
}

// holdersIn returns the feeders that hold the readings, in the cluster or in the batch.
func (c *Client) holdersIn(ctx context.Context, b *Batch, readings []Reading) (map[Reading][]string, error) {
	holders, err := c.feedersOf(ctx, readings, true, b.MaxLookUps)
	if err != nil || len(readings) == b.Len() {
		return holders, err
	}
	for r, feeders := range b.ownFeeders(readings) {
		holders[r] = append(holders[r], slices.DeleteFunc(feeders, func(f string) bool { return slices.Contains(holders[r], f) })...)
	}
	return holders, nil
}

// ownFeeders returns the feeders that the batch itself gives for the readings.
func (b *Batch) ownFeeders(readings []Reading) map[Reading][]string {
	wanted, own := setOf(readings), map[Reading][]string{}
	for feeder, r := range b.readings {
		if feeder != "" && wanted[r] && !slices.Contains(own[r], feeder) {
			own[r] = append(own[r], feeder)
		}
	}
	return own
}

func setOf(readings []Reading) map[Reading]bool {
	set := make(map[Reading]bool, len(readings))
	for _, r := range readings {
		set[r] = true
	}
	return set
}
