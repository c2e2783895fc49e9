package route

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// maxSleep bounds the time between steps, so that a longer one must be a pause
// of this process and is not held against the cluster.
const maxSleep = 250 * time.Millisecond

// stuckAfter is many steps, so that no brief wait for another goroutine counts.
const stuckAfter = 20 * maxSleep

// ErrStuck ends an operation that would otherwise wait for ever. It shows a bug in this program.
var ErrStuck = fmt.Errorf("%w: internal error: the request was waiting for nothing; ask again, and report this", ErrUnavailable)

// Forever stands for any longer wait, so that no sum of times overflows.
const Forever = 50 * 365 * 24 * time.Hour

// Env is what all parts of one operation share.
type Env struct {
	Router *Router
	Net    Network
	Now    time.Duration
	WakeAt time.Duration
	// Waited is a clock that runs only while the caller is kept waiting, so
	// that a slow reader never makes a range look stuck.
	Waited  time.Duration
	Waiting bool
	// Deadline is the last time for a write to send. A query has patience in its place.
	Deadline time.Duration
	entrance entrance
	// passed means that it is known to hold no place at the gate.
	arrived, passed bool
	// Admitted means that it has been let in.
	Admitted bool
	Tally    Trace
	// QueuedSearch means that in this step a search has left its first hop to others.
	QueuedSearch bool
	// Owed means that others wait for its calls: they are for a write, or for a copy that serves many queries.
	Owed bool
	// Whole, if set, is the query that it is a read of.
	Whole *Whole
	// Spent is the patience that a wait for a copy has used up.
	Spent time.Duration
	// timed says that some part has asked for a later step since this one began, and timedAt is the reading of Waited when one last had.
	timed   bool
	timedAt time.Duration
}

// Trace says what an operation did.
type Trace struct {
	// Hops counts Locate calls, and Scans the calls for points or directory
	// entries. Of those, Hedges raced a silent call and Retries followed a failed one.
	Hops, Scans, Hedges, Retries int
	// Pins counts the calls that took them.
	Pins          int
	Points, Bytes int64
	// Followed means that the answer came from the client's copy, after a read check that it shared.
	Followed bool
	// Visits lists the first MaxVisits replies that were used.
	Visits []Visit
}

// Add counts the calls of another operation.
func (t *Trace) Add(other Trace) {
	t.Hops, t.Scans, t.Hedges, t.Retries = t.Hops+other.Hops, t.Scans+other.Scans, t.Hedges+other.Hedges, t.Retries+other.Retries
	t.Pins, t.Bytes, t.Followed = t.Pins+other.Pins, t.Bytes+other.Bytes, t.Followed || other.Followed
	t.Visits = append(t.Visits, other.Visits[:min(len(other.Visits), MaxVisits-len(t.Visits))]...)
}

// MaxVisits bounds a trace.
const MaxVisits = 256

// Visit is one keeper's reply to a scan.
type Visit struct {
	Range cluster.RangeID
	Node  string
	Asked keys.Span
	// For is zero for stored blocks.
	For digest.Kind
	// Wait runs from the call to its first frame.
	Wait time.Duration
}

// Wake returns the time of the next step that no call will prompt.
func (e *Env) Wake() time.Duration { return e.WakeAt }

// Trace returns what the operation has done so far.
func (e *Env) Trace() Trace { return e.Tally }

// Begin starts a step.
func (e *Env) Begin(now time.Duration) {
	if e.Waiting {
		e.Waited += min(now-e.Now, 2*maxSleep)
	}
	if e.timed || !e.Waiting {
		e.timedAt = e.Waited
	}
	e.Now, e.WakeAt, e.Waiting = now, now+maxSleep, true
	e.QueuedSearch, e.timed = false, false
}

// Stuck reports whether the caller has long been kept waiting while no part of the operation had a timer.
// Every wait for a call has one, so nothing would end this one.
func (e *Env) Stuck() bool { return !e.timed && e.Waited-e.timedAt >= stuckAfter }

// Due reports whether t has come, and if not asks to be stepped then.
func (e *Env) Due(t time.Duration) bool {
	if t > e.Now {
		e.WakeAt, e.timed = min(e.WakeAt, t), true
	}
	return t <= e.Now
}

// StepAgain asks for a step at once.
func (e *Env) StepAgain() { e.WakeAt, e.timed = e.Now, true }

// Impatient reports whether the caller has waited too long since waited read since.
func (e *Env) Impatient(since time.Duration) bool {
	return e.Due(e.Now + since + e.Router.patience - e.Spent - e.Waited)
}

// Send makes a call, which leaves once its node has room. It must be ended with End.
func (e *Env) Send(call *Call, request msgp.Marshaler) *Call {
	body, err := request.MarshalMsg(nil)
	if err != nil {
		panic(fmt.Sprintf("route: encoding %T: %v", request, err))
	}
	call.Request, call.Started, call.env = body, e.Now, e
	if call.Stream = e.Net.Open(call); e.enter(call) {
		call.Stream.Send()
	}
	return call
}

// End closes a call, and tells the router how its node did.
func (e *Env) End(call *Call) {
	for _, frame := range call.Frames {
		call.Err = nil // perhaps only the end of a reply that was not needed
		call.Stream.Release(frame)
	}
	call.Frames, call.closed = nil, true
	call.Stream.Close()
	e.Router.callEnded(e.Now, call)
}
