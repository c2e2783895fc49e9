package client

import (
	"context"
	"testing"
	"time"

	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
)

// AsIfSuspended leaves the client as a suspension does, in which only the time of day moves on.
func (c *Client) AsIfSuspended(length time.Duration) {
	last := *c.clock.last.Load()
	last.epoch, last.ownEpoch = last.epoch-int64(length), last.ownEpoch-int64(length)
	c.clock.last.Store(&last)
}

func (c *Client) SomeRangeIsWhole(t *testing.T) (bool, error) { return c.someRangeIsWhole(t.Context()) }

// SetMaxFar is for one test, which must not be parallel.
func SetMaxFar(t *testing.T, most int) {
	old := maxFar
	maxFar = most
	t.Cleanup(func() { maxFar = old })
}

func SetOutageBytes(t *testing.T, most int) {
	old := outageBytes
	outageBytes = most
	t.Cleanup(func() { outageBytes = old })
}

// DeclareIDsUnspread changes the setting, and tells no range.
func (c *Client) DeclareIDsUnspread(ctx context.Context, ids IDs) error {
	return setting.Change(ctx, settingLog{c, declarationsSetting}, func(read setting.State) error {
		return c.declareAfter(ctx, read, declared.Change{IDs: &ids}, setting.Replace)
	})
}
