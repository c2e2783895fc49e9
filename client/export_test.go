package client

import (
	"cmp"
	"context"
	"encoding/json"
	"testing"
	"time"

	"meterline/internal/caller/admin"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
)

var NewSecured = newSecured

func (c *Client) SomeRangeIsWhole(t *testing.T) (bool, error) {
	return admin.SomeRangeIsWhole(t.Context(), c.remote)
}

// SetMaxFar is for one test, which must not be parallel.
func SetMaxFar(t *testing.T, most int) {
	old := query.MaxFar
	query.MaxFar = most
	t.Cleanup(func() { query.MaxFar = old })
}

func SetOutageBytes(t *testing.T, most int) {
	old := query.OutageBytes
	query.OutageBytes = most
	t.Cleanup(func() { query.OutageBytes = old })
}

// DeclareIDsUnspread changes the setting, and tells no range.
func (c *Client) DeclareIDsUnspread(ctx context.Context, ids IDs) error {
	value, err := json.Marshal(declared.Change{IDs: &ids})
	return cmp.Or(err, setting.Set(ctx, c.remote.Setting(remote.DeclarationsSetting), string(value)))
}

func (c *Client) AsIfSuspended(length time.Duration) { c.remote.AsIfSuspended(length) }

func (c *Client) AsIfSlow(lost, age time.Duration) { c.remote.AsIfSlow(lost, age) }

func (c *Client) ClocksHaveReached(ctx context.Context, at time.Time) bool {
	return c.remote.ClocksHaveReached(ctx, at.UnixNano())
}
