package remote

import (
	"context"

	"meterline/internal/caller/route"
)

// NewGatherer returns a node's gatherer, each of whose waves has a goroutine.
func (c *Cluster) NewGatherer(maxBytes int) *route.Gatherer {
	return c.router.NewGatherer(c.Now, maxBytes, func(wave *route.Wave) {
		c.Spawn(func() {
			ctx, cancel := context.WithTimeout(context.Background(), route.WaveLife)
			defer cancel()
			d := c.NewDriver(ctx)
			defer d.End()
			for wave.Over(d); !wave.Done(); {
				d.Step(wave, nil)
			}
		})
	})
}
