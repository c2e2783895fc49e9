package store

import (
	"testing"

	"meterline/internal/points/keys"
)

// A survey may drop a copy just after a scan has begun. The scan still has it, and so must not pass.
func TestAScanWouldGiveWhatWasDeletedAfterItBegan(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		r := newRig(t, Options{})
		if r.write(at(seriesKey(1, 49, "kw"), epoch, 1)); flushed {
			r.flush()
		}
		scan, err := r.store.Scan(wholeMeter("49").Selection)
		must(t, err)
		r.delete(wholeMeter("49"))
		settle(t, r.engine)
		for from, want := range map[int64]bool{epoch: true, epoch + 1: false} {
			if got, err := scan.WouldGive(keys.Everything, from, keys.MaxTime); err != nil || got != want {
				t.Errorf("flushed %v, from %d: %v, %v", flushed, from, got, err)
			}
		}
		scan.Close()
	}
}
