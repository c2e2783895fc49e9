package flow

import (
	"slices"
	"time"
)

// Queue holds a node's work that awaits a core. Each class is first in, first out, and
// the classes share the cores by the time that they have used (start-time fair queueing).
// It goes by the wait and not by a count, as CoDel does, so it needs no tuning for a machine.
type Queue[T any] struct {
	classes [Classes]class[T]
	// clock is the used time of the class that was last served.
	clock time.Duration
	size  int
}

type class[T any] struct {
	jobs []job[T]
	// first is where the waiting jobs begin.
	first int
	// used is the time that it has had, divided by its share.
	used time.Duration
}

type job[T any] struct {
	work  T
	since time.Duration
}

// Load returns how far behind a class is.
//
// While reads are being refused, a Few writes may wait however long. The reads are then the likely cause, and to refuse a write would cost as much as to take it.
func (q *Queue[T]) Load(now time.Duration, c Class) Load {
	k := &q.classes[c]
	if k.first == len(k.jobs) {
		return Load{}
	}
	load := loadOf(now-k.jobs[k.first].since, QueueTarget)
	if c == Write && len(k.jobs)-k.first <= Few && max(q.Load(now, Small).RetryAfter, q.Load(now, Scan).RetryAfter, q.Load(now, Check).RetryAfter) > 0 {
		return Load{Congested: load.Congested}
	}
	return load
}

// Load is what a node tells its clients of one class of work.
type Load struct {
	// Congested goes with each answer, so that windows narrow before anything need be refused.
	Congested bool
	// RetryAfter, unless zero, means that new work is refused at the door.
	RetryAfter time.Duration
	// Work whose request is older than leastAge comes in all the same, unless that is zero.
	leastAge time.Duration
}

// Eldest is the age of a call that finishes hundreds of requests which were let in elsewhere. Such calls are few, and none is refused.
const Eldest = time.Hour

// For returns RetryAfter for a call whose request has the given age. All
// nodes thus refuse the same requests, and finish those that are under way.
func (l Load) For(age time.Duration) time.Duration {
	if l.leastAge > 0 && age > l.leastAge || age >= Eldest {
		return 0
	}
	return l.RetryAfter
}

func loadOf(wait, target time.Duration) Load {
	if wait > 4*target {
		return Load{Congested: true, RetryAfter: min(wait, MaxPause)}
	} else if wait > 2*target {
		return Load{true, min(wait, MaxPause), 4 * (wait - 2*target)}
	}
	return Load{Congested: wait > target}
}

// Push adds work that has been taken on.
func (q *Queue[T]) Push(now time.Duration, c Class, work T) {
	k := &q.classes[c]
	if 2*k.first >= len(k.jobs) {
		n := copy(k.jobs, k.jobs[k.first:])
		clear(k.jobs[n:])
		k.jobs, k.first = k.jobs[:n], 0
	}
	k.used = max(k.used, q.clock) // an idle class saves nothing up
	k.jobs = append(k.jobs, job[T]{work, now})
	q.size++
}

// Resume adds work that has had a core, and given way. A check goes on before later ones, since it is of no use until it ends:
// if they took turns, each would take as long as all. Other work goes last, so that short answers pass long ones.
func (q *Queue[T]) Resume(now time.Duration, c Class, work T) {
	q.Push(now, c, work)
	if waiting := q.classes[c].jobs[q.classes[c].first:]; c == Check {
		copy(waiting[1:], waiting)
		waiting[0].work = work
	}
}

// Withdraw takes some work out of a class, and reports whether it was still waiting.
func (q *Queue[T]) Withdraw(c Class, is func(T) bool) bool {
	k := &q.classes[c]
	at := slices.IndexFunc(k.jobs[k.first:], func(j job[T]) bool { return is(j.work) })
	if at >= 0 {
		k.jobs, q.size = slices.Delete(k.jobs, k.first+at, k.first+at+1), q.size-1
	}
	return at >= 0
}

// Pop returns the work to do next. The caller reports the time that it took to Charge.
func (q *Queue[T]) Pop() (work T, c Class, ok bool) {
	for i := range Classes {
		if k := &q.classes[i]; k.first < len(k.jobs) && (!ok || k.used < q.classes[c].used) {
			c, ok = i, true
		}
	}
	if !ok {
		return work, c, false
	}
	k := &q.classes[c]
	work, k.jobs[k.first] = k.jobs[k.first].work, job[T]{}
	k.first++
	q.size, q.clock = q.size-1, k.used
	return work, c, true
}

// Charge notes time that a class has had a core.
func (q *Queue[T]) Charge(c Class, took time.Duration) {
	q.classes[c].used += min(took, Late) / shares[c] // more is a pause of the process
}

// Len returns how much work is waiting.
func (q *Queue[T]) Len() int { return q.size }

// Backlog is the writes that a node has taken on and not yet answered. Most of a write's
// cost comes after the Queue, on five machines, so only the time to its answer shows overload.
type Backlog struct {
	bytes int
	done  meter
	// These are when a write was last saved promptly, and when one was last saved late.
	promptAt, lateAt time.Duration
}

// Load returns how far behind writes are. While any is prompt, the slow ones wait for a range of their own and not for this node.
// So they do while none is saved at all. To shut the door then would keep out the very writes that could open it.
func (b *Backlog) Load(now time.Duration) Load {
	if b.bytes <= minBacklog || now-b.promptAt <= Late || b.lateAt == 0 || now-b.lateAt > MaxPause {
		return Load{}
	}
	return loadOf(b.done.timeFor(float64(b.bytes)), Late)
}

// Begin notes a write that has been taken on.
func (b *Backlog) Begin(bytes int) { b.bytes += bytes }

// End notes its answer.
func (b *Backlog) End(now, began time.Duration, bytes int, saved bool) {
	if b.bytes -= bytes; saved {
		b.done.add(now, float64(bytes))
		if now-began < Late {
			b.promptAt = now
		} else {
			b.lateAt = now
		}
	}
}
