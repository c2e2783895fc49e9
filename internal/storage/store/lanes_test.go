package store

import (
	"fmt"
	"slices"
	"testing"
)

var oneOff = seriesKey(1, 20, "kw")

// besideALongMerge has two layers in a long merge that has begun. Both span oneOff, and only the holder has it.
func besideALongMerge(t *testing.T, holder int) *rig {
	r := newRig(t, Options{FileBytes: 1 << 10, StepPoints: 1000})
	for i := range 2 {
		for meter := range 40 {
			if series := seriesKey(1, meter, "kw"); series != oneOff || i == holder {
				r.write(readings(series, epoch, epoch+hour, 5*second)...)
			}
		}
		r.store.Checkpoint(r.next())
	}
	drain(t, r.engine.Flush)
	drain(t, func() (bool, error) { return r.engine.CompactIn(Brief) })
	if _, err := r.engine.CompactIn(Long); err != nil || r.engine.long.running == nil {
		t.Fatalf("no long merge is running: %v", err)
	}
	return r
}

func TestADeleteThatLandsWhileTheBriefLanePlansLeavesALongMergeSound(t *testing.T) {
	for holder := -1; holder < 2; holder++ {
		t.Run(fmt.Sprint("the meter is in layer ", holder), func(t *testing.T) {
			r := besideALongMerge(t, holder)
			// CompactIn has found that the long merge may go on. The delete lands before it plans.
			r.delete(wholeMeter("20"))
			r.engine.HurryPurges()
			drain(t, r.engine.Flush)
			r.engine.brief.running, _ = r.engine.nextCompaction(Brief)

			long := r.engine.long.running
			if now := r.store.view.Load().layers; slices.ContainsFunc(long.reader.layers, func(l *layer) bool { return !slices.Contains(now, l) }) {
				t.Error("a layer was taken from under the long merge")
			}
			drain(t, func() (bool, error) { return r.engine.CompactIn(Long) })
			settle(t, r.engine)
			expectAll(t, r.store, r.model)
			if r.store.Status().Purging != 0 || r.filesHold(oneOff) {
				t.Error("the meter is not purged")
			}
		})
	}
}

func TestAMergeThatHasLostAnInputIsGivenUp(t *testing.T) {
	for lost := range 2 {
		r := besideALongMerge(t, -1)
		long, v := r.engine.long.running, r.store.view.Load().edit()
		twin := *long.reader.layers[lost]
		v.layers[slices.Index(v.layers, long.reader.layers[lost])] = &twin
		r.store.change(v)
		for r.engine.long.running == long {
			_, err := r.engine.CompactIn(Long)
			must(t, err)
		}
		if !slices.Equal(r.store.view.Load().layers, v.layers) {
			t.Errorf("without input %d, the merge changed the view", lost)
		}
		settle(t, r.engine)
		expectAll(t, r.store, r.model)
	}
}
