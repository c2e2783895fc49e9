// Package write saves points, each at most once, and brings deletes to their ranges.
// It cuts the points into a piece for each range, finds the leaders, retries, and registers new meters.
package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
)

// verdictTime is how long a stopped write waits for its open attempts to show
// that they saved nothing.
const verdictTime = 100 * time.Millisecond

// ErrTimeout is the cause of a write that ran out of time.
var ErrTimeout = fmt.Errorf("%w: %w", route.ErrUnavailable, context.DeadlineExceeded)

// Write saves a batch of points, each at most once.
type Write struct {
	Job
	points *batch.Builder
	// rounds is begun once the write is let in, so that one which is not costs nothing.
	rounds Rounds
	// scatter comes before the rounds, and leaves them what gatherers have not saved. offered means that it has had its chance to begin.
	scatter Stage
	offered bool
	// twins comes before both.
	twins   twins
	layers  layers
	timeout time.Duration
	begun   bool
	// end is when it stops waiting for verdicts.
	end time.Duration
	// stopped says why nothing more is sent.
	stopped error
	done    bool
	err     error
}

// Write prepares to save points, which it sorts and then reads until it is
// done. It gives up about timeout after its first Step, which is also the
// deadline that the driver should put on its calls.
func (r *Writer) Write(net route.Network, points *batch.Builder, timeout time.Duration) *Write {
	return &Write{Job: r.NewJob(net), scatter: noStage{}, points: points, timeout: min(timeout, route.Forever)}
}

// OnlyWhile is for a write that is made for someone else. wanted returns an error once they have given it up.
func (w *Write) OnlyWhile(wanted func() error) { w.Wanted = wanted }

// AsShutOut makes the write store nothing, and only shut out earlier writes of its keys. It is for before the first Step.
func (w *Write) AsShutOut() { w.rounds.Kind, w.rounds.Repeatable = whereabouts.ShutOut, true }

// Directly keeps the write from gatherers, who take only readings. An offer that went unanswered would leave it in doubt all the same. It is for before the first Step.
func (w *Write) Directly() { w.offered = true }

// Step takes in replies and makes the calls that are due.
func (w *Write) Step(now time.Duration) {
	if w.done {
		return
	}
	w.Begin(now)
	if !w.begun {
		w.Deadline = lastSending(now, w.timeout)
		w.begun, w.end = true, now+w.timeout+verdictTime
	}
	if w.stopped != nil {
		w.end = min(w.end, now+verdictTime)
	}
	admitted, refused := w.AdmitWrite(w.lane, w.writer.gathering.Carrying)
	late := refused || w.Due(w.Deadline)
	if admitted && w.rounds.Identity == nil {
		w.rounds.Init(&w.Job, w.points)
		w.twins.init(&w.rounds)
	}
	if maySend := !late && w.stopped == nil; admitted && w.twins.step(maySend) && w.stepScatter(maySend) {
		deadline := w.Deadline
		w.stepParts(maySend)
		if w.end += w.Deadline - deadline; w.rounds.Complete() {
			w.twins.confirm()
		}
	}
	if w.rounds.Failure != nil && w.stopped == nil {
		w.Stop(w.rounds.Failure)
	}
	if admitted && w.twins.complete() || (late || w.stopped != nil) && !w.rounds.AwaitsOutcome() && !w.scatter.AwaitsOutcome() || w.Due(w.end) {
		w.Close(cmp.Or(w.stopped, ErrTimeout))
	}
}

func (w *Write) stepScatter(maySend bool) (over bool) {
	if !w.offered {
		w.offered, w.scatter = true, cmp.Or(w.writer.gathering.Offer(&w.rounds, w.timeout), w.scatter)
	}
	return w.scatter.Step(maySend)
}

func (w *Write) lane() uint64 {
	if w.points.Len() == 0 {
		return 0
	}
	return w.Router.LaneAt(w.points.Key(0))
}

// Stop makes the write send no more, and end as soon as it has the outcome of what it sent.
func (w *Write) Stop(cause error) {
	w.stopped, w.allowance = cmp.Or(w.stopped, cause), nil
	w.StepAgain()
}

// Done reports whether the write has ended.
func (w *Write) Done() bool { return w.done }

// Err is nil if every point was saved. Otherwise it is ErrRefused if none was
// or ever will be, ErrUnknown if some may be, and an *ExpiredError if all are but those too old.
func (w *Write) Err() error { return w.err }

// Close ends the write. What has been sent may still be saved, but undoes
// no write that begins from now on.
func (w *Write) Close(cause error) {
	if w.done {
		return
	}
	w.done, cause = true, cmp.Or(cause, errors.New("abandoned"))
	outcome := route.ErrRefused
	if w.rounds.maybeSaved() || w.scatter.MaybeSaved() {
		outcome = route.ErrUnknown
	}
	if w.Leave(); !w.Admitted {
		if w.err = fmt.Errorf("%w: %w", outcome, cause); w.begun {
			w.err = fmt.Errorf("%w: the cluster is behind with this client's earlier writes", w.err)
		}
		return
	}
	if !w.twins.complete() {
		w.err = fmt.Errorf("%w: %w", outcome, w.explain(cause))
	} else if expired := w.rounds.expired; expired != nil {
		w.err = expired
	}
	w.twins.close()
	w.scatter.Close()
	w.rounds.Close()
}

// explain says why the write is not complete. The stage that ran out of time may have had little, after another was refused for most of it.
func (w *Write) explain(cause error) error {
	err := w.rounds.Explain(w.scatter.Explain(w.twins.explain(cause)))
	if errors.Is(err, ErrTimeout) && w.overloadAt > w.Deadline-w.timeout/2 && !strings.Contains(err.Error(), w.overload) {
		return fmt.Errorf("%w; until shortly before, %s", err, w.overload)
	}
	return err
}

// CauseAlone takes the outcome out of the error of a write that saves no point, whatever that outcome was.
func CauseAlone(err error) error {
	if both, ok := err.(interface{ Unwrap() []error }); ok {
		if parts := both.Unwrap(); len(parts) == 2 && (errors.Is(parts[0], route.ErrRefused) || errors.Is(parts[0], route.ErrUnknown)) {
			return parts[1]
		}
	}
	return err
}
