package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/flow"
)

// shop is a door in front of a cluster that does one request at a time, wanted or not.
type shop struct {
	*Door
	cost     time.Duration
	requests sync.WaitGroup

	mu     sync.Mutex
	freeAt time.Time
}

// tally counts the requests that ended in time, and those that did not.
type tally struct{ served, failed atomic.Int64 }

const patience = 3350 * time.Millisecond

func (s *shop) serve(p *Pass) {
	s.mu.Lock()
	wait := max(time.Until(s.freeAt), 0)
	s.freeAt = time.Now().Add(wait + s.cost)
	s.mu.Unlock()
	// A busy node says so now and then.
	for left := wait + s.cost; left > 0; left -= flow.MaxPause {
		time.Sleep(min(left, flow.MaxPause))
		p.Renew()
	}
	p.Delayed(wait)
}

func (s *shop) offer(lane flow.Lane, gap, length time.Duration, serve func(*Pass)) *tally {
	count := new(tally)
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(gap) {
		s.requests.Go(func() {
			deadline := time.Now().Add(patience)
			pass, err := s.Enter(context.Background(), Visit{Lane: lane}, deadline)
			if err == nil {
				serve(pass)
				pass.End()
			}
			if err != nil || time.Now().After(deadline) {
				count.failed.Add(1)
			} else {
				count.served.Add(1)
			}
		})
	}
	return count
}

func TestAFloodIsServedAtCapacityAndLeavesNoTrace(t *testing.T) {
	for _, class := range []flow.Class{flow.Write, flow.Scan} {
		// The dearest is like a cold start, in which the first places alone are more than there is time for.
		for _, cost := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
			for _, times := range []time.Duration{2, 10} {
				synctest.Test(t, func(t *testing.T) {
					s := &shop{Door: NewDoor(class), cost: cost}
					s.offer(flow.Lane{}, cost/times, 10*time.Second, s.serve)
					during := s.offer(flow.Lane{}, cost/times, 20*time.Second, s.serve)
					s.offer(flow.Lane{}, 2*cost, 2*time.Second, s.serve)
					after := s.offer(flow.Lane{}, 2*cost, 5*time.Second, s.serve)
					s.wait()
					if capacity := int64(20 * time.Second / cost); during.served.Load() < capacity*9/10 || after.failed.Load() > 0 {
						t.Errorf("%v at %d times capacity: %d of %d were served, and %d failed afterwards", class, times, during.served.Load(), capacity, after.failed.Load())
					}
				})
			}
		}
	}
}

func (s *shop) wait() {
	s.requests.Wait()
	time.Sleep(time.Second) // for the door's last tick
}

func TestAFloodFailsNothingOfAnotherTokenOrRange(t *testing.T) {
	for _, other := range []flow.Lane{{Sender: "other"}, {Part: 1}} {
		synctest.Test(t, func(t *testing.T) {
			s := &shop{Door: NewDoor(flow.Scan), cost: 5 * time.Millisecond}
			s.requests.Go(func() { s.offer(flow.Lane{}, s.cost/10, 10*time.Second, s.serve) })
			beside := s.offer(other, 3*s.cost, 10*time.Second, s.serve)
			if s.wait(); beside.failed.Load() > 0 {
				t.Errorf("%d requests of %+v failed", beside.failed.Load(), other)
			}
		})
	}
}

// Nine requests in ten wait for a range that is down.
func TestAPartialOutageShutsNoDoor(t *testing.T) {
	for name, stuck := range map[string]func(*Pass){
		"silent nodes": func(p *Pass) { p.StandAside(); time.Sleep(patience) },
		"no leader":    func(*Pass) { time.Sleep(patience) },
	} {
		for _, class := range []flow.Class{flow.Write, flow.Small} {
			for _, gap := range []time.Duration{90 * time.Millisecond, 5 * time.Millisecond} {
				synctest.Test(t, func(t *testing.T) {
					s := &shop{Door: NewDoor(class), cost: time.Millisecond}
					s.requests.Go(func() { s.offer(flow.Lane{}, gap/9, 20*time.Second, stuck) })
					sound := s.offer(flow.Lane{}, gap, 20*time.Second, s.serve)
					if s.wait(); sound.failed.Load() > 0 {
						t.Errorf("%v, %s: %d requests for sound ranges failed", class, name, sound.failed.Load())
					}
				})
			}
		}
	}
}

func TestABacklogAfterAnOutageDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shop{Door: NewDoor(flow.Write), cost: time.Millisecond}
		back := time.Now().Add(2 * time.Second)
		all := s.offer(flow.Lane{}, 3*s.cost, 10*time.Second, func(p *Pass) {
			time.Sleep(max(time.Until(back), 0) + 100*time.Millisecond) // a wave
			s.serve(p)
		})
		if s.wait(); all.failed.Load() > 0 {
			t.Errorf("%d writes failed", all.failed.Load())
		}
	})
}

// A request for a dead range wakes to try again, and on a machine in use it then waits a moment for a core.
func TestRetriesForADeadRangeShutNoDoor(t *testing.T) {
	retrying := func(p *Pass) {
		for range 10 {
			time.Sleep(patience / 10)
			p.waitedForCore(time.Millisecond, time.Millisecond)
		}
	}
	for class := range flow.Handshake {
		for _, gap := range []time.Duration{time.Second, 90 * time.Millisecond, 10 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				s := &shop{Door: NewDoor(class), cost: time.Millisecond}
				s.requests.Go(func() { s.offer(flow.Lane{}, gap/9, 20*time.Second, retrying) })
				sound := s.offer(flow.Lane{}, gap, 20*time.Second, func(*Pass) { time.Sleep(s.cost) })
				if s.wait(); sound.failed.Load() > 0 {
					t.Errorf("%v, one every %v: %d requests for sound ranges failed", class, gap, sound.failed.Load())
				}
				// No place is held for over a second, and spare ones would let a later flood in.
				if places, _ := s.State(); places > max(2*flow.Few, int(2*10*time.Second/gap)) {
					t.Errorf("%v, one every %v: the outage left %d places", class, gap, places)
				}
			})
		}
	}
}

// atCore is a request that needs the gate's one core so many times, with a wait for the cluster after each.
func atCore(g *Gate, class flow.Class, steps int, each time.Duration) func(*Pass) {
	return func(p *Pass) {
		turn := g.EnterWith(class, p)
		defer turn.Leave()
		for range steps {
			time.Sleep(each)
			turn.Aside(func() { time.Sleep(5 * time.Millisecond) })
		}
	}
}

// On a machine that its host throttles, one step of a read can keep a core for a tenth of a second.
func TestWritesThatWaitBehindReadsNarrowNoDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		g.cores = 1
		reads, writes := &shop{Door: NewDoor(flow.Scan)}, &shop{Door: NewDoor(flow.Write)}
		reads.requests.Go(func() {
			reads.offer(flow.Lane{}, 20*time.Millisecond, 20*time.Second, atCore(g, flow.Scan, 1, flow.Late))
		})
		beside := writes.offer(flow.Lane{}, 4*time.Millisecond, 20*time.Second, atCore(g, flow.Write, 4, 50*time.Microsecond))
		reads.wait()
		if writes.wait(); beside.failed.Load() > 0 {
			t.Errorf("%d of 5,000 writes failed", beside.failed.Load())
		}
	})
}

func TestWritesThatWaitBehindEachOtherAreServedAtCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		g.cores = 1
		s, write := &shop{Door: NewDoor(flow.Write)}, atCore(g, flow.Write, 4, 2500*time.Microsecond)
		s.offer(flow.Lane{}, time.Millisecond, 5*time.Second, write)
		during := s.offer(flow.Lane{}, time.Millisecond, 10*time.Second, write)
		places, _ := s.State()
		if s.wait(); during.served.Load() < 900 || places > flow.Few {
			t.Errorf("%d of the 1,000 that there was time for were served, through %d places", during.served.Load(), places)
		}
	})
}

// Such writes wait for the nodes' loops, or for beats. To let fewer in makes none of them sooner.
func TestWritesThatAreSlowHoweverFewNarrowNoDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shop{Door: NewDoor(flow.Write)}
		slow := s.offer(flow.Lane{}, 100*time.Millisecond, 30*time.Second, func(p *Pass) {
			for range 5 {
				time.Sleep(flow.MaxPause)
				p.Renew()
			}
		})
		places, _ := s.State()
		if s.wait(); slow.failed.Load() > 0 {
			t.Errorf("%d of 300 writes failed, through %d places", slow.failed.Load(), places)
		}
	})
}
