package write

import (
	"fmt"
	"slices"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// A loss that is left out is not told to the ranges, once the client has told them of the others.
func TestAWriterRaisesTheAlarmForEveryLossThoughTheirGapsAreLumped(t *testing.T) {
	e := new(NewWriter(new(route.Router), nil).NewJob(nil))
	g := &Registration{job: e, Notify: true, rounds: new(Rounds)}
	g.lookUp = g.newLookUp()
	var met []scan.LossID
	for i := range scan.MaxGaps + 3 {
		met = append(met, scan.LossID{In: cluster.RangeID(1 + i), Epoch: 16})
		g.lookUp.aside.Skip(scan.Gap{Span: keys.Directory(fmt.Sprint(i)), Lost: true, Loss: met[i]})
	}
	if !g.stepLookUp() {
		t.Fatalf("the look-up has not ended: %v", g.failure)
	}
	for _, loss := range met {
		if !slices.Contains(g.alarm.losses, loss) {
			t.Errorf("no alarm for the loss in range %s", loss.In)
		}
	}
}
