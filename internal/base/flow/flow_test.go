package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestBusyClassesShareByTimeUsed(t *testing.T) {
	var q Queue[time.Duration]
	costs := [Classes]time.Duration{Write: ms, Small: ms / 50, Scan: 3 * ms, Bulk: ms, Handshake: 2 * ms, Check: ms}
	for c, cost := range costs {
		q.Push(0, Class(c), cost)
	}
	var had [Classes]time.Duration
	for range 100_000 {
		cost, c, _ := q.Pop()
		q.Charge(c, cost)
		q.Push(0, c, cost)
		had[c] += cost
	}
	for c := range Classes {
		if ratio := float64(had[c]/shares[c]) / float64(had[Write]/shares[Write]); ratio < 0.98 || ratio > 1.02 {
			t.Errorf("%s had %.2f of its share", c, ratio)
		}
	}
}

func TestOnlyAClassWhoseQueueStandsIsBusy(t *testing.T) {
	var q Queue[int]
	for i := range 1000 {
		q.Push(0, Scan, i)
	}
	if q.Load(QueueTarget, Scan) != (Load{}) || q.Load(2*QueueTarget, Scan) != (Load{Congested: true}) ||
		q.Load(3*QueueTarget, Scan).RetryAfter != 3*QueueTarget || q.Load(3*QueueTarget, Write) != (Load{}) {
		t.Error("want only scans refused, and only after the target")
	}
	for i := range 1000 {
		if work, _, _ := q.Pop(); work != i {
			t.Fatalf("got %d in place %d", work, i)
		}
	}
	if _, _, ok := q.Pop(); ok || q.Load(time.Hour, Scan).Congested {
		t.Error("an empty queue is busy")
	}
}

func TestAStuckRangeDoesNotMakeItsNodeBusy(t *testing.T) {
	var b Backlog
	b.Begin(10 * minBacklog)
	b.Begin(100)
	b.End(time.Second, time.Second-ms, 100, true)
	b.Begin(100)
	b.End(time.Second+ms, 0, 100, true)
	if b.Load(time.Second+2*ms).Congested || b.Load(time.Second+2*Late).RetryAfter == 0 {
		t.Error("want it busy only once writes are late and none is prompt")
	}
}

func TestBudgetAllowsATenthMore(t *testing.T) {
	var b Budget
	extra := 0
	for range 10_000 {
		for b.Earn(); b.Spend(); {
			extra++
		}
	}
	if want := 10_000/callsPerExtra + maxSaved; extra < want-1 || extra > want {
		t.Errorf("%d extra calls, want %d", extra, want)
	}
}

func TestPercentileSettles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	p, longer := Percentile{Value: ms, Least: ms, Most: time.Hour, OneIn: 20}, 0
	for range 20_000 {
		wait := time.Duration(random.ExpFloat64() * float64(50*ms))
		if wait > p.Value {
			longer++
		}
		p.Observe(wait)
	}
	if longer < 900 || longer > 1200 {
		t.Errorf("%d of 20,000 waits were longer", longer)
	}
}

// link is a window in front of something that does one call a millisecond.
type link struct {
	Window
	now time.Duration
	// out is in order of service, and all in order of arrival.
	out, all []*trip
}

type trip struct {
	Ticket
	began, sent, ended time.Duration
	failed             bool
}

func (l *link) begin() {
	trip := &trip{began: l.now}
	trip.Ticket = Ticket{Deadline: l.now + 3*time.Second, Wake: func() {
		trip.sent, l.out = l.now, append(l.out, trip)
	}}
	if l.all = append(l.all, trip); !l.Enter(l.now, &trip.Ticket) {
		trip.failed = true
	} else if trip.Granted() {
		trip.Wake()
	}
}

// run offers calls, or with a rate of zero replaces each that ends.
func (l *link) run(length time.Duration, perMs float64) (begun []*trip) {
	first, owed := len(l.all), 0.0
	expired := 0
	for end := l.now + length; l.now < end; l.now += ms {
		for owed += perMs; owed >= 1; owed-- {
			l.begin()
		}
		if len(l.out) > 0 {
			trip := l.out[0]
			l.out, trip.ended = l.out[1:], l.now
			l.Answered(l.now, trip.sent, l.now-trip.sent, false)
			if l.Leave(l.now, &trip.Ticket); perMs == 0 {
				l.begin()
			}
		}
		for ; expired < len(l.all) && l.all[expired].Deadline <= l.now; expired++ {
			if trip := l.all[expired]; trip.sent == 0 {
				l.Leave(l.now, &trip.Ticket)
				trip.failed = true
			}
		}
	}
	return l.all[first:]
}

func newLink() *link { return &link{now: time.Minute} }

func within(trips []*trip, limit time.Duration) int {
	return len(slices.DeleteFunc(slices.Clone(trips), func(t *trip) bool { return t.ended == 0 || t.ended-t.began > limit }))
}

func TestOverloadIsServedPromptlyAndLeavesNoTrace(t *testing.T) {
	for _, times := range []float64{2, 5, 10} {
		l := newLink()
		l.run(5*time.Second, times)
		during := l.run(10*time.Second, times)
		l.run(time.Second/2, 0.5)
		after := l.run(time.Second, 0.5)
		l.run(time.Second, 0.5)
		if within(during, 250*ms) < 9000 || within(after, 250*ms) < len(after) {
			t.Errorf("at %g times capacity %d of 10,000 were prompt, and afterwards %d of %d", times, within(during, 250*ms), within(after, 250*ms), len(after))
		}
	}
}

func TestClosedLoopsAreServedInTurn(t *testing.T) {
	l := newLink()
	for range 900 {
		l.begin()
	}
	if trips := l.run(20*time.Second, 0); within(trips, time.Second) < len(trips)-900 {
		t.Errorf("%d of %d were served within their turn", within(trips, time.Second), len(trips))
	}
}

func TestASlowLineTakesAsManyAsItIsGivenAndThenRefuses(t *testing.T) {
	const line = 10 * Few
	w, now := Window{First: 2, Least: 2, Fixed: true, Line: line}, time.Second
	for ; w.Enter(now, &Ticket{Deadline: now + 4*time.Second, Wake: func() {}}); now += time.Millisecond / 2 {
		if w.Waiting() > 2*line {
			t.Fatal("it refuses nobody")
		}
	}
	if w.Waiting() < line {
		t.Errorf("it refuses with only %d in line", w.Waiting())
	}
}
