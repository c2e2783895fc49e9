package store

import (
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

func TestTallyIsCloseForAWindowAcrossTwoBlocks(t *testing.T) {
	const series, blockPoints = 1000, 360
	sel := keys.Selection{From: 300, To: 660}
	var got tally
	for i := range int64(2 * series) {
		first := i % 2 * blockPoints
		got.add(&run.Run{First: first, Last: first + blockPoints - 1, Times: make([]int64, blockPoints)}, blockPoints, &sel)
	}
	if want := series * int(sel.To-sel.From); got.points < want*98/100 || got.points > want*102/100 {
		t.Errorf("got %d, want about %d", got.points, want)
	}
}
