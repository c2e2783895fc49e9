package admin

import (
	"context"
	"sync"
	"time"

	"meterline/internal/cluster/restoring"
)

// partingTime bounds what a client that closes spends on withdrawing its claims.
const partingTime = 3 * time.Second

// claims are the tentative runs that have yet to lapse. Only their client ends their marks.
type claims struct {
	mu       sync.Mutex
	standing map[*restore]*time.Timer
}

// ClaimRestore only marks a restore's keys. It is for a gateway, which cannot know how long a request was on its way: nothing can be
// written there while the claim stands, so a request that quotes it undoes nothing. Unless RestoreClaimed has taken it up, it lapses after life,
// or when the client closes. The marks of an interrupted restore stay.
func (c *Client) ClaimRestore(ctx context.Context, source Storage, options RestoreOptions, life time.Duration) (claim uint64, err error) {
	r, err := c.planRestore(ctx, source, options, restoring.Order{Tentative: true})
	if err != nil {
		return 0, explainBackup(err)
	}
	if _, err = r.step(ctx, restoring.Claim); err != nil {
		life = 0
	}
	claim = r.order.Run
	c.claims.mu.Lock()
	defer c.claims.mu.Unlock()
	if c.claims.standing == nil {
		c.claims.standing = map[*restore]*time.Timer{}
	}
	c.claims.standing[r] = time.AfterFunc(life, func() {
		_, _ = r.step(c.remote.Closed, restoring.Withdraw) // a mark that stays is shown, as that of any interrupted restore
		c.claims.mu.Lock()
		defer c.claims.mu.Unlock()
		delete(c.claims.standing, r)
	})
	return claim, explainBackup(err)
}

// WithdrawClaims is for a client that is about to close.
func WithdrawClaims(c *Client) {
	ctx, cancel := context.WithTimeout(c.remote.Closed, partingTime)
	defer cancel()
	c.claims.mu.Lock()
	defer c.claims.mu.Unlock()
	for r, lapse := range c.claims.standing {
		if lapse.Stop() {
			_, _ = r.step(ctx, restoring.Withdraw)
		}
	}
	clear(c.claims.standing)
}
