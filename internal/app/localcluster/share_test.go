package localcluster

import (
	"testing"
	"time"
)

func TestOnlyLargeClustersAreSlowed(t *testing.T) {
	for _, c := range []struct {
		cores, nodes int
		want         Share
	}{
		{32, 5, Share{Cores: 6}},
		{2, 100, Share{Cores: 2}},
		{256, 101, Share{Cores: 2, Heartbeat: 250 * time.Millisecond}},
		{32, 1000, Share{Cores: 1, Heartbeat: time.Second}},
		{16, 1000, Share{Cores: 1, Heartbeat: 2 * time.Second}},
	} {
		if got := ShareOf(c.cores, c.nodes); got != c.want {
			t.Errorf("%d nodes on %d cores get %+v, not %+v", c.nodes, c.cores, got, c.want)
		}
	}
}
