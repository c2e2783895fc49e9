package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/wire/transport"
)

// maxJobs bounds the jobs of one class that wait for the loop. Beyond it, those who post more wait.
const maxJobs = 4096

// slowTurn is long enough for peers to begin to doubt the node.
const slowTurn = 250 * time.Millisecond

// loop runs jobs one at a time, as the node requires, but not on one
// goroutine. Waking a thread costs more than most jobs do, so whoever posts to
// an idle loop takes a turn at running it. What piles up meanwhile goes to
// runLoop's goroutine, so that no caller is kept for more than one turn.
type loop struct {
	lock  sync.Mutex
	room  sync.Cond
	queue node.Schedule
	// busy means that someone has the turn.
	busy bool
	// failure is set once the loop takes no more jobs.
	failure error

	// relief passes the turn to runLoop.
	relief  chan struct{}
	stopped chan struct{}

	alarmLock sync.Mutex
	alarm     *time.Timer
	// The alarm was set for alarmAt, by the turn of this number.
	alarmAt time.Duration
	alarmBy uint64

	// Owned by whoever has the turn.
	slowTurns rate.Sometimes
	turn      []node.Job
	looped    time.Duration
	turns     uint64
	tickedAt  time.Duration
	syncing   bool // a sync has been asked for, and has yet to report
	followUps followUps
	closing   bool
}

func newLoop() *loop {
	l := &loop{slowTurns: rate.Sometimes{Interval: time.Second}, relief: make(chan struct{}, 1), stopped: make(chan struct{})}
	l.room.L = &l.lock
	return l
}

// post queues a control job.
func (r *runner) post(run func(now time.Duration)) { r.postAs(node.Control, 0, run) }

// postAs queues a job, which is dropped if the loop stops first.
func (r *runner) postAs(class node.Class, bytes int, run func(now time.Duration)) {
	r.lock.Lock()
	for r.queue.Waiting(class) >= maxJobs && r.failure == nil {
		r.room.Wait()
	}
	if r.failure != nil {
		r.lock.Unlock()
		return
	}
	r.queue.Add(node.Job{Class: class, Bytes: bytes, Run: run})
	idle := !r.busy
	r.busy = true
	r.lock.Unlock()
	if idle {
		r.takeTurn()
	}
}

// takeTurn runs the jobs that are due, passes the turn on, and then sends what they produced.
func (r *runner) takeTurn() {
	r.lock.Lock()
	r.turn = r.queue.Turn(r.turn[:0], r.node.Seats.Room())
	r.room.Broadcast()
	r.lock.Unlock()

	var room [8]transport.Push
	pushes, err := r.runTurn(room[:0])
	clear(r.turn)
	wakeAt := r.node.WakeAt()
	r.turns++
	followUps, turns := r.followUps, r.turns
	r.followUps.jobs, r.followUps.slight, r.followUps.flushes = nil, nil, nil

	r.lock.Lock()
	if err != nil {
		r.failure = err
		r.room.Broadcast()
		close(r.stopped)
	} else if r.busy = !r.queue.Empty(); r.busy {
		r.relief <- struct{}{}
	}
	r.lock.Unlock()
	for _, push := range pushes {
		push.Do()
	}
	if err == nil {
		r.setAlarm(turns, wakeAt)
	}
	followUps.do(r.gate)
}

func (r *runner) runTurn(pushes []transport.Push) (_ []transport.Push, err error) {
	defer catchDiskError(&err)
	now := r.clock()
	defer func() {
		took := r.clock() - now
		if r.looped += took; took > slowTurn {
			r.slowTurns.Do(func() {
				r.Logger.Warn("the node was held up; is it short of CPU, or paused?", "for", took, "jobs", len(r.turn))
			})
		}
	}()
	for _, job := range r.turn {
		if job.Run(now); r.closing {
			return nil, errStopped
		}
	}
	packets := r.node.Flush(r.clock())
	for _, feed := range r.node.Stores.Feeds(r.node.TickedAt() != r.tickedAt) {
		r.followUps.run(flow.Write, admission.JobFunc(func(*admission.Turn) { feed.Run() }))
	}
	if at := r.node.TickedAt(); at != r.tickedAt {
		r.tickedAt = at
		r.ready.Store(r.node.Ready())
		r.cutOff.Store(r.node.CutOff())
		r.sidelined.Store(r.node.IsSidelined())
		r.cleared.Store(r.node.Cleared())
	}
	if r.node.Log.ReadFailed() {
		return nil, replica.DiskError{Err: errors.New("it could not be read back")}
	}
	for _, packet := range packets {
		lane := transport.LaneDatagram
		if packet.Bulk {
			lane = transport.LaneBulk
		} else if packet.Sure {
			lane = transport.LaneControl
		}
		if bytes := len(packet.Data); bytes > transport.MaxFrameBytes {
			r.metrics.badMessage.Do(func() {
				r.Logger.Error("dropping a message that is too large to send", "to", packet.Addr, "bytes", bytes)
			})
		}
		pushes = append(pushes, r.mesh.Queue(packet.Addr, lane, packet.Data))
	}
	for _, read := range r.node.Seats.LogReads() {
		r.readLog(read)
	}
	if r.node.Seats.HasJobs() && len(r.jobsDue) == 0 {
		r.jobsDue <- struct{}{}
	}
	if r.node.Seats.BeginRaise() {
		r.raiseDue <- struct{}{} // the last has ended, so there is room
	}
	r.metrics.packets.Add(float64(len(packets)))
	if _, needed := r.node.Seats.NeedsSync(); needed && !r.syncing {
		r.syncing = true
		r.node.Log.Submit()
		r.syncWanted <- struct{}{}
	}
	return pushes, nil
}

// setAlarm also puts off an alarm that is no longer needed, since waking costs more than that. Moving
// a timer can wake a thread too, so it waits until the turn's messages have gone, when a later turn may have set it.
func (r *runner) setAlarm(turn uint64, at time.Duration) {
	r.alarmLock.Lock()
	defer r.alarmLock.Unlock()
	if turn < r.alarmBy {
		return
	}
	if r.alarmBy = turn; at == r.alarmAt {
		return
	}
	if r.alarmAt = at; r.alarm != nil {
		r.alarm.Reset(at - r.clock())
		return
	}
	r.alarm = time.AfterFunc(at-r.clock(), func() {
		r.alarmLock.Lock()
		r.alarmAt = 0
		r.alarmLock.Unlock()
		r.post(func(time.Duration) {})
	})
}

// runLoop takes the turns that others pass on.
func (r *runner) runLoop(context.Context) error {
	for {
		select {
		case <-r.relief:
			r.takeTurn()
		case <-r.stopped:
			if errors.Is(r.failure, errStopped) {
				return nil
			}
			return r.failure
		}
	}
}

// keepLoop takes the first turn, and stops the loop when ctx ends.
func (r *runner) keepLoop(ctx context.Context) error {
	r.post(func(time.Duration) {})
	<-ctx.Done()
	r.post(func(time.Duration) {
		r.node.Seats.Close()
		r.closing = true
	})
	return nil
}
