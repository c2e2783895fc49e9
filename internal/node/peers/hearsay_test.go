package peers

import (
	"testing"
	"time"

	"meterline/internal/cluster"
)

func TestOneBrokenLinkDoesNotDateASilence(t *testing.T) {
	table := New(cluster.Node{Name: "a"}, 1, time.Second, time.Second)
	table.Watch([]cluster.Node{{Name: "gone"}})
	if table.IsDated("gone") {
		t.Error("a node that has just started would tell others of the silence")
	}
	for _, word := range []struct {
		teller     string
		away, want time.Duration
	}{
		{"cut off", time.Hour, time.Hour},
		{"b", time.Minute, time.Minute},
		{"b", time.Second, time.Minute},
		{"c", 2 * time.Minute, 2 * time.Minute},
	} {
		table.HearAway(word.teller, "gone", word.away)
		if got := table.Away("gone"); got != word.want {
			t.Errorf("after %+v it is %v", word, got)
		}
	}
}
