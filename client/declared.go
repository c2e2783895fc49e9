package client

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"meterline/internal/base/admission"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
)

// For failureMemory after a read of the declarations has failed, a query waits only briefWait for the next.
const failureMemory, briefWait = 5 * time.Second, 250 * time.Millisecond

// factReader has one read of the declarations under way at most, however many queries need them.
type factReader struct {
	reading singleflight.Group
	// last is nil until a read has ended.
	last atomic.Pointer[factsRead]
}

type factsRead struct {
	// facts are those of an earlier read, if this one failed.
	facts        declared.Facts
	failed       bool
	began, ended time.Duration
}

// declarations returns all that were acknowledged before the call. If they cannot be read, it returns the last
// that it knew as Unsure, since a query of sound ranges is owed an answer. The result is shared, and must not be changed.
func (c *Client) declarations(ctx context.Context) (facts declared.Facts) {
	asked, wait := c.now(), c.timeout
	if deadline, ok := ctx.Deadline(); ok {
		wait = time.Until(deadline) / 2
	}
	if last := c.facts.last.Load(); last != nil && last.failed && asked-last.ended < failureMemory {
		wait = min(wait, briefWait)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var read *factsRead
	admission.TurnOf(ctx).Aside(func() { read = c.awaitFacts(ctx, asked) })
	if read != nil && !read.failed {
		return read.facts
	}
	if last := c.facts.last.Load(); last != nil {
		facts = last.facts
	}
	facts.Unsure = true
	return facts
}

// awaitFacts returns a read that has failed, or began after a time. It returns nil if ctx ends first.
func (c *Client) awaitFacts(ctx context.Context, since time.Duration) *factsRead {
	for {
		select {
		case outcome := <-c.facts.reading.DoChan("", func() (any, error) { return c.readFacts(), nil }):
			if read := outcome.Val.(*factsRead); read.failed || read.began >= since {
				return read
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *Client) readFacts() *factsRead {
	read := &factsRead{began: c.now()}
	if last := c.facts.last.Load(); last != nil {
		read.facts = last.facts
	}
	facts, err := c.renewed(c.closed, read.facts)
	if read.failed, read.ended = err != nil, c.now(); !read.failed {
		read.facts = facts
	}
	c.facts.last.Store(read)
	return read
}

// renewed reads the whole log only if it no longer ends with the change that some facts end with.
func (c *Client) renewed(ctx context.Context, known declared.Facts) (declared.Facts, error) {
	if (setting.State{Version: known.Version}).IsChosen() {
		rest, lossy, err := settingLog{c, declarationsSetting}.readFrom(ctx, known.Version)
		if err != nil || !lossy && len(rest) == 1 && rest[0].Version == known.Version {
			return known, err
		}
	}
	return c.declarationsBy(ctx, setting.Get)
}
