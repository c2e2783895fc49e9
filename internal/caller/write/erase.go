package write

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// erasesAtOnce bounds the ranges that an Erase deals with at a time.
const erasesAtOnce = 64

// firstHold is how long writes wait for a delete. It outlasts the pause that another delete may cause, and doubles once they have overtaken it.
const firstHold = protocol.MaxHold / 2

// ErrOvertaken is the cause of a delete whose tickets no longer stand.
var ErrOvertaken = errors.New("what it would change may have changed since it was prepared")

// Ticket lets a delete remove the points in some spans of one range, as long as none has been written since.
type Ticket struct {
	ID    protocol.Ticket
	Spans []keys.Span
}

// steps says which of a delete's two calls to each range an Erase makes.
type steps uint8

const (
	bothSteps steps = iota
	onlyGetTickets
	onlyUseTickets
)

// Erase brings a delete, a change of retention or a restore's mark to every range that holds some of its keys.
// It goes on with the others while one range fails, and gives up when none has made progress for a while.
type Erase struct {
	route.Env
	request  protocol.EraseRequest
	patience time.Duration
	// progressAt is the reading of Env.Waited when a range last took its part.
	progressAt time.Duration
	parts      []*erasePart
	steps      steps
	tickets    []Ticket
	// touched means that some range has taken its part, or may have.
	touched, done bool
	err           error
	found         Restores
	// earliest is the lowest horizon that a range has answered with.
	earliest *int64
	// rule is the latest that a range has answered with.
	rule turns.Rule
	// index is the entry that a range last answered with.
	index whereabouts.Stamp
	// inOrder is set by StepInOrder.
	inOrder bool
	// onsets are those of a yield.
	onsets onsets
}

// erasePart is the keys that are left to do in one range, or in a stretch whose ranges are not yet known.
type erasePart struct {
	delivery
	spans []keys.Span
	// since is below the log index of every attempt. It is one of range sinceIn, which is zero if it is to be renewed.
	since     whereabouts.Stamp
	sinceIn   cluster.RangeID
	ticket    protocol.Ticket
	overtaken int
	attempts  []eraseAttempt
}

type eraseAttempt struct {
	call  *route.Call
	route *cluster.Route
	// spans is how many of the part's it covers.
	spans int
}

// Erase prepares a request, whose spans may lie in any ranges.
func (r *Writer) Erase(net route.Network, request protocol.EraseRequest, patience time.Duration) *Erase {
	e := &Erase{Env: route.Env{Router: r.router, Net: net}, request: request, patience: patience}
	if spans := keys.Spans(request.Spans).Disjoint(); len(spans) > 0 {
		e.parts = []*erasePart{{spans: spans}}
	}
	return e
}

// StepInOrder prepares a step of retention that goes to one range after another, and takes none further than those before it.
func (r *Writer) StepInOrder(net route.Network, request protocol.EraseRequest, patience time.Duration) *Erase {
	request.Retention = new(*request.Retention)
	e := r.Erase(net, request, patience)
	e.inOrder = true
	return e
}

// Reached returns the time that the ranges of such a step have all reached, or zero if one holds a later setting.
func (e *Erase) Reached() int64 { return e.request.Retention.Until }

// EarliestHorizon is that of the range which a retention has taken least far, or nil if none holds that setting.
func (e *Erase) EarliestHorizon() *int64 { return e.earliest }

// LatestRule is for a request with a rule of ids, and returns the latest that a range then held.
func (e *Erase) LatestRule() turns.Rule { return e.rule }

// Index is for a request to one range, and returns the entry that its leader answered with.
func (e *Erase) Index() whereabouts.Stamp { return e.index }

func (e *Erase) noteReached(horizon *int64) {
	if setting := e.request.Retention; horizon == nil {
		setting.Until, e.parts = 0, e.parts[:1]
	} else {
		setting.Until = min(setting.Until, *horizon+int64(setting.Period))
	}
}

// GetTickets prepares an Erase that removes nothing, and ends with the Tickets for a delete.
func (r *Writer) GetTickets(net route.Network, request protocol.EraseRequest, patience time.Duration) *Erase {
	e := r.Erase(net, request, patience)
	e.steps = onlyGetTickets
	return e
}

// Tickets returns those got so far.
func (e *Erase) Tickets() []Ticket { return e.tickets }

// UseTickets prepares the delete that they were got for. It gets no others, and so may fail with ErrOvertaken.
func (r *Writer) UseTickets(net route.Network, request protocol.EraseRequest, tickets []Ticket, patience time.Duration) *Erase {
	e := &Erase{Env: route.Env{Router: r.router, Net: net}, request: request, patience: patience, steps: onlyUseTickets}
	for _, t := range tickets {
		e.parts = append(e.parts, &erasePart{spans: slices.Clone(t.Spans), ticket: t.ID})
	}
	return e
}

// Step takes in replies and makes the calls that are due.
func (e *Erase) Step(now time.Duration) {
	if e.done {
		return
	}
	e.Begin(now)
	e.Deadline = now + e.patience
	atOnce := erasesAtOnce
	if e.inOrder {
		atOnce = 1
	}
	for i := 0; i < min(len(e.parts), atOnce); i++ {
		if err := e.advance(e.parts[i]); err != nil {
			e.Close(err)
			return
		}
		if len(e.parts[i].spans) == 0 {
			e.hangUp(e.parts[i])
			e.parts = slices.Delete(e.parts, i, i+1)
			i--
		}
	}
	if len(e.parts) == 0 || e.Due(now+e.progressAt+e.patience-e.Waited) {
		e.Close(route.ErrUnavailable)
	}
}

func (e *Erase) advance(p *erasePart) error {
	for i := 0; i < len(p.attempts); i++ {
		if a := p.attempts[i]; a.call.HasOutcome() {
			p.attempts, p.open = slices.Delete(p.attempts, i, i+1), slices.Delete(p.open, i, i+1)
			if err := e.receive(p, a); err != nil || len(p.spans) == 0 {
				return err
			}
			i = -1
		}
	}
	if err := p.Search.Collect(); err != nil {
		return err
	}
	p.First = p.spans[0].Start
	at := e.Router.Lookup(p.First)
	e.cut(p, at.Span.End)
	if e.steps == onlyUseTickets && p.ticket == 0 {
		return ErrOvertaken
	}
	if at.Route == nil {
		p.Route = nil
		p.locate(&e.Env)
		return nil
	}
	if p.Route == nil {
		p.Search.Close()
		p.Search = nil
	}
	to, ok := p.target(&e.Env, at.Route)
	if !ok {
		if p.failures > 0 && len(p.open) == 0 {
			return p.complaints.Denial()
		}
		return nil
	}
	if p.sinceIn != at.Route.ID {
		// Success shuts out only the copies with no later Since, so an earlier attempt's would no longer do.
		e.hangUp(p)
		p.sinceIn, p.since = at.Route.ID, at.Committed()
	}
	request := e.request
	request.Range, request.Relay, request.Since, request.Ticket = p.sinceIn, to.relay, p.since, p.ticket
	if request.Method() == protocol.MethodTicket {
		request.Note, request.Hold = "", firstHold<<min(p.overtaken, 1)
	}
	covered := request.Room(p.spans)
	if request.Spans = p.spans[:covered]; request.Mark != nil || request.OfFences() {
		// The spans only pick the ranges. Each takes a restore's whole order, and answers with all its marks.
		request.Spans, covered = []keys.Span{keys.Spans(p.spans).Hull()}, len(p.spans)
	}
	request.Onsets = e.onsets.ofSpans(request.Spans)
	call := e.Send(&route.Call{Addr: to.addr, Method: request.Method(), Class: flow.Write}, &request)
	p.attempts = append(p.attempts, eraseAttempt{call, at.Route, covered})
	p.sent(&e.Env, call)
	return nil
}

// cut gives the keys from a range's end on to a part of their own.
func (e *Erase) cut(p *erasePart, end keys.Key) {
	at := sort.Search(len(p.spans), func(i int) bool { return end.Less(p.spans[i].End) })
	if at == len(p.spans) {
		return
	}
	left, right := slices.Clone(p.spans[:at]), p.spans[at:]
	if right[0].Start.Less(end) {
		left, right[0].Start = append(left, keys.Span{Start: right[0].Start, End: end}), end
	}
	// Replies to the open attempts would be about other keys than the part now has.
	e.hangUp(p)
	p.spans, p.ticket, e.parts = left, 0, append(e.parts, &erasePart{spans: right})
	if e.inOrder {
		slices.SortFunc(e.parts, func(a, b *erasePart) int { return a.spans[0].Start.Compare(b.spans[0].Start) })
	}
}

func (e *Erase) receive(p *erasePart, a eraseAttempt) error {
	var result protocol.WriteResult
	call, fault := a.call, &result.Fault
	answered := call.Decode(&result)
	e.End(call)
	if call.Method != protocol.MethodTicket {
		e.touched = e.touched || answered && !savedNothing(fault.Code) || !answered && call.Failure == route.Broken
	}
	if !answered {
		if p.complaints.Failed(call); call.Failure == route.Busy {
			p.recheckLeader(&e.Env)
			p.pause(&e.Env, flow.MaxPause)
		} else {
			p.passOver(call.Addr)
		}
		return nil
	}
	e.Router.Learn(call.Addr, fault.Routes...)
	leader := leaderBehind(call.Addr, &result)
	switch fault.Code {
	case protocol.OK:
		e.Router.HeardFromLeader(a.route, leader, result.Index)
		if e.index = result.Index; result.Horizon != nil && (e.earliest == nil || *result.Horizon < *e.earliest) {
			e.earliest = result.Horizon
		}
		if rule, _ := result.Rule.Get(); rule.Version > e.rule.Version {
			e.rule = rule
		}
		if e.found.add(&result); e.inOrder {
			e.noteReached(result.Horizon)
		}
		e.hangUp(p)
		if call.Method == protocol.MethodTicket && e.steps == bothSteps {
			p.ticket, p.tried = result.Ticket, nil
			return nil
		}
		if e.steps == onlyGetTickets {
			e.tickets = append(e.tickets, Ticket{result.Ticket, p.spans[:a.spans]})
		}
		*p, e.progressAt = erasePart{spans: p.spans[a.spans:]}, e.Waited
	case protocol.Overtaken:
		e.hangUp(p)
		p.complaints.Note(call.Addr, route.FaultText(*fault))
		p.ticket, p.overtaken = 0, p.overtaken+1
	case protocol.Invalid:
		return fmt.Errorf("%w: %s", route.ErrInvalid, route.FaultText(*fault))
	case protocol.Restoring, protocol.Fenced:
		return refusalByRestore(*fault)
	case protocol.Outdated, protocol.Overloaded:
		e.Router.HeardFromLeader(a.route, leader, result.Index)
		if p.complaints.Note(call.Addr, route.FaultText(*fault)); fault.Code == protocol.Outdated {
			p.sinceIn = 0
		}
		p.pause(&e.Env, flow.MaxPause)
	case protocol.NotLeader:
		p.failed(call.Addr, route.FaultText(*fault))
		p.referred(&e.Env, fault.Routes)
	default:
		p.failed(call.Addr, route.FaultText(*fault))
	}
	return nil
}

func (e *Erase) hangUp(p *erasePart) {
	for _, call := range p.open {
		e.touched = !call.Stream.Withdraw() && call.Method != protocol.MethodTicket || e.touched
		e.End(call)
	}
	p.Search.Close()
	p.attempts, p.open, p.Search, p.NextAt, p.relayed = nil, nil, nil, 0, false
}

// Done reports whether it has ended.
func (e *Erase) Done() bool { return e.done }

// Err is nil if every range has taken its part. Otherwise it is an *EraseError.
func (e *Erase) Err() error { return e.err }

// Close ends it. What has been sent may still take effect, but a delete removes no point that is written from now on.
func (e *Erase) Close(cause error) {
	if e.done {
		return
	}
	if e.done = true; len(e.parts) == 0 {
		return
	}
	if cause == nil {
		cause = errors.New("abandoned")
	}
	first := e.parts[0]
	if _, refused := errors.AsType[*RestoreError](cause); !refused && !errors.Is(cause, route.ErrDenied) && !errors.Is(cause, route.ErrInvalid) && !errors.Is(cause, ErrOvertaken) {
		cause = fmt.Errorf("%w: %s", cause, first.describe())
	}
	failure := &EraseError{Cause: cause}
	for _, p := range e.parts {
		e.hangUp(p)
		failure.Left = append(failure.Left, p.spans...)
	}
	failure.Left, failure.Touched, e.err = keys.Spans(failure.Left).Disjoint(), e.touched, failure
}

// EraseError says how far an Erase got.
type EraseError struct {
	// Left are the keys that no range has confirmed. Touched is false if nothing has changed, or ever will.
	Left    []keys.Span
	Touched bool
	Cause   error
}

func (e *EraseError) Error() string { return e.Cause.Error() }
func (e *EraseError) Unwrap() error { return e.Cause }
