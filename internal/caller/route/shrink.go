package route

import (
	"cmp"
	"time"

	"meterline/internal/cluster/whereabouts"
)

// A busy leader soon forgets which keys were written, and then turns back any piece with such times that was on its way meanwhile.
// One that takes over slowRepeat to send again would fare no better however often it came, so it goes in parts, down to leastShrunk bytes.
const slowRepeat, leastShrunk = 2 * time.Second, 8 << 10

// shrinkIfSlow is for a piece that has just been turned back.
func (r *rounds) shrinkIfSlow(p *piece) {
	took := r.env.now - cmp.Or(p.turnedBackAt, r.env.now)
	slow := took > slowRepeat
	if p.turnedBackAt = r.env.now; !slow || len(p.batch)/4 < leastShrunk || p.inDoubt() || r.kind != whereabouts.Points {
		return
	}
	p.shrinkBy = r.env.now + took
}

// awaitsShrinking holds such a piece back until its attempts at other seats have ended, or have had as long as the leader's took.
// One that went again at once would always have some open, and could never be cut.
func (r *rounds) awaitsShrinking(p *piece) bool {
	if p.shrinkBy == 0 {
		return false
	}
	if len(p.open) > 0 && !r.env.due(p.shrinkBy) {
		return true
	}
	if p.shrinkBy, p.turnedBackAt = 0, r.env.now; len(p.open) == 0 && !p.maybeSaved() {
		// Its rest may share a range with what an earlier piece left.
		r.shrunkBytes, r.singly = len(p.batch)/4, true
		p.batch, p.sized = nil, false
	}
	return false
}
