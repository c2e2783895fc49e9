package peers

import (
	"testing"
	"time"

	"meterline/internal/cluster"
)

func TestSilenceKeepsTimeWhateverTheHeartbeat(t *testing.T) {
	for _, interval := range []time.Duration{20 * time.Millisecond, beat, time.Second} {
		table := New(nodeA, 1, interval, 0)
		table.Watch([]cluster.Node{nodeB})
		for now := RestTick; now <= time.Minute; now += RestTick {
			table.Tick(now)
		}
		if silence := table.Silence("b"); silence != time.Minute {
			t.Errorf("with a heartbeat of %v, a minute's silence counts as %v", interval, silence)
		}
	}
}
