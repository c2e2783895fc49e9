package remote

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"meterline/internal/base/admission"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
)

// DeclarationsSetting has an entry for each declared.Change. All of them count, where another setting has only its last.
const DeclarationsSetting = "declarations"

// For failureMemory after a read of the declarations has failed, a query turns to its points after briefWait, and does its waiting afterwards.
const failureMemory, briefWait = 5 * time.Second, 250 * time.Millisecond

// factReader has one read of the declarations under way at most, however many queries need them.
type factReader struct {
	reading singleflight.Group
	// last is nil until a read has ended.
	last atomic.Pointer[factsRead]
	// exchangesMoved is for good, once it is set.
	exchangesMoved atomic.Bool
}

type factsRead struct {
	// facts are those of an earlier read, if this one failed.
	facts        declared.Facts
	failed       bool
	denial       error
	began, ended time.Duration
	spent        query.Explanation
}

// Declarations returns all that were acknowledged before the call. If they cannot be read, it returns the last
// that it knew as Unsure, since a query of sound ranges is owed an answer. The result is shared, and must not be changed.
func (c *Cluster) Declarations(ctx context.Context) (declared.Facts, query.Explanation) {
	asked, wait := c.Now(), c.TimeForFacts(ctx)
	if last := c.facts.last.Load(); last != nil && last.failed && asked-last.ended < failureMemory {
		wait = min(wait, briefWait)
	}
	return c.factsSince(ctx, asked, wait)
}

// AwaitDeclarations is Declarations as of an earlier time. It waits for their range as for any, though that has just failed.
func (c *Cluster) AwaitDeclarations(ctx context.Context, since time.Duration) (declared.Facts, query.Explanation) {
	return c.factsSince(ctx, since, c.TimeForFacts(ctx))
}

// TimeForFacts leaves a call half of its time for its points.
func (c *Cluster) TimeForFacts(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline) / 2
	}
	return c.Timeout
}

func (c *Cluster) factsSince(ctx context.Context, since, wait time.Duration) (facts declared.Facts, spent query.Explanation) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var read *factsRead
	admission.TurnOf(ctx).Aside(func() { read = c.awaitFacts(ctx, since) })
	if read != nil {
		return read.facts, read.spent
	}
	if last := c.facts.last.Load(); last != nil {
		facts = last.facts
		facts.Denial = last.denial
	}
	facts.Unsure, facts.Unread = true, true
	return facts, spent
}

// awaitFacts returns a read that began after a time, and succeeded. It returns nil if ctx ends first, or one fails and the patience is over.
func (c *Cluster) awaitFacts(ctx context.Context, since time.Duration) *factsRead {
	var givenUp <-chan time.Time
	read, asked := c.facts.last.Load(), c.Now()
	until := asked + c.router.Patience()
	for read == nil || read.failed || read.began < since {
		select {
		case outcome := <-c.facts.reading.DoChan("", func() (any, error) { return c.readFacts(), nil }):
			read = outcome.Val.(*factsRead)
		case <-givenUp:
			return nil
		case <-ctx.Done():
			return nil
		}
		if read.failed {
			// Another query's read may have had little of its patience left.
			if read.began >= asked || read.ended >= until {
				return nil
			}
			givenUp = time.After(until - c.Now())
		}
	}
	return read
}

func (c *Cluster) readFacts() *factsRead {
	read := &factsRead{began: c.Now()}
	if last := c.facts.last.Load(); last != nil {
		read.facts = last.facts
	}
	facts, err := c.renewed(c.Closed, settingLog{c, DeclarationsSetting, &read.spent}, read.facts)
	if err == nil {
		facts.ExchangesMoved, _ = c.exchangesMoved(c.Closed, &read.spent) // without it, a reader looks in both places
	}
	if read.failed, read.ended = err != nil, c.Now(); !read.failed {
		read.facts = facts
	} else if errors.Is(err, route.ErrDenied) {
		read.denial = err
	}
	c.facts.last.Store(read)
	return read
}

// renewed reads the whole log only if it no longer ends with the change that some facts end with.
func (c *Cluster) renewed(ctx context.Context, log settingLog, known declared.Facts) (declared.Facts, error) {
	if (setting.State{Version: known.Version}).IsChosen() {
		rest, lossy, err := log.readFrom(ctx, known.Version)
		if err != nil || !lossy && len(rest) == 1 && rest[0].Version == known.Version {
			return known, err
		}
	}
	return c.declarationsIn(ctx, log, setting.Get)
}

// DeclarationsBy reads them afresh.
func (c *Cluster) DeclarationsBy(ctx context.Context, read SettingReader) (declared.Facts, error) {
	return c.declarationsIn(ctx, c.Setting(DeclarationsSetting), read)
}

func (c *Cluster) declarationsIn(ctx context.Context, log setting.Log, read SettingReader) (declared.Facts, error) {
	ctx, cancel := c.Bounded(ctx)
	defer cancel()
	state, err := read(ctx, log)
	if err != nil {
		return declared.Facts{}, err
	}
	facts, err := declared.Fold(state.History)
	facts.Version = state.Version
	return facts, err
}

// exchangesSetting has one entry, once every exchange is stored under its meter.
const exchangesSetting = "exchanges"

// ExchangesMoved reports whether that is so.
func (c *Cluster) ExchangesMoved(ctx context.Context) (bool, error) {
	return c.exchangesMoved(ctx, nil)
}

func (c *Cluster) exchangesMoved(ctx context.Context, spent *query.Explanation) (bool, error) {
	if c.facts.exchangesMoved.Load() {
		return true, nil
	}
	ctx, cancel := c.Bounded(ctx)
	defer cancel()
	entries, _, err := settingLog{c, exchangesSetting, spent}.readPastMark(ctx)
	if len(entries) > 0 {
		c.facts.exchangesMoved.Store(true)
	}
	return len(entries) > 0, err
}

// NoteExchangesMoved records it.
func (c *Cluster) NoteExchangesMoved(ctx context.Context) error {
	err := c.MarkedSetting(exchangesSetting).Add(ctx, setting.Entry{Version: 1, Value: "by meter"})
	c.facts.exchangesMoved.CompareAndSwap(false, err == nil)
	return err
}
