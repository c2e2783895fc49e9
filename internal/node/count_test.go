package node

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/node/replica"
	"meterline/internal/node/replica/expiry"
)

func TestRetentionCountsOnWhileOnlyTheProcessIsDown(t *testing.T) {
	for boot, want := range map[string]expiry.Count{"same": {Version: 7, At: int64(3 * time.Hour)}, "another": {}} {
		disk := folderWithPoints(t, "ours")
		open := func(boot Boot) *Node {
			n, err := Open(Config{
				Disk: disk, Rand: rand.New(rand.NewPCG(1, 1)), Heartbeat: DefaultHeartbeat, Tuning: replica.DefaultTuning(), Logger: slog.New(slog.DiscardHandler),
				WallClock: func() int64 { return math.MaxInt64 }, Boot: boot,
			}, time.Second)
			if err != nil {
				t.Fatal(err)
			}
			return n
		}
		n := open(Boot{"same", time.Hour})
		n.Seats.Clock.Note(time.Second, expiry.Count{Version: 7, At: int64(time.Hour)})
		if err := errors.Join(n.SaveCount(n.Count(time.Minute)), n.Close()); err != nil {
			t.Fatal(err)
		}
		n = open(Boot{boot, 3 * time.Hour})
		if got, err := n.Seats.Clock.Count(time.Second), n.Close(); got != want || err != nil {
			t.Errorf("in %s run of the machine the count is %+v, want %+v: %v", boot, got, want, err)
		}
	}
}
