package route

import (
	"fmt"
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// A loss that is left out is not told to the ranges, once the client has told them of the others.
func TestAWriterRaisesTheAlarmForEveryLossThoughTheirGapsAreLumped(t *testing.T) {
	e := &env{router: new(Router)}
	g := &registration{env: e, notify: true, rounds: new(rounds)}
	g.lookUp = g.newLookUp()
	var met []lossID
	for i := range MaxGaps + 3 {
		met = append(met, lossID{in: cluster.RangeID(1 + i), epoch: 16})
		g.lookUp.query.skip(Gap{Span: keys.Directory(fmt.Sprint(i)), Lost: true, loss: met[i]})
	}
	if !g.stepLookUp() {
		t.Fatalf("the look-up has not ended: %v", g.failure)
	}
	for _, loss := range met {
		if !slices.Contains(g.alarm.losses, loss) {
			t.Errorf("no alarm for the loss in range %s", loss.in)
		}
	}
}
