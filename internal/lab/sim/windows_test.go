package sim

import (
	"sync/atomic"
	"testing"
	"time"
)

var windowBugs = []plantedBug{
	{
		name: "close a hole's earlier times with its first window", file: "storage/store/holes.go", old: "h.between(keys.MinTime, filled.From),",
		new: "h.between(map[bool]int64{false: keys.MinTime, true: keys.MaxTime}[BUG], filled.From),", story: "TestStormsOverCopiesInWindows",
	},
	{
		name: "take a block's other times with its window", file: "storage/store/fill.go", old: "	runs := run.Clip(run.Except(&all, otherTimes), wanted)",
		new: "if BUG {\notherTimes = nil\n}\nruns := run.Clip(run.Except(&all, otherTimes), wanted)", story: "TestABlockThatSticksOutOfItsWindowUndoesNoCorrection", beside: true,
	},
}

// With readings hours apart and pieces this small, each file is a window of its own, and old ones are tiled.
func TestStormsOverCopiesInWindows(t *testing.T) {
	t.Parallel()
	var windows atomic.Int64
	storm := func(w *world) {
		s := &w.shape
		s.store.FillBytes, s.store.TiledSeries, s.store.SlicePoints, s.store.TilePoints = pick[int64](w, 1, 300), 2, 1, 2
		s.interval, s.tuning.CheckpointBytes, s.policy.RepairAfter = pick(w, time.Hour, 9*time.Hour), min(s.tuning.CheckpointBytes, 2000), time.Second
		s.faults = append(s.faults, destroy, destroy, stirRanges, crashInDiskStep)
		w.scaleIndexLife()
		w.found()
		a := w.hireAdmin()
		a.active = true
		a.work()
		w.storm()
		a.active = false
		w.heal()
		if !w.runUntil(healLimit, func() bool { return a.idle }) {
			w.failf("the admin's last act never ended")
		}
		w.requirePurge(purgeLimit, true)
		w.requireService("after healing")
		windows.Add(int64(w.counts["copies of earlier windows"]))
	}
	t.Cleanup(func() {
		if windows.Load() < 100 && *storySeeds >= 8 {
			t.Errorf("only %d copies went on to an earlier window", windows.Load())
		}
	})
	playSeeds(t, storm)
}
