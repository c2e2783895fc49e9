package replica

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Proof is keys whose meters a leader must look up in the directory, before their range can say where they are.
type Proof struct {
	Range cluster.RangeID
	Span  keys.Span
	// Began is where the log was before the search.
	Began whereabouts.Stamp
}

// DueProofs lists what is unproven in the ranges that this machine leads.
func (h *Host) DueProofs() (due []Proof) {
	for _, s := range h.ordered {
		if s.leader == nil {
			continue
		}
		if span := s.state.Whereabouts.Unproven(s.state.Descriptor.Span); !span.Empty() {
			due = append(due, Proof{Range: s.rangeID, Span: span, Began: s.state.Stamp()})
		}
	}
	return due
}

// Prove proposes that a range's record is complete in a span. If that fails, the span stays due.
func (h *Host) Prove(now time.Duration, proof Proof) {
	h.now = now
	if s := h.seats[proof.Range]; s != nil && s.leader != nil {
		s.proposeChange(&rangestate.Change{Action: rangestate.Prove, Span: proof.Span, Number: uint64(proof.Began)})
	}
}

// sift finds, for the writes of the entry that has just been applied, the directory entries that may not be their meters' first. It returns nil if it cannot tell.
func (s *seat) sift(writes []Write, verdicts []rangestate.Verdict) (familiar [][]uint32) {
	if _, lossy := s.state.Loss(); !writes[0].Entries || s.store == nil || lossy {
		return nil
	}
	batches := make([]batch.Batch, len(writes))
	for i := range writes {
		if verdicts[i] == rangestate.Saved {
			batches[i] = writes[i].Batch
		}
	}
	return s.store.Sift(s.state.Applied.Index, batches)
}

// Whereabouts returns the range's record, for use with points that have already been read from the store.
// It is nil if the record has changed since the grant, as the store may then have points that the record is too old for.
func (g *ReadGrant) Whereabouts() *whereabouts.Record {
	if g.Store == nil || g.Store.Edition() != uint64(g.record.Version()) {
		return nil
	}
	return g.record
}
