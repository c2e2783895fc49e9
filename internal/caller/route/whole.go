package route

import (
	"fmt"
	"time"

	"meterline/internal/base/flow"
)

// A total or an increase is many reads in turn. If each were let in by itself, an overload would begin them all and finish none.

// ErrBehind is a gate's refusal of a query.
var ErrBehind = fmt.Errorf("%w: busy: this client's earlier queries would use up the time", ErrUnavailable)

// Whole is the place at a gate of a query with many reads. As an Operation, it is done once it has that place or is refused.
// Its reads pass no other gate, have its age, and give it their signs of load.
type Whole struct {
	Env
	gate *flow.Window
	lane uint64
	// keptAt is when one of its reads last kept its place.
	keptAt time.Duration
	done   bool
	err    error
}

// NewWhole prepares one, which must Leave.
func (r *Router) NewWhole(net Network, gate *flow.Window, lane uint64) *Whole {
	return &Whole{Env: Env{Router: r, Net: net}, gate: gate, lane: lane}
}

// Step implements Operation.
func (w *Whole) Step(now time.Duration) {
	if w.done {
		return
	}
	w.Begin(now)
	admitted, refused := w.Admit(w.gate, now+w.Router.patience, func() uint64 { return w.lane }, func() bool { return true })
	if w.done = admitted; refused {
		w.Close(ErrBehind)
	}
}

// Done implements Operation.
func (w *Whole) Done() bool { return w.done }

// Err implements Operation.
func (w *Whole) Err() error { return w.err }

// Close implements Operation.
func (w *Whole) Close(cause error) {
	if !w.done {
		w.done, w.err = true, cause
	}
}

// Leave gives up the place or the wait for it, and tells the gate how the query has fared. It may be repeated.
func (w *Whole) Leave(now time.Duration) {
	w.Router.mu.Lock()
	defer w.Router.unlock(now)
	if in := &w.entrance; in.onTheWay > 0 && !in.ticket.Stuck() {
		in.report(now)
	}
	w.entrance.pass(now)
}

// heard takes the answer to a call of one of its reads, which had to wait so long here.
func (w *Whole) heard(now, inLine time.Duration) {
	in := &w.entrance
	if in.inLine, in.onTheWay = max(in.inLine, inLine), 1; in.gate != nil && inLine > w.gate.Late {
		in.gate.HeldUp(now, in.admittedAt) // its end may be seconds away
	}
}

// keep follows each step of a read, whose calls may be long. One that has turned to another keeper may be waiting for a range that is down.
func (w *Whole) keep(read *Env) {
	if read.Now < w.keptAt+flow.Late || read.Tally.Hedges+read.Tally.Retries > 0 {
		return
	}
	w.Router.mu.Lock()
	defer w.Router.unlock(read.Now)
	if w.keptAt = read.Now; w.holds(read.Now) {
		w.gate.Keep(read.Now, &w.entrance.ticket)
	}
}

// holds takes the place from a query that has proved vast, or a few such would keep all others out.
func (w *Whole) holds(now time.Duration) bool {
	if in := &w.entrance; now >= in.admittedAt+2*DefaultPatience {
		in.report(now)
		in.pass(now)
	}
	return w.entrance.gate != nil
}
