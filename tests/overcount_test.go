package tests

import (
	"testing"
	"time"
)

func TestStatusCountsEachRangeOnceJustAfterAKill(t *testing.T) {
	c := startCluster(t, setup{nodes: 7, splitBytes: smallRanges})
	c.fill(2)
	victim := c.settle()[0].leader
	kill(victim)
	most := 0
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(20 * time.Millisecond) {
		for _, n := range c.running() {
			if s, err := c.status(n); err == nil {
				most = max(most, s.Ranges)
			}
		}
	}
	if directory, points := c.allRanges(); most > len(directory)+len(points) {
		t.Errorf("status counted %d ranges of %d", most, len(directory)+len(points))
	}
}
