package route

import (
	"testing"
	"time"

	"meterline/internal/wire/protocol"
)

func TestClientsOfOneKeeperSpaceTheirWavesByTheirNumber(t *testing.T) {
	var each throng
	gap := maxWaveGap
	for _, c := range []struct {
		clients     int
		least, most time.Duration
	}{{20, 30, 30}, {70, 54, 62}, {200, 155, 175}, {5000, 195, 200}, {20, 30, 30}} {
		for range 40 {
			each.gathered = uint32(time.Duration(c.clients) * protocol.MaxGathering / gap)
			gap = max(each.nextGap(gap), maxWaveGap)
		}
		if gap < c.least*time.Millisecond || gap > c.most*time.Millisecond {
			t.Errorf("%d clients send waves %v apart", c.clients, gap)
		}
	}
}
