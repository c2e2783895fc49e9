package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/internal/base/flow"
)

func TestAStuckDiskHoldsFewThreadsAndNoCoreAndThenRefuses(t *testing.T) {
	gate, disk, stuck := NewGate(), NewDisk(), make(chan struct{})
	var reading, congested atomic.Int64
	var scans sync.WaitGroup
	for range 10 * diskScans {
		scans.Go(func() {
			turn := gate.Enter(flow.Scan)
			defer turn.Leave()
			use := disk.Use(turn)
			defer use.End()
			if use.Wait(func() { reading.Add(1); <-stuck }); use.Congested() {
				congested.Add(1)
			}
		})
	}
	for began := time.Now(); disk.Busy(flow.Scan) == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("scans are never refused")
		}
	}
	gate.Enter(flow.Write).Leave()
	if reading.Load() > diskScans || disk.Busy(flow.Small) != 0 {
		t.Errorf("%d scans are at the disk, and small ones must wait %v", reading.Load(), disk.Busy(flow.Small))
	}
	close(stuck)
	if scans.Wait(); congested.Load() == 0 || disk.Busy(flow.Scan) != 0 {
		t.Errorf("%d scans saw the queue, and later ones must wait %v", congested.Load(), disk.Busy(flow.Scan))
	}
}
