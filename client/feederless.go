package client

import (
	"context"
	"errors"
	"fmt"

	"meterline/internal/base/admission"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
)

// Reading names a point without its feeder, by its Meter, Channel and Time.
type Reading = settle.Reading

// AmbiguousError refuses a write whose points have no feeder, and could be correcting
// the readings of several. It matches ErrInvalid, and ErrRefused. If that came about in mid-write, all
// other points are saved, and it matches ErrUnknown in place of ErrRefused.
type AmbiguousError struct {
	// Feeders has each such reading, with the feeders that hold it.
	Feeders   map[Reading][]string
	savedSome bool
}

func (e *AmbiguousError) Error() string { return settle.Ambiguous(e.Feeders).Error() }

// Unwrap returns the errors that it matches.
func (e *AmbiguousError) Unwrap() []error {
	if e.savedSome {
		return []error{ErrUnknown, ErrInvalid}
	}
	return []error{ErrRefused, ErrInvalid}
}

// without returns the points that an error does not name, as a batch if there are any.
func (b *Batch) without(ambiguous *AmbiguousError) []*Batch {
	rest := &Batch{feederless: true, terms: b.terms}
	for i := range b.Len() {
		series, at, value := b.points.Point(i)
		name, _ := keys.ParseSeries(series) // cannot fail: Add made it
		if name.Feeder != "" || ambiguous.Feeders[Reading{Meter: name.Meter, Channel: name.Channel, Time: at}] == nil {
			rest.points.Add(series, at, value)
		}
	}
	if rest.Len() == 0 {
		return nil
	}
	return []*Batch{rest}
}

// ErrManyLookUps refuses a batch for its MaxLookUps.
var ErrManyLookUps = write.ErrManyFeeders

func (c *Client) place(ctx context.Context, b *Batch) (p *settle.Placement, err error) {
	admission.TurnOf(ctx).Aside(func() {
		p, err = settle.Place(&b.points, finder{c, ctx, b.MaxLookUps}, &c.loners)
	})
	if ambiguous, ok := errors.AsType[settle.Ambiguous](err); ok {
		return nil, &AmbiguousError{Feeders: ambiguous}
	} else if err != nil {
		return nil, fmt.Errorf("%w: looking for the feeders of points that name none: %w", ErrRefused, err)
	}
	return p, nil
}

// placeAndSend returns how many points it has sent, and those, if any, that it has not because their look-up was overtaken.
func (c *Client) placeAndSend(ctx context.Context, b *Batch) (sent int, rest []*Batch, err error) {
	var sending *write.Write
	defer func() {
		if errors.Is(err, ErrUnknown) && sending != nil {
			b.savedMeters = sending.SavedMeters()
		}
	}()
	prepare := func(write *write.Write) {
		if sending = write; b.MaxLookUps > 0 {
			write.InFewRounds()
		}
	}
	if !b.feederless {
		err = c.remote.Send(ctx, &b.points, prepare, nil) // only points with no feeder are checked
		return b.Len(), nil, err
	}
	b.points.Unsort() // an earlier write of the batch has sorted it
	p, err := c.place(ctx, b)
	if err != nil {
		return 0, nil, err
	}
	err = c.remote.Send(ctx, p.Points, func(write *write.Write) {
		prepare(write)
		p.Prepare(write, b.terms)
	}, p.Check)
	for _, withdrawn := range p.Withdrawn {
		rest = append(rest, &Batch{points: withdrawn.Points, feederless: true, terms: withdrawn.Terms})
	}
	return p.Sent(), rest, err
}
