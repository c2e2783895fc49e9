package sim

import (
	"time"
)

const proofTimeout = 5 * time.Second

// prove does what package server does for the records of whereabouts, with a pause in which the proof can go stale.
func (m *machine) prove() {
	w, p := m.w, m.process
	due := m.node.Seats.DueProofs()
	if len(due) == 0 || w.unproving || p.prover != nil && p.prover.busy {
		return
	}
	if p.prover == nil {
		p.prover = w.newClient()
	}
	proof := pick(w, due...)
	op := p.prover.router.Prove(p.prover, proof.Span, pick(w, 2, 1000), proofTimeout)
	p.prover.run(op, proofTimeout, func() {}, func() {
		if proof.Span = op.Proven(); op.Err() == nil && m.process == p {
			w.counts["proofs"]++
			m.after(w.upTo(pick(w, time.Millisecond, time.Second)), func() { m.node.Seats.Prove(m.clock(), proof) })
		}
	})
}
