package pin

import (
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// A lease outlasts several renewals that are lost.
	renewEvery = protocol.PinLease / 6
	// passEvery is how often the ranges that have been read are let go.
	passEvery = time.Second
)

// Keeping is an Operation that tells the nodes which pins are still wanted. It cannot fail, since a pin that is lost fails its read, and any other lapses.
type Keeping struct {
	route.Env
	pins  *Set
	round *round
	// last says that it is to end with its round.
	last, done bool
	// late are the nodes that a Release has not waited for, and its Sequel does.
	late    []string
	patient bool
	// told is the key that the nodes have been told was passed.
	told            keys.Key
	passAt, renewAt time.Duration
}

// Renewal is to run beside the reads, whose caller may be slow. It ends with the Release.
func (p *Set) Renewal(r *route.Router, network route.Network) *Keeping {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wake = network.Wake
	return &Keeping{Env: route.Env{Router: r, Net: network}, pins: p}
}

// Release lets go of them all. It waits only briefly for the nodes.
func (p *Set) Release(r *route.Router, network route.Network) *Keeping {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.passed = keys.Everything.End; p.wake != nil {
		p.wake()
	}
	return &Keeping{Env: route.Env{Router: r, Net: network}, pins: p, last: true, late: p.nodes}
}

// GiveBack implements route.Lease.
func (k *Keeping) GiveBack(network route.Network) route.Operation {
	if k.last {
		return nil
	}
	return k.pins.Release(k.Router, network)
}

// Sequel takes an ended Release, and returns one that waits longer for the nodes that it has not heard from. It is nil if there are none.
func (k *Keeping) Sequel() func(route.Network) route.Operation {
	if len(k.late) == 0 {
		return nil
	}
	return func(network route.Network) route.Operation {
		return &Keeping{Env: route.Env{Router: k.Router, Net: network}, pins: k.pins, last: true, late: k.late, patient: true}
	}
}

// Step implements route.Operation.
func (k *Keeping) Step(now time.Duration) {
	if k.done {
		return
	}
	k.Begin(now)
	k.pins.mu.Lock()
	passed := k.pins.passed
	k.pins.mu.Unlock()
	switch {
	case k.last && k.round == nil:
		k.tell(k.late, nil)
	case k.last:
	case passed == keys.Everything.End:
		k.Close(nil)
		return
	case k.renewAt == 0:
		k.passAt, k.renewAt = now+passEvery, now+renewEvery
	case k.Due(k.renewAt):
		k.renewAt = now + renewEvery
		k.pass(passed, k.pins.nodes)
	case k.Due(k.passAt):
		k.pass(passed, k.holdersBefore(passed))
	}
	if k.round == nil {
		return
	}
	k.round.collect()
	if k.patient && (len(k.round.calls) == 0 || k.round.hasLasted(k.Router.Patience())) || k.last && !k.patient && k.round.awaitsOnlyStragglers(k.Router.Silence()) {
		k.late = nil
		for _, call := range k.round.calls {
			k.late = append(k.late, call.Addr)
		}
		k.Close(nil)
	}
}

// holdersBefore returns the nodes of the stretches that have been passed since they were last told.
func (k *Keeping) holdersBefore(passed keys.Key) (nodes []string) {
	rest := k.pins.from(k.told)
	for i := range len(rest) - len(k.pins.from(passed)) {
		nodes = append(nodes, route.Addresses(&rest[i].route)...)
	}
	return nodes
}

func (k *Keeping) pass(passed keys.Key, nodes []string) {
	if k.passAt = k.Now + passEvery; len(nodes) > 0 {
		k.told = passed
		k.tell(nodes, []keys.Span{{Start: passed, End: keys.Everything.End}})
	}
}

func (k *Keeping) tell(nodes []string, kept []keys.Span) {
	k.round.close()
	k.round = newRound(&k.Env, protocol.PinRequest{Query: k.pins.query, Step: protocol.PinKeep, Spans: kept}, nodes, func(addr string) bool {
		return k.pins.ids == nil || k.pins.ids[addr] != 0
	})
}

// Done implements route.Operation.
func (k *Keeping) Done() bool { return k.done }

// Err implements route.Operation.
func (*Keeping) Err() error { return nil }

// Close implements route.Operation.
func (k *Keeping) Close(error) {
	k.done = true
	k.round.close()
}
