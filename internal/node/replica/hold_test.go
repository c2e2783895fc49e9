package replica

import (
	"testing"
	"time"

	"meterline/internal/cluster/receipts"
	"meterline/internal/node/replica/rangestate"
)

func TestGatheredPiecesOfOneBeatAreProposedTogether(t *testing.T) {
	const start, hold = time.Second, 30 * time.Millisecond
	h := &Host{now: start, hold: hold}
	piece := func() Write { return Write{Write: rangestate.Write{Tickets: new(receipts.Tickets)}, queuedAt: h.now} }
	first, second, firsts := &seat{host: h}, &seat{host: h}, []Write{piece()}
	if h.mayPropose(first, firsts) {
		t.Fatal("the first piece was not held")
	}
	h.now += hold / 2
	seconds := []Write{piece()}
	if h.mayPropose(second, seconds) {
		t.Fatal("the second piece was not held")
	}
	if !h.mayPropose(&seat{host: h}, []Write{piece(), {queuedAt: h.now}}) {
		t.Error("a direct write was held")
	}
	if at := h.gatheredWave.nextAt; at != start+hold {
		t.Fatalf("they are held until %v", at)
	}
	h.now = start + hold
	if h.releaseWrites(); len(h.dirty) != 2 || !h.mayPropose(first, firsts) || !h.mayPropose(second, seconds) {
		t.Error("they did not go when the first had had its wait")
	}
	if h.now, h.hold = 2*start, 0; !h.mayPropose(first, []Write{piece()}) {
		t.Error("a machine with few partners held a piece")
	}
}
