package store

import (
	"testing"

	"meterline/internal/points/keys"
)

func TestAScanGivesWayWithinAPieceAndHoldsUpNoFlushMeanwhile(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 1000, epoch-60*second, epoch, 10*second)...)
	sel := keys.All(keys.Feeders("1", "1"))
	sc, err := r.store.Scan(sel)
	must(t, err)
	defer sc.Close()
	yields := 0
	sc.SetYield(func() {
		yields++
		r.flush()
	}, nil)
	piece, err := sc.Next()
	must(t, err)
	if yields < 10 || piece.Runs < 1000 || !piece.Last {
		t.Errorf("it gave way %d times in a piece of %d runs", yields, piece.Runs)
	}
}
