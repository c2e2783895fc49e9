package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meterline/internal/points/keys"
)

// Crew shares tasks among machines, each of which does one at a time. A machine takes the tasks
// that are near it first, and then any. A task that fails goes to whichever is free,
// but a machine whose last task failed gives way to the others, or two that are cut off could pass it back and forth.
//
// Once tasks have been failing for the patience with no headway, no more are begun, and the work ends when the last one
// fails too. Headway is a task that is done, or one that still moves points after running for the patience.
type Crew struct {
	Machines []string
	// Do has a machine carry out a task.
	Do func(ctx context.Context, machine string, task Task) (Result, error)
	// Near, if set, names the machines that keep a part's points.
	Near     func(Part) []string
	Patience time.Duration
	// A Hopeless error ends the work at once.
	Hopeless []error
	// A Denial ends it once most machines have given one. A few may be strangers at the addresses of dead ones.
	Denial error
	// Progress, if set, hears of each task that is done, one at a time.
	Progress func(action Action, done, of int)
}

const (
	// leastTries keeps a few bad machines from ending the work.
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

	mu      channelLock
	changed *sync.Cond
	states  []taskState
	// near and waiting list positions in parts. They may list some that have since been taken.
	near    map[string][]int
	waiting []int
	// last lists those that wait until all others are done.
	last    []int
	results []Result
	done    int
	running int
	// idle counts the machines that wait for a task, and whose last did not fail.
	idle    int
	trouble trouble
	// deniers are the machines whose last task ended in a Denial.
	deniers map[string]bool
}

// channelLock is held while Progress runs, which may wait. A wait for a sync.Mutex would then stop the simulator's clock for good.
type channelLock chan struct{}

func (l channelLock) Lock()   { l <- struct{}{} }
func (l channelLock) Unlock() { <-l }

type taskState struct {
	taken bool
	// moves says that this try has made headway. wasted counts those that did and then failed, which must not go on for ever.
	moves  bool
	wasted int
}

// trouble is the failures since the last headway.
type trouble struct {
	count int
	first time.Time
	// final says that they have outlasted the patience.
	final bool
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
	b.deniers = map[string]bool{}
	b.mu = make(channelLock, 1)
	b.changed = sync.NewCond(b.mu)
	for i, part := range parts {
		// A reading is on its feeder before it leaves the empty one, so this order misses none.
		if task.Action == Copy && keys.EmptyFeeder.End.Less(part.Span.End) {
			b.last = append(b.last, i)
		} else {
			b.offer(i)
		}
	}
	b.offerLast()
	var machines sync.WaitGroup
	for _, machine := range c.Machines {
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

func (b *board) work(ctx context.Context, machine string) {
	for rest := firstRest; ; {
		i, ok := b.take(ctx, machine, rest > firstRest)
		if !ok {
			return
		}
		task, began := b.task, time.Now()
		task.Part, task.Moving = b.parts[i], func() {
			if time.Since(began) > b.Patience {
				b.noteMoving(i)
			}
		}
		result, err := b.Do(ctx, machine, task)
		if b.report(machine, i, result, err); err == nil {
			rest = firstRest
		} else {
			sleep(ctx, rest)
			rest = min(2*rest, longestRest)
		}
	}
}

func (b *board) take(ctx context.Context, machine string, failed bool) (int, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !failed {
		b.idle++
		defer func() {
			if b.idle--; b.idle == 0 {
				b.changed.Broadcast()
			}
		}()
	}
	for ctx.Err() == nil {
		var i int
		switch near := b.near[machine]; {
		case b.trouble.final || len(near)+len(b.waiting) == 0 || failed && b.idle > 0:
			b.changed.Wait()
			continue
		case len(near) > 0:
			i, b.near[machine] = near[0], near[1:]
		default:
			i, b.waiting = b.waiting[0], b.waiting[1:]
		}
		if !b.states[i].taken {
			b.states[i].taken = true
			b.running++
			return i, true
		}
	}
	return 0, false
}

func (b *board) noteMoving(i int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if state := &b.states[i]; state.wasted < leastTries {
		state.moves = true
		b.noteHeadway()
	}
}

func (b *board) noteHeadway() {
	if b.trouble.final {
		b.changed.Broadcast()
	}
	b.trouble = trouble{}
}

func (b *board) report(machine string, i int, result Result, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if delete(b.deniers, machine); err != nil && errors.Is(err, b.Denial) {
		b.deniers[machine] = true
	}
	if b.running--; err == nil {
		b.results[i] = result
		b.noteHeadway()
		if b.done++; b.Progress != nil {
			b.Progress(b.task.Action, b.done, len(b.parts))
		}
		if b.offerLast(); b.done == len(b.parts) {
			b.stop(errDone)
		}
		return
	}
	if b.trouble.count++; b.trouble.count == 1 {
		b.trouble.first = time.Now()
	} else if b.trouble.count >= leastTries && time.Since(b.trouble.first) > b.Patience {
		b.trouble.final = true
	}
	if b.trouble.final && b.running == 0 || 2*len(b.deniers) > len(b.Machines) ||
		slices.ContainsFunc(slices.Concat(lasting, b.Hopeless), func(kind error) bool { return errors.Is(err, kind) }) {
		b.stop(err)
		return
	}
	state := &b.states[i]
	if state.moves {
		state.wasted++
	}
	state.taken, state.moves, b.waiting = false, false, append(b.waiting, i)
	b.changed.Broadcast()
}

// lasting lists the errors that another try will not mend.
var lasting = []error{ErrDamaged, ErrInvalid, ErrUnseen, errFull}
