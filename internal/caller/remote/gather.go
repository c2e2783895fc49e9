package remote

import (
	"context"

	"meterline/internal/caller/gather"
)

// NewGatherer returns a node's gatherer, each of whose tasks has a goroutine.
func (c *Cluster) NewGatherer(maxBytes int) *gather.Gatherer {
	return c.router.NewGatherer(c.Now, maxBytes, func(task gather.Task) {
		c.Spawn(func() {
			ctx, cancel := context.WithTimeout(context.Background(), task.Life())
			defer cancel()
			d := c.NewDriver(ctx)
			defer d.End()
			for task.Over(d); !task.Done(); {
				d.Step(task, nil)
			}
		})
	})
}
