package pin

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// Answers are weighed at most so often while a round waits for more.
	weighEvery = 20 * time.Millisecond
	// maxSearches bounds the searches for ranges that no node has answered for.
	maxSearches = 8
	// movePatience bounds the attempts that meet a stir.
	movePatience = 30 * time.Second
)

// Order says what to pin.
type Order struct {
	// Spans are of points, or all the keys of exchanges, and need not be in order. From and To bound the times that will be read.
	Spans    keys.Spans
	From, To int64
	// IsDown, if set, names keys that have been waited for in vain, and are not to be again.
	IsDown func(keys.Span) bool
	// For is set in a gateway, whose callers each have their own allowance of pins.
	For protocol.TokenName
}

// Taking is the Operation that takes a Set. Keys that cannot be pinned in the router's patience fail only the reads that come to them.
type Taking struct {
	route.Env
	request protocol.PinRequest
	down    func(keys.Span) bool
	user    protocol.TokenName
	// rounds are those of the present attempt, of which the last is under way. If there are none, the next begins at retryAt.
	rounds []*round
	// nodes are all that any attempt has asked.
	nodes   []string
	retryAt time.Duration
	// evidence has the first weighed answers of the present round. More may be weighed at weighAt.
	evidence *evidence
	weighed  int
	weighAt  time.Duration
	// lackedSince is the reading of env.Waited at the start of the first of the attempts in a row that have lacked some keys, if lacks is set.
	lackedSince time.Duration
	lacks       bool
	searches    []search
	pins        *Set
	done        bool
	err         error
}

// search is for the range of a key that no node has answered for.
type search struct {
	key keys.Key
	*route.Search
}

// Take prepares a Taking. It is for nodes that speak version 6.
func Take(router *route.Router, net route.Network, order Order) *Taking {
	spans := keys.Union(order.Spans)
	if len(spans) > protocol.MaxPinSpans {
		spans = []keys.Span{keys.Spans(spans).Hull()}
	}
	return &Taking{
		Env: route.Env{Router: router, Net: net}, down: order.IsDown, user: order.For, evidence: newEvidence(spans),
		request: protocol.PinRequest{Spans: spans, Query: protocol.PinID(router.NewID()), From: order.From, To: order.To},
	}
}

// Step implements route.Operation.
func (p *Taking) Step(now time.Duration) {
	if p.done {
		return
	}
	p.Begin(now)
	for _, s := range p.searches {
		if err := s.Collect(); err != nil {
			p.Close(err)
			return
		}
		s.Ask()
	}
	if len(p.rounds) == 0 && p.Waited >= p.Router.Patience()+movePatience {
		p.Close(fmt.Errorf("%w: readings kept moving for %s, in spite of this query's holds; ask again", route.ErrUnavailable, movePatience))
	} else if len(p.rounds) == 0 && p.Due(p.retryAt) {
		p.beginAttempt()
	}
	for len(p.rounds) > 0 && !p.done && p.advance() {
		p.endRound()
	}
}

func (p *Taking) beginAttempt() {
	nodes := slices.Clone(p.nodes)
	for _, span := range p.request.Spans {
		for !span.Empty() {
			at := p.Router.Lookup(span.Start)
			if span.Start = at.Span.End; at.Route != nil {
				nodes = append(nodes, route.Addresses(at.Route)...)
			}
		}
	}
	p.request.Attempt++
	p.evidence.clear()
	p.beginRound(nodes, allPrompt)
}

func (p *Taking) beginRound(nodes []string, prompt func(string) bool) {
	p.request.Step = protocol.PinMark + protocol.PinStep(len(p.rounds))
	request := p.request
	if request.Step == protocol.PinTake && p.user != "" {
		_ = request.For.Set(p.Router, p.user) // before version 7 they share one allowance
	}
	p.rounds, p.weighed, p.weighAt = append(p.rounds, newRound(&p.Env, request, nodes, prompt)), 0, 0
}

// advance reports whether the present round has ended: every node has answered, or every key has an answer and the others have had their time.
func (p *Taking) advance() (ended bool) {
	r, step, grace := p.rounds[len(p.rounds)-1], p.request.Step, p.Router.Silence()
	r.collect()
	wantsLeaders := step == protocol.PinMark && p.request.Hold && !r.hasLasted(protocol.PinHold/2+grace)
	if step == protocol.PinTake {
		grace *= 2 // a keeper that is left out now is missed for the whole answer
	}
	if ended = len(r.calls) == 0 || r.hasLasted(p.Router.Patience()); !ended && (!r.awaitsOnlyStragglers(grace) || !p.Due(p.weighAt)) {
		return false
	}
	p.evidence.add(step, r.heard[p.weighed:])
	p.weighed, p.weighAt = len(r.heard), p.Now+weighEvery
	return ended || !slices.ContainsFunc(p.evidence.stretches, func(s stretchEvidence) bool {
		return s.last+1 == step && !p.isDown(s.span) || s.last == step && wantsLeaders && !s.led
	})
}

func (p *Taking) isDown(span keys.Span) bool { return p.down != nil && p.down(span) }

func (p *Taking) endRound() {
	step, last := p.request.Step, p.rounds[len(p.rounds)-1]
	last.close()
	p.nodes = p.rounds[0].asked
	var lacking []keys.Key
	stirred, unready := false, false
	for i := range p.evidence.stretches {
		s := &p.evidence.stretches[i]
		if stirred = stirred || s.stirred(step); s.last < step && !p.isDown(s.span) {
			lacking = append(lacking, s.span.Start)
		}
		unready = unready || step != protocol.PinMark && s.last == step && !s.ready
	}
	if wanting := unready || len(lacking) > 0; wanting && !p.lacks {
		p.lacks, p.lackedSince = true, p.rounds[0].since
	} else if !wanting && (stirred || step == protocol.PinCheck) {
		p.lacks = false
	}
	switch patient := p.Waited < p.lackedSince+p.Router.Patience(); {
	case stirred || patient && (unready || len(lacking) > 0):
		p.request.Hold = stirred || unready || p.request.Hold && len(lacking) == 0
		p.retry(lacking)
	case step != protocol.PinCheck:
		p.beginRound(p.nodes, last.answered())
	default:
		p.pins = p.makeSet()
		p.rounds = nil
		p.Close(nil)
	}
}

// retry gives up the attempt, and looks for the ranges of some keys meanwhile.
func (p *Taking) retry(lacking []keys.Key) {
	p.searches = slices.DeleteFunc(p.searches, func(s search) bool {
		found := !slices.Contains(lacking, s.key)
		if found {
			s.Close()
		}
		return found
	})
	for _, key := range lacking {
		if len(p.searches) < maxSearches && !slices.ContainsFunc(p.searches, func(s search) bool { return s.key == key }) {
			p.searches = append(p.searches, search{key, route.NewSearch(&p.Env, key)})
		}
	}
	p.rounds, p.retryAt = nil, p.Now+p.Pause(int(p.request.Attempt)-1, flow.MaxPause)
	p.StepAgain()
}

func (p *Taking) makeSet() *Set {
	pins := &Set{query: p.request.Query, ids: map[string]protocol.PinID{}, nodes: p.nodes, times: keys.Selection{From: p.request.From, To: p.request.To}}
	for _, each := range p.rounds[1].heard {
		pins.ids[each.addr] = each.Pins
	}
	for _, e := range p.evidence.stretches {
		s := stretch{route: cluster.Route{Descriptor: cluster.Descriptor{ID: e.in, Span: e.span, Seats: e.holders}}, earliest: e.earliest, latest: e.latest}
		if e.last != protocol.PinCheck {
			s.route.Seats, s.reason = nil, p.describe(e.span.Start, p.rounds[e.last])
		}
		pins.stretches = append(pins.stretches, s)
	}
	return pins
}

// describe says why a round has had no answer for a key.
func (p *Taking) describe(key keys.Key, r *round) string {
	holder := p.Router.Lookup(key).Route
	if holder == nil {
		return fmt.Sprintf("found no range that holds %s", key)
	}
	var heard route.Complaints
	for _, addr := range route.Addresses(holder) {
		heard = append(heard, r.troubles[addr]...)
	}
	if len(heard) == 0 {
		return fmt.Sprintf("range %s: no keeper has answered for it", holder.ID)
	}
	return route.DescribeRange(holder, heard)
}

// Set returns the pins, once the operation has ended. They need a Release even after an error, and otherwise a Renewal too.
func (p *Taking) Set() *Set { return p.pins }

// Done implements route.Operation.
func (p *Taking) Done() bool { return p.done }

// Err implements route.Operation.
func (p *Taking) Err() error { return p.err }

// Close implements route.Operation.
func (p *Taking) Close(cause error) {
	if p.done {
		return
	}
	p.done, p.err = true, cause
	if len(p.rounds) > 0 {
		p.rounds[len(p.rounds)-1].close()
		p.nodes = p.rounds[0].asked
	}
	if p.pins == nil {
		p.pins = &Set{query: p.request.Query, nodes: p.nodes}
	}
	for _, s := range p.searches {
		s.Close()
	}
}
