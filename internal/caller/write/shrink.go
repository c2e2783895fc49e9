package write

import (
	"cmp"
	"time"

	"meterline/internal/cluster/whereabouts"
)

// A busy leader soon forgets which keys were written, and then refuses any piece with such times that was on its way meanwhile.
// One that takes over slowRepeat to send again would fare no better however often it came, so it goes in parts, down to leastShrunk bytes.
const slowRepeat, leastShrunk = 2 * time.Second, 8 << 10

// shrinkIfSlow is for a piece that has just been refused.
func (r *Rounds) shrinkIfSlow(p *Piece) {
	took := r.Job.Now - cmp.Or(p.refusedAt, r.Job.Now)
	slow := took > slowRepeat
	if p.refusedAt = r.Job.Now; !slow || len(p.Batch)/4 < leastShrunk || p.InDoubt() || r.Kind != whereabouts.Points {
		return
	}
	p.shrinkBy = r.Job.Now + took
}

// awaitsShrinking holds such a piece back until its attempts at other seats have ended, or have had as long as the leader's took.
// One that went again at once would always have some open, and could never be cut.
func (r *Rounds) awaitsShrinking(p *Piece) bool {
	if p.shrinkBy == 0 {
		return false
	}
	if len(p.open) > 0 && !r.Job.Due(p.shrinkBy) {
		return true
	}
	if p.shrinkBy, p.refusedAt = 0, r.Job.Now; len(p.open) == 0 && !p.MaybeSaved() {
		// Its rest may share a range with what an earlier piece left.
		r.shrunkBytes, r.singly = len(p.Batch)/4, true
		p.Batch, p.size = nil, unsized
	}
	return false
}
