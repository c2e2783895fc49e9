package remote

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Point is one reading. Writing the same feeder, meter, channel and time again replaces the value.
type Point struct {
	// Ids are text, so "007" is not "7". A point with no Feeder corrects the meter's
	// reading on whichever feeder has it, or else is saved on the empty feeder.
	Feeder, Meter, Channel string
	// Time is nanoseconds since 1970, as from time.Time.UnixNano. One that looks like another unit is refused.
	Time int64
	// Value comes back bit for bit.
	Value float64
}

// Send needs a context with a deadline, and check if the write is to be checked. If the deadline is renewable, progress renews it.
func (c *Cluster) Send(ctx context.Context, points *batch.Builder, prepare func(*write.Write), check func(*write.Write, []write.Check)) error {
	deadline, _ := ctx.Deadline()
	d := c.NewDriver(ctx)
	defer d.End()
	op := c.router.Write(d, points, time.Until(deadline))
	prepare(op)
	op.OnlyWhile(admission.WantedOf(ctx))
	if admission.IsRenewable(ctx) {
		op.WhileItProgresses(write.LeastStride, d.renew)
	}
	for interrupt := ctx.Done(); !op.Done(); d.Step(op, interrupt) {
		if due := op.TakeChecks(); due != nil {
			d.turn.Aside(func() { check(op, due) })
		}
		if ctx = admission.Latest(ctx); interrupt != nil {
			interrupt = ctx.Done()
		}
		if err := ctx.Err(); err != nil && interrupt != nil {
			if errors.Is(err, context.DeadlineExceeded) {
				err = write.ErrTimeout
			}
			op.Stop(err)
			interrupt = nil
		}
	}
	return op.Err()
}

// SendAsStored is Send for points that stay on the feeders that they name, even the empty one.
func (c *Cluster) SendAsStored(ctx context.Context, points *batch.Builder) error {
	return c.Send(ctx, points, func(*write.Write) {}, passAll)
}

// passAll answers the checks of a write that has no reading without a feeder. It may have exchanges there.
func passAll(write *write.Write, checks []write.Check) {
	for _, check := range checks {
		write.Checked(check, true)
	}
}

// Write is SendAsStored with the usual time-out, and with an *ExpiredError.
func (c *Cluster) Write(ctx context.Context, points *batch.Builder) error {
	if points.Len() == 0 {
		return nil
	}
	ctx, cancel := c.Bounded(ctx)
	defer cancel()
	err := c.SendAsStored(ctx, points)
	if expired, ok := errors.AsType[*write.ExpiredError](err); ok {
		return NewExpiredError(expired, points.Len())
	}
	return err
}

// ExpiredError names the points of a write that were older than the retention. All its other
// points are saved. It matches ErrInvalid, and ErrRefused if there were no others, or else ErrUnknown.
type ExpiredError struct {
	// Points have no values.
	Points []Point
	// Saved counts the others. Points that came to have one key count once.
	Saved int
	// Horizon is the earliest time that is kept.
	Horizon time.Time

	outcome error
}

// NewExpiredError takes the points that had expired, of so many that were written.
func NewExpiredError(expired *write.ExpiredError, written int) *ExpiredError {
	e := &ExpiredError{Saved: written - len(expired.Points), Horizon: time.Unix(0, expired.Horizon), outcome: route.ErrUnknown}
	if e.Saved == 0 {
		e.outcome = route.ErrRefused
	}
	for _, key := range expired.Points {
		name, _ := keys.ParseSeries(key.Series) // checked when it was added
		e.Points = append(e.Points, Point{Feeder: name.Feeder, Meter: name.Meter, Channel: keys.Exchanged(name.Channel), Time: key.Time})
	}
	return e
}

func (e *ExpiredError) Error() string {
	p := e.Points[0]
	text := fmt.Sprintf("meter %q's reading of %q at %s is older than the retention, which keeps nothing from before %s",
		p.Meter, p.Channel, keys.TimeText(p.Time), e.Horizon.UTC().Format(time.RFC3339))
	if len(e.Points) > 1 {
		text += fmt.Sprintf("; so are %d more points", len(e.Points)-1)
	}
	return text
}

// Unwrap returns the errors that it matches.
func (e *ExpiredError) Unwrap() []error { return []error{e.outcome, route.ErrInvalid} }
