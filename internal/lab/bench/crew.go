package bench

import (
	"sync"
	"sync/atomic"
)

// maxIdle keeps a stall's thousands of goroutines from staying on for the collector to scan.
const maxIdle = 256

// crew runs each task at once, on an idle goroutine if it has one. A new
// goroutine would have to grow its stack several times for every request.
type crew struct {
	tasks   chan func()
	idle    atomic.Int64
	members sync.WaitGroup
	// alarm is for the goroutine that hands out the tasks.
	alarm alarm
}

func newCrew() *crew { return &crew{tasks: make(chan func()), alarm: newAlarm()} }

func (c *crew) run(task func()) {
	select {
	case c.tasks <- task:
	default:
		c.members.Go(func() {
			for ; task != nil; task = c.next() {
				task()
			}
		})
	}
}

// next returns nil if the member is not needed.
func (c *crew) next() func() {
	defer c.idle.Add(-1)
	if c.idle.Add(1) > maxIdle {
		return nil
	}
	return <-c.tasks
}

// dismiss waits for the tasks under way.
func (c *crew) dismiss() {
	close(c.tasks)
	c.alarm.close()
	c.members.Wait()
}
