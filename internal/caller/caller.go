// Package caller puts together the parts of a client that do no I/O: routes, reads, writes and gathering.
package caller

import (
	"time"

	"meterline/internal/caller/gather"
	"meterline/internal/caller/gather/tickets"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
)

// Caller is all that a client remembers between operations, and begins them. Any goroutine may use it.
type Caller struct {
	*route.Router
	*read.Reader
	*write.Writer
	sender *gather.Sender
}

// New returns one that knows only the seeds.
func New(config route.Config) *Caller {
	router := route.New(config)
	sender := gather.NewSender(router, config.Scattered, new(tickets.Sender))
	return &Caller{Router: router, Reader: read.NewReader(router), Writer: write.NewWriter(router, sender), sender: sender}
}

// NewGatherer returns a node's, as the function of that name does.
func (c *Caller) NewGatherer(clock func() time.Duration, maxBytes int, run func(gather.Task)) *gather.Gatherer {
	g := gather.NewGatherer(c.sender, c.Writer, clock, maxBytes, run)
	g.Former = tickets.NewGatherer(g, c.Router, c.sender, c.Writer, clock)
	return g
}
