package client

import (
	"context"

	"meterline/internal/caller/route"
)

// NewGatherer is for nodes, and no part of the public interface. Its waves are this client's writes.
func (c *Client) NewGatherer() *route.Gatherer {
	return c.router.NewGatherer(c.now, func(wave *route.Wave) {
		c.spawn(func() {
			ctx, cancel := context.WithTimeout(context.Background(), route.WaveLife)
			defer cancel()
			d := c.newDriver(ctx)
			defer d.end()
			for wave.Over(d); !wave.Done(); {
				d.step(wave, nil)
			}
		})
	})
}
