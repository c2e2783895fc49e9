package sim

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/write"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// writeOnEightFeeders moves some meters to eight feeders in one write, on slow disks. One turn then takes about a quarter of a write's time.
func writeOnEightFeeders(t *testing.T, meters int, prepare func(*client)) error {
	return symptomOf(t, calm, func(w *world) error {
		j := w.newJoiners(declared.IDsUnique)
		j.declare(1, declared.IDsUnique)
		var before, points []point
		for i, right := 0, pointsRange; i < 8; i++ {
			feeder := strconv.Itoa(20 + i)
			right = w.splitAt(right, keys.Feeders(feeder, feeder).Start)
			before, points = append(before, j.point("10", i%meters, 0)), append(points, j.point(feeder, i%meters, 0))
		}
		j.mustWrite(before[:meters]...)
		w.shape.leastSync = 100 * time.Millisecond
		prepare(j.clients[0])
		err := w.await(func(then func(error)) { j.write(j.clients[0], points, then) })
		if err != nil && !errors.Is(err, write.ErrTimeout) {
			w.complain(err)
		}
		return err
	})
}

// A sender's own deadline is never put off.
func TestKnownBugTurnsOnSeveralFeedersUseUpAWritesTime(t *testing.T) {
	t.Parallel()
	must(t, writeOnEightFeeders(t, 8, func(*client) {}))
	knownbug.Shows(t, writeOnEightFeeders(t, 1, func(*client) {}))
}

func TestEachTurnOnSeveralFeedersRenewsTheUsualTimeOfAWrite(t *testing.T) {
	t.Parallel()
	must(t, writeOnEightFeeders(t, 1, func(c *client) { c.leastStride = write.LeastStride }))
}
