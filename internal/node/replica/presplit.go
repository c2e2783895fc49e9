package replica

import (
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// A range makes no plan while a seat is down, and so holds no write. A silence of under downAfter may come of the very load that is to be held.
const downAfter = 3 * time.Second

// takeSample answers a piece that is a presplit.Sample. A refusal holds up the write that it was taken from.
func (s *seat) takeSample(w *Write) protocol.WriteResult {
	_, planned := s.state.Presplit.Get()
	isDown := func(other cluster.Seat) bool { return s.host.Peers.Silence(other.Node.Name) > downAfter }
	pool := &s.leader.samples
	if !planned && !s.presplitOnce && !slices.ContainsFunc(s.known().Seats, isDown) {
		pool.Add(s.host.now, w.Batch, w.SampleWeight)
	}
	switch holds := pool.Holds(s.host.now); {
	case planned || holds && pool.IsFull():
		return protocol.WriteResult{Fault: s.fault(protocol.Overloaded, protocol.Presplitting)}
	case holds:
		return protocol.WriteResult{Fault: s.fault(protocol.Overloaded, protocol.Sampling)}
	}
	return protocol.WriteResult{Index: s.state.Stamp()}
}

// BeginPresplit logs a plan. Each half of a split then has its part of that, until EndPresplit.
func (r *LedRange) BeginPresplit(plan presplit.Plan) bool {
	change := rangestate.Change{Action: rangestate.Presplit}
	if format.Put(&change.Plan, plan); !r.seat.proposeChange(&change) {
		return false
	}
	r.seat.leader.samples = presplit.Pool{}
	return true
}

// EndPresplit drops the range's plan, with any cuts that it has left.
func (r *LedRange) EndPresplit() bool {
	return r.seat.proposeChange(&rangestate.Change{Action: rangestate.Presplit})
}

// Presplits reports whether this machine leads a range that has a plan, or whose samples may soon make one.
func (h *Host) Presplits() bool { return h.anyAlert((*seat).presplits) }

func (s *seat) presplits() bool {
	return s.leader != nil && (!s.state.Presplit.IsZero() || s.leader.samples.Promising(s.host.now))
}
