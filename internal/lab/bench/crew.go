package bench

import "sync"

// crew runs each task at once, on an idle goroutine if it has one. A new
// goroutine would have to grow its stack several times for every request.
type crew struct {
	tasks   chan func()
	members sync.WaitGroup
}

func newCrew() *crew { return &crew{tasks: make(chan func())} }

func (c *crew) run(task func()) {
	select {
	case c.tasks <- task:
	default:
		c.members.Go(func() {
			for more := true; more; task, more = <-c.tasks {
				task()
			}
		})
	}
}

// dismiss waits for the tasks under way.
func (c *crew) dismiss() {
	close(c.tasks)
	c.members.Wait()
}
