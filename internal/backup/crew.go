package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meterline/internal/keys"
)

// Crew shares tasks among machines, each of which does one at a time. A machine takes the tasks
// that are near it first, and then any. A task that fails goes to whichever is free.
type Crew struct {
	Machines []string
	// Do has a machine carry out a task.
	Do func(ctx context.Context, machine string, task Task) (Result, error)
	// Near, if set, names the machines that keep a part's points.
	Near func(Part) []string
	// Patience is how long a task may go on failing while no other gets done. A Hopeless error ends the work at once.
	Patience time.Duration
	Hopeless []error
	// Progress, if set, hears of each task that is done, one at a time.
	Progress func(action Action, done, of int)
}

const (
	// leastTries keeps a few bad machines from dooming a task.
	leastTries = 5
	// A machine rests after a failure, for twice as long each time.
	firstRest, longestRest = 250 * time.Millisecond, 8 * time.Second
)

// board is the state of one Run.
type board struct {
	*Crew
	task  Task
	parts []Part
	stop  context.CancelCauseFunc

	mu      sync.Mutex
	changed *sync.Cond
	states  []taskState
	// near and waiting list positions in parts. They may list some that have since been taken.
	near    map[string][]int
	waiting []int
	// last lists those that wait until all others are done.
	last     []int
	results  []Result
	done     int
	lastDone time.Time
	// failing has the positions of the machines that have only failed since then, for longer than the patience.
	failing map[int]bool
}

type taskState struct {
	taken bool
	failures
}

type failures struct {
	count int
	first time.Time
}

func (f *failures) add() {
	if f.count++; f.count == 1 {
		f.first = time.Now()
	}
}

func (b *board) outlasted(f failures) bool {
	return f.count >= leastTries && min(time.Since(f.first), time.Since(b.lastDone)) > b.Patience
}

var errDone = errors.New("every task is done")

// Run carries out a task for each part, and returns the results in their order.
func (c *Crew) Run(ctx context.Context, task Task, parts []Part) ([]Result, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	if len(c.Machines) == 0 {
		return nil, errors.New("no node is running")
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	b := &board{Crew: c, task: task, parts: parts, stop: stop, states: make([]taskState, len(parts)), near: map[string][]int{}, results: make([]Result, len(parts))}
	b.changed, b.failing = sync.NewCond(&b.mu), map[int]bool{}
	for i, part := range parts {
		// A replaced copy is removed before its replacement, so one that is read later has not lost it.
		if task.Action == Copy && !keys.EmptyFeeder.End.Less(part.Span.End) {
			b.last = append(b.last, i)
		} else {
			b.offer(i)
		}
	}
	b.offerLast()
	var machines sync.WaitGroup
	for machine := range c.Machines {
		machines.Go(func() { b.work(ctx, machine) })
	}
	<-ctx.Done()
	b.mu.Lock()
	b.changed.Broadcast()
	b.mu.Unlock()
	if machines.Wait(); b.done < len(parts) {
		return nil, context.Cause(ctx)
	}
	return b.results, nil
}

func (b *board) offer(i int) {
	if b.waiting = append(b.waiting, i); b.Near != nil {
		for _, machine := range b.Near(b.parts[i]) {
			b.near[machine] = append(b.near[machine], i)
		}
	}
}

func (b *board) offerLast() {
	if b.done+len(b.last) == len(b.parts) {
		for _, i := range b.last {
			b.offer(i)
		}
		b.last = nil
		b.changed.Broadcast()
	}
}

func (b *board) work(ctx context.Context, machine int) {
	var streak failures
	for rest := firstRest; ; {
		i, ok := b.take(ctx, b.Machines[machine])
		if !ok {
			return
		}
		task := b.task
		task.Part = b.parts[i]
		began := time.Now()
		result, err := b.Do(ctx, b.Machines[machine], task)
		if err == nil || time.Since(began) > max(b.Patience, longestRest) {
			streak = failures{}
		}
		if err != nil {
			streak.add()
		}
		if b.report(machine, streak, i, result, err); err == nil {
			rest = firstRest
		} else {
			sleep(ctx, rest)
			rest = min(2*rest, longestRest)
		}
	}
}

func (b *board) take(ctx context.Context, machine string) (int, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ctx.Err() == nil {
		var i int
		if near := b.near[machine]; len(near) > 0 {
			i, b.near[machine] = near[0], near[1:]
		} else if len(b.waiting) > 0 {
			i, b.waiting = b.waiting[0], b.waiting[1:]
		} else {
			b.changed.Wait()
			continue
		}
		if !b.states[i].taken {
			b.states[i].taken = true
			return i, true
		}
	}
	return 0, false
}

func (b *board) report(machine int, streak failures, i int, result Result, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.results[i], b.lastDone = result, time.Now()
		clear(b.failing)
		if b.done++; b.Progress != nil {
			b.Progress(b.task.Action, b.done, len(b.parts))
		}
		if b.offerLast(); b.done == len(b.parts) {
			b.stop(errDone)
		}
		return
	}
	state := &b.states[i]
	state.add()
	if delete(b.failing, machine); b.outlasted(streak) {
		b.failing[machine] = true
	}
	// When every machine fails, the parts' turns come round too seldom for any to use up its tries.
	if slices.ContainsFunc(slices.Concat(lasting, b.Hopeless), func(kind error) bool { return errors.Is(err, kind) }) ||
		b.outlasted(state.failures) || len(b.failing) == len(b.Machines) {
		b.stop(err)
		return
	}
	state.taken, b.waiting = false, append(b.waiting, i)
	b.changed.Broadcast()
}

// lasting lists the errors that another try will not mend.
var lasting = []error{ErrDamaged, ErrInvalid, ErrUnseen, errFull}
