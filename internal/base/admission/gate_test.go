package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/flow"
)

func TestNoMoreRunThanThereAreCoresAndAllRun(t *testing.T) {
	g := NewGate()
	g.cores = 3
	var running, done atomic.Int64
	compute := func() {
		if running.Add(1) > 3 {
			t.Error("more work is running than there are cores")
		}
		for began := time.Now(); time.Since(began) < 20*time.Microsecond; {
			continue
		}
		running.Add(-1)
	}
	var all sync.WaitGroup
	work := func(turn *Turn) {
		compute()
		turn.Aside(func() { time.Sleep(time.Millisecond) })
		compute()
		turn.Yield()
		compute()
		done.Add(1)
	}
	for i := range 2000 {
		class := flow.Class(i) % flow.Classes
		if i%3 == 0 {
			all.Go(func() {
				turn := g.Enter(class)
				defer turn.Leave()
				work(turn)
			})
			continue
		}
		all.Add(1)
		g.Go(class, JobFunc(func(turn *Turn) { work(turn); all.Done() }))
	}
	if all.Wait(); done.Load() != 2000 {
		t.Errorf("%d of 2,000 ran", done.Load())
	}
}

func TestTheDoorShutsOnlyForTheClassThatWaits(t *testing.T) {
	g := NewGate()
	g.cores = 1
	turn, ran := g.Enter(flow.Write), make(chan struct{})
	g.Go(flow.Scan, JobFunc(func(*Turn) { close(ran) }))
	time.Sleep(3 * flow.QueueTarget)
	if g.Busy(flow.Scan, 0) == 0 || g.Busy(flow.Write, 0) != 0 || g.Refused(flow.Scan) != 1 {
		t.Error("want only scans refused")
	}
	turn.Leave()
	if <-ran; g.Busy(flow.Scan, 0) != 0 {
		t.Error("the door stayed shut")
	}
}

func TestHereNeverKeepsItsCallerWaiting(t *testing.T) {
	g := NewGate()
	g.cores = 1
	ran := false
	if g.Here([]Job{JobFunc(func(*Turn) { ran = true })}); !ran {
		t.Error("a job was put off though the core was free")
	}

	disk, done := make(chan struct{}), make(chan string)
	report := func(name string) Job { return JobFunc(func(*Turn) { done <- name }) }
	g.Here([]Job{JobFunc(func(turn *Turn) { turn.Aside(func() { <-disk }) }), report("after the disk")})
	held := g.Enter(flow.Scan)
	g.Here([]Job{report("with no core")})
	held.Leave()
	if got := <-done; got != "with no core" {
		t.Errorf("the job %s ran first", got)
	}
	close(disk)
	<-done
}

func TestAnalysisGivesWaySoonerOnlyWhileSmallWorkComes(t *testing.T) {
	for _, smallWork := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := NewGate()
			g.cores = 2 // with none to spare it would wait for the real network
			if smallWork {
				g.Enter(flow.Small).Leave()
			}
			turn := g.Enter(flow.Scan)
			defer turn.Leave()
			time.Sleep(slice / 2)
			if turn.YieldOften(); (turn.used > 0) != smallWork {
				t.Errorf("small work %v: it gave way after %v", smallWork, turn.used)
			}
		})
	}
}

func TestALargeWriteGivesWayOnlyUntilItsTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowed = 3 * time.Second
		g := NewGate()
		g.cores = 1
		began := time.Now()
		// Other work takes a minute of the core, and a large write's share is next to nothing.
		var others sync.WaitGroup
		for _, class := range []flow.Class{flow.Write, flow.Write, flow.Bulk, flow.Bulk, flow.Bulk} {
			others.Go(func() {
				for time.Since(began) < time.Minute {
					turn := g.Enter(class)
					time.Sleep(10 * time.Millisecond)
					turn.Leave()
				}
			})
		}
		defer others.Wait()
		synctest.Wait()
		pass, err := NewDoor(flow.Write).Enter(t.Context(), Visit{}, began.Add(allowed))
		if err != nil {
			t.Fatal(err)
		}
		defer pass.End()
		turn := g.EnterWith(flow.Bulk, pass)
		defer turn.Leave()
		for range 20 {
			turn.Aside(func() {})
		}
		if took := time.Since(began); took < allowed || took > allowed+time.Second/2 {
			t.Errorf("its last step came after %v", took)
		}
	})
}
