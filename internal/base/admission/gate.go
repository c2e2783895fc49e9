// Package admission runs a node's work for clients in the order that a flow.Queue gives.
//
// Go's scheduler has no priorities, so a thousand runnable scans would stand in front of
// every heartbeat. Here no more of them are runnable than there are cores. The rest wait
// in the queue, where their wait can be seen, and peers' messages pass them by.
package admission

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
)

// Gate hands out turns at the cores. It is safe for concurrent use, and needs no closing.
type Gate struct {
	cores   int
	epoch   time.Time
	refused [flow.Classes]atomic.Int64
	// served is the time at cores of all classes but Bulk.
	served atomic.Int64
	// written is that of all writes, long ones too.
	written atomic.Int64
	// smallAt is when work of class Small last had a core.
	smallAt atomic.Int64

	mu    sync.Mutex
	queue flow.Queue[waiter]
	// running counts the turns, and starting those of them that have yet to look at the queue.
	running, starting int
}

// waiter is a job, or a goroutine that waits to be told that it has a core.
type waiter struct {
	job     Job
	granted chan struct{}
}

// Job is work that needs a core. It must wait for nothing, except through Turn.Aside.
type Job interface{ Run(*Turn) }

// JobFunc is a function as a Job.
type JobFunc func(*Turn)

// Run implements Job.
func (f JobFunc) Run(t *Turn) { f(t) }

// NewGate returns a gate for all the cores that the process may use.
func NewGate() *Gate { return &Gate{cores: runtime.GOMAXPROCS(0), epoch: time.Now().Add(-time.Second)} }

func (g *Gate) now() time.Duration { return time.Since(g.epoch) }

// Busy is the door: it returns zero if new work may come in, and otherwise when to try again.
// Ask before spending anything on a request. Work that has come in is never turned out.
func (g *Gate) Busy(class flow.Class, age time.Duration) (retryAfter time.Duration) {
	if retryAfter = g.Load(class).For(age); retryAfter > 0 {
		g.Refuse(class)
	}
	return retryAfter
}

// Load returns how far behind a class is.
func (g *Gate) Load(class flow.Class) flow.Load {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queue.Len() == 0 {
		return flow.Load{}
	}
	return g.queue.Load(g.now(), class)
}

// Refuse counts work that was turned away for another reason.
func (g *Gate) Refuse(class flow.Class) { g.refused[class].Add(1) }

// Refused returns how much work has been turned away.
func (g *Gate) Refused(class flow.Class) int64 { return g.refused[class].Load() }

// Go runs a job on another goroutine, when its turn comes.
func (g *Gate) Go(class flow.Class, job Job) {
	g.mu.Lock()
	g.queue.Push(g.now(), class, waiter{job: job})
	// Short jobs that come together share one goroutine, and so one write to each client.
	const smallBatch = 16
	start := g.running < g.cores && (class != flow.Small || g.queue.Len() > smallBatch*g.starting)
	if start {
		g.running, g.starting = g.running+1, g.starting+1
	}
	g.mu.Unlock()
	if start {
		go (&Turn{gate: g}).work()
	}
}

// Enter waits for a turn, which the caller must Leave. Its class falls as it uses the core.
func (g *Gate) Enter(class flow.Class) *Turn { return g.EnterWith(class, nil) }

// EnterWith is Enter for a request with a pass, whose door hears of its waits.
func (g *Gate) EnterWith(class flow.Class, pass *Pass) *Turn {
	t := &Turn{gate: g, class: class, entered: true, pass: pass}
	t.take(slice)
	return t
}

// Flusher sends output that has been queued.
type Flusher interface{ Flush() }

// Turn is the use of one core. It is for one goroutine.
type Turn struct {
	gate  *Gate
	class flow.Class
	// began is when the time not yet charged began, and pollAt when the network is next let in.
	began, pollAt time.Duration
	unflushed     []Flusher
	// keepUntil is when YieldOften may next give way to threads.
	keepUntil time.Duration
	// A turn that was entered is one request's, and counts the time that it has used.
	entered bool
	used    time.Duration
	pass    *Pass
	// leaveCaller is set while the turn runs on the thread that called Here.
	leaveCaller func(struct{}) bool
}

// slice is about the longest that a turn keeps output back, or peers' messages unread.
const slice = time.Millisecond

// IsBulk reports whether the work gives way to all other. The turn may be nil.
func (t *Turn) IsBulk() bool { return t != nil && t.class == flow.Bulk }

// FlushSoon has f flushed after the jobs that run straight after this one.
func (t *Turn) FlushSoon(f Flusher) {
	if !slices.Contains(t.unflushed, f) {
		t.unflushed = append(t.unflushed, f)
	}
}

func (t *Turn) flush() {
	for _, f := range t.unflushed {
		f.Flush()
	}
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
}

// Leave ends a turn that Enter began.
func (t *Turn) Leave() {
	t.flush()
	if next, class, ok := t.next(); ok {
		go (&Turn{gate: t.gate}).workFrom(next, class)
	}
}

// Aside gives up the core while wait runs, which may block, and then waits for a core again. The turn may be nil.
func (t *Turn) Aside(wait func()) {
	if t != nil {
		t.detach()
		// Time spent away does not count, or work that often waits a moment would never let the network in.
		defer t.take(t.pollAt - t.gate.now())
		t.Leave()
	}
	wait()
}

// Yield is for long work to call between its steps. It lets others go first if they are waiting. The turn may be nil.
func (t *Turn) Yield() {
	if t != nil && t.gate.now() >= t.pollAt {
		t.poll()
		t.Aside(func() {})
	}
}

// YieldOften is Yield for analysis, which keeps every core busy. A thread that is woken for a small query can then
// wait milliseconds for the system, whatever Go does. So while those come, it gives way to threads too; see journal/sql.md.
func (t *Turn) YieldOften() {
	const brief, lately = slice / 4, 100 * time.Millisecond
	if now := t.gate.now(); t.class != flow.Small && now >= max(t.began+brief, t.keepUntil) && now-time.Duration(t.gate.smallAt.Load()) < lately {
		yieldThread()
		// What took the core for long does not give way itself, and would starve this work. So that gets as long again.
		if after := t.gate.now(); after-now > slice {
			t.keepUntil = after + min(after-now, 10*slice)
		}
		t.pollAt = now
	}
	t.Yield()
}

func (t *Turn) take(untilPoll time.Duration) {
	g := t.gate
	if t.entered && t.used > flow.LongWork && t.class != flow.Bulk {
		if t.class != flow.Write {
			t.pass.StandAside()
		}
		t.class = flow.Bulk
	} else if t.entered && t.used > flow.ShortWork && t.class == flow.Small {
		t.class = flow.Scan
	}
	g.mu.Lock()
	if g.running < g.cores {
		g.running++
		g.mu.Unlock()
	} else {
		granted, since, written := make(chan struct{}), g.now(), g.written.Load()
		g.queue.Resume(since, t.class, waiter{granted: granted})
		g.mu.Unlock()
		if t.await(granted); t.pass != nil {
			t.pass.waitedForCore(g.now()-since, time.Duration(g.written.Load()-written)/time.Duration(g.cores))
		}
	}
	t.began = g.now()
	t.pollAt = t.began + untilPoll
}

// await waits for a core. A large write gives way as Bulk only until its time is up. It must then be refused, and on a full node could wait a minute for that.
func (t *Turn) await(granted chan struct{}) {
	if g := t.gate; t.class == flow.Bulk && t.pass != nil && t.pass.door.class == flow.Write {
		select {
		case <-granted:
		case <-time.After(t.pass.timeLeft()):
			g.mu.Lock()
			if g.queue.Withdraw(flow.Bulk, func(w waiter) bool { return w.granted == granted }) {
				t.class = flow.Write
				g.queue.Push(g.now(), t.class, waiter{granted: granted})
			}
			g.mu.Unlock()
		}
	}
	<-granted
}

// next charges the time used, and returns the job that has the core now. If there is none, the core has been passed on.
func (t *Turn) next() (Job, flow.Class, bool) {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.began > 0 {
		took := g.now() - t.began
		t.used += took
		if g.queue.Charge(t.class, took); t.class != flow.Bulk {
			g.served.Add(int64(took))
		}
		if t.class == flow.Small {
			g.smallAt.Store(int64(t.began))
		}
		if t.class == flow.Write || t.pass != nil && t.pass.door.class == flow.Write {
			g.written.Add(int64(took))
		}
	} else {
		g.starting--
	}
	w, class, ok := g.queue.Pop()
	if !ok {
		g.running--
	} else if w.granted != nil {
		close(w.granted)
	}
	return w.job, class, w.job != nil
}

func (t *Turn) work() {
	if job, class, ok := t.next(); ok {
		t.workFrom(job, class)
	}
}

func (t *Turn) workFrom(job Job, class flow.Class) {
	growStack(0)
	t.pollAt = t.gate.now() + slice
	for ok := true; ok; job, class, ok = t.next() {
		if class != flow.Small {
			t.flush()
		}
		t.class, t.began = class, t.gate.now()
		if job.Run(t); t.gate.now() >= t.pollAt {
			t.poll()
		}
	}
	t.flush()
}

// poll sends what is queued and, if all cores are taken, lets in what has arrived.
func (t *Turn) poll() {
	g := t.gate
	t.detach()
	t.flush()
	g.mu.Lock()
	full := g.running == g.cores
	g.mu.Unlock()
	before := g.now()
	if full {
		awaitNetworkPoll()
	}
	// Working for as long as the wait took keeps half of the core, even beside compaction.
	now := g.now()
	t.began += now - before
	t.pollAt = now + min(max(now-before, slice), 10*slice)
}
