package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
)

// A point with no feeder goes to a feeder only while that holds its reading. If it landed there
// after a delete, it would stand beside the reading once that is sent with another feeder.

// sendPlaced saves the points, but for those that it returns to be placed again.
func (c *Client) sendPlaced(ctx context.Context, p placement, b *Batch) (withdrawn []route.Check, err error) {
	prepare := func(write *route.Write) {
		if write.AsRestore(b.restore); len(p.corrections) > 0 {
			write.OnlyIfChecked(b.smallPieces)
		}
	}
	err = c.send(ctx, p.points, prepare, func(write *route.Write, checks []route.Check) {
		var passed []bool
		if err := keepLooking(ctx, func() (err error) {
			passed, err = c.stillHeld(admission.WithTurn(ctx, nil), p, checks)
			return err
		}); err != nil {
			write.Stop(fmt.Errorf("looking again for the feeders of points that name none: %w", err))
			return
		}
		for i, check := range checks {
			if write.Checked(check, passed[i]) {
				withdrawn = append(withdrawn, check)
			}
		}
	})
	return withdrawn, err
}

// stillHeld reports for each check whether all its corrections have their readings where they are going.
func (c *Client) stillHeld(ctx context.Context, p placement, checks []route.Check) ([]bool, error) {
	var readings []Reading
	feeders, holders := map[string][]string{}, map[Reading][]string{}
	for _, check := range checks {
		if check.TooLarge {
			continue
		}
		for feeder, r := range readingsIn(p.points, check.From, check.To) {
			if !p.corrections[r] {
				continue
			}
			if readings = append(readings, r); !slices.Contains(feeders[r.Meter], feeder) {
				feeders[r.Meter] = append(feeders[r.Meter], feeder)
			}
		}
	}
	err := (&lookUp{client: c}).addHolders(ctx, holders, readings, feeders)
	if errors.Is(err, ErrDenied) {
		holders, err = c.askHolders(ctx, readings, false)
	}
	passed := make([]bool, len(checks))
	for i, check := range checks {
		passed[i] = !check.TooLarge
		for feeder, r := range readingsIn(p.points, check.From, check.To) {
			if p.corrections[r] && !slices.Contains(holders[r], feeder) {
				passed[i] = false
			}
		}
	}
	return passed, err
}

// unplaced returns the points of the checks as they were in b.
func (p placement) unplaced(b *Batch, checks []route.Check) *Batch {
	rest := &Batch{TrustTimes: true, restore: b.restore, smallPieces: true}
	for _, check := range checks {
		i := check.From
		for feeder, r := range readingsIn(p.points, check.From, check.To) {
			_, _, value := p.points.Point(i)
			if i++; p.corrections[r] {
				feeder = ""
			}
			_ = add(rest, feeder, r.Meter, r.Channel, r.Time, value) // checked when it was first added
		}
	}
	return rest
}
