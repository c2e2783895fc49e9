package replica

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// takeSample answers a piece that is a presplit.Sample. A refusal holds up the write that it was taken from.
func (s *seat) takeSample(w *Write) protocol.WriteResult {
	_, planned := s.state.Presplit.Get()
	if !planned && !s.presplitOnce && len(s.silentSeats()) == 0 {
		s.leader.samples.Add(s.host.now, w.Batch, w.SampleWeight)
	}
	if planned || s.leader.samples.Holds(s.host.now) {
		return protocol.WriteResult{Fault: s.fault(protocol.Overloaded, protocol.Presplitting)}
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
