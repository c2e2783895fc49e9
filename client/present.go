package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"meterline/internal/admission"
	"meterline/internal/cluster"
)

const (
	// clockSlack is how far this machine's clock may be from the nodes', and still be used.
	clockSlack = 2 * time.Second
	// clockPatience is the wait for their answers, unless half of them have agreed with it.
	clockPatience = time.Second
	// clockMemory is how long the nodes' time is carried forward before they are asked again.
	clockMemory = 10 * time.Second
)

// clusterClock is the median of a few nodes' clocks, so that one wrong clock cannot move the present.
type clusterClock struct {
	mu sync.Mutex
	// epoch is what it showed when Client.now was zero. It is zero if no node has answered.
	epoch   int64
	askedAt time.Duration
}

// present returns the time in nanoseconds since 1970.
func (c *Client) present(ctx context.Context) (now int64) {
	admission.TurnOf(ctx).Aside(func() {
		clock := &c.clock
		clock.mu.Lock()
		defer clock.mu.Unlock()
		if clock.askedAt == 0 || c.now()-clock.askedAt > clockMemory {
			if epochs := c.askClocks(); len(epochs) > 0 {
				clock.epoch = epochs[len(epochs)/2]
			}
			clock.askedAt = c.now()
		}
		if now = time.Now().UnixNano(); clock.epoch != 0 && !c.agreesWith(clock.epoch) {
			now = clock.epoch + int64(c.now())
		}
	})
	return now
}

func (c *Client) agreesWith(epoch int64) bool {
	return time.Duration(time.Now().UnixNano()-int64(c.now())-epoch).Abs() <= clockSlack
}

// askClocks returns the epochs of some nodes in order, or none if too few answer to outvote this machine.
func (c *Client) askClocks() (epochs []int64) {
	const majority = cluster.Voters/2 + 1
	contacts := c.router.Contacts(cluster.Voters)
	if len(contacts) < majority {
		return nil
	}
	answers := make(chan int64, len(contacts))
	for _, addr := range contacts {
		c.spawn(func() {
			var epoch int64
			if hello, err := c.hello(c.closed, addr); err == nil && hello.Time != 0 {
				epoch = hello.Time - int64(c.now())
			}
			answers <- epoch
		})
	}
	late, agreeing := time.After(clockPatience), 0
	for waiting := len(contacts); waiting > 0 && 2*agreeing < len(contacts); waiting-- {
		select {
		case epoch := <-answers:
			if epoch != 0 {
				epochs = append(epochs, epoch)
			}
			if c.agreesWith(epoch) {
				agreeing++
			}
		case <-late:
			waiting = 0
		}
	}
	if slices.Sort(epochs); len(epochs) < majority {
		return nil
	}
	return epochs
}
