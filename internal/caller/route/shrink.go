package route

import (
	"time"

	"meterline/internal/cluster/whereabouts"
)

// A busy leader soon forgets which keys were written, and then turns back any piece with such times that was on its way meanwhile.
// One that takes over slowRepeat to send again would fare no better however often it came, so it goes in parts, down to leastShrunk bytes.
const slowRepeat, leastShrunk = 2 * time.Second, 8 << 10

// shrinkIfSlow is for a piece that has just been turned back.
func (r *rounds) shrinkIfSlow(p *piece) {
	slow := p.turnedBackAt != 0 && r.env.now > p.turnedBackAt+slowRepeat
	if p.turnedBackAt = r.env.now; !slow || len(p.batch)/4 < leastShrunk || len(p.open) > 0 || p.maybeSaved() || r.kind != whereabouts.Points {
		return
	}
	// Its rest may share a range with what an earlier piece left.
	r.shrunkBytes, r.singly = len(p.batch)/4, true
	p.batch, p.sized = nil, false
}
