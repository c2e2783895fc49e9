package route

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// maxSleep bounds the time between steps, so that a longer one must be a pause
// of this process and is not held against the cluster.
const maxSleep = 250 * time.Millisecond

// Forever stands for any longer wait, so that no sum of times overflows.
const Forever = 50 * 365 * 24 * time.Hour

// env is what all parts of one operation share.
type env struct {
	router *Router
	net    Network
	now    time.Duration
	wake   time.Duration
	// waited is a clock that runs only while the caller is kept waiting, so
	// that a slow reader never makes a range look stuck.
	waited  time.Duration
	waiting bool
	// deadline is the last time for a write to send. A query has patience in its place.
	deadline time.Duration
	// wanted, if set, returns an error once the write is to send no more.
	wanted func() error
	// overload is the latest refusal for load that any stage of a write has met, at overloadAt.
	overload   string
	overloadAt time.Duration
	entrance   entrance
	// passed means that it is known to hold no place at the gate.
	arrived, admitted, passed bool
	// legs counts those stepped in this step, and legsBefore in the last.
	legs, legsBefore int
	trace            Trace
	// queuedSearch means that in this step a search has left its first hop to others.
	queuedSearch bool
	// draining means that the blocks in frames are not wanted.
	draining bool
	// inquiry is set if its scans ask for changes.
	inquiry *Inquiry
	// looksUp means that its scans are for a write, and may have only that right.
	looksUp bool
	// forCopy means that the calls are for a copy, and so for many queries.
	forCopy bool
	// spent is the patience that a wait for a copy has used up.
	spent time.Duration
	// outages is nil unless the query goes on past ranges that cannot be read.
	outages Outages
	// standing is what the ranges have said to scans of points as stored.
	standing Standing
	idRule   idRule
	// ahead says that a keeper has found a reading from aheadOf on.
	ahead bool
	// disputed is for Query.Disputed.
	disputed keys.Span
	// passesSurvey is for each ScanRequest.
	passesSurvey bool
	// These are the Request's.
	aheadOf    int64
	view       protocol.View
	background bool
	near       string
	// The latest brief scan of points went to briefTo, at briefAt.
	briefTo string
	briefAt time.Duration
}

// Trace says what an operation did.
type Trace struct {
	// Hops counts Locate calls, and Scans the calls for points or directory
	// entries. Of those, Hedges raced a silent call and Retries followed a failed one.
	Hops, Scans, Hedges, Retries int
	Points, Bytes                int64
	// Followed means that the answer came from the client's copy, after a read check that it shared.
	Followed bool
	// Visits lists the first MaxVisits replies that were used.
	Visits []Visit
}

// Add counts the calls of another operation.
func (t *Trace) Add(other Trace) {
	t.Hops, t.Scans, t.Hedges, t.Retries = t.Hops+other.Hops, t.Scans+other.Scans, t.Hedges+other.Hedges, t.Retries+other.Retries
	t.Bytes, t.Followed = t.Bytes+other.Bytes, t.Followed || other.Followed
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
func (e *env) Wake() time.Duration { return e.wake }

// Trace returns what the operation has done so far.
func (e *env) Trace() Trace { return e.trace }

func (e *env) begin(now time.Duration) {
	if e.waiting {
		e.waited += min(now-e.now, 2*maxSleep)
	}
	e.now, e.wake, e.waiting = now, now+maxSleep, true
	e.legs, e.legsBefore, e.queuedSearch = 0, e.legs, false
}

// due reports whether t has come, and if not asks to be stepped then.
func (e *env) due(t time.Duration) bool {
	if t > e.now {
		e.wake = min(e.wake, t)
	}
	return t <= e.now
}

// stepAgain asks for a step at once.
func (e *env) stepAgain() { e.wake = e.now }

// impatient reports whether the caller has waited too long since waited read since.
func (e *env) impatient(since time.Duration) bool {
	return e.due(e.now + since + e.router.patience - e.spent - e.waited)
}

func (e *env) send(call *Call, request msgp.Marshaler) *Call {
	body, err := request.MarshalMsg(nil)
	if err != nil {
		panic(fmt.Sprintf("route: encoding %T: %v", request, err))
	}
	call.Request, call.started, call.env = body, e.now, e
	if call.stream = e.net.Open(call); e.enter(call) {
		call.stream.Send()
	}
	return call
}

// end closes a call, and tells the router how its node did.
func (e *env) end(call *Call) {
	for _, frame := range call.frames {
		call.err = nil // perhaps only the end of a reply that was not needed
		call.stream.Release(frame)
	}
	call.frames, call.closed = nil, true
	call.stream.Close()
	e.router.callEnded(e.now, call)
}
