package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/cluster/setting"
	"meterline/internal/wire/auth"
)

// contactMaxAge bounds both how stale a health check is, and the calls that a flood of them makes.
const contactMaxAge = 250 * time.Millisecond

const announceGap = 2 * time.Second

// contact knows whether the gateway reaches its cluster, and logs each change.
type contact struct {
	state *setting.Cache[bool]
	met   *atomic.Bool
}

// newContact has announce tell the node that answers of this gateway, so that `meterline queries` finds it.
func newContact(db *client.Client, guard *auth.Guard, announce func(ctx context.Context, node string), logger *slog.Logger) contact {
	var known, inContact bool // the cache reads once at a time
	var announced time.Time
	met := new(atomic.Bool)
	return contact{met: met, state: setting.NewCache(func(ctx context.Context) (bool, error) {
		info, err := db.Info(ctx)
		if err == nil && info.Cluster == "" {
			err = fmt.Errorf("node %s %s", info.Node.Addr, info.Unjoined)
		} else if err == nil {
			guard.Separated.Store(info.Separated)
			met.Store(true)
		}
		switch {
		case known && inContact == (err == nil):
		case err == nil:
			logger.Info("serving", "cluster", info.Cluster)
		default:
			logger.Warn("no node of the cluster answers; check --addr and --credentials", "error", err)
		}
		if known, inContact = true, err == nil; inContact && time.Since(announced) > announceGap {
			announced = time.Now()
			announce(ctx, info.Node.Addr)
		}
		return inContact, nil
	})}
}

func (c contact) keep(ctx context.Context) { setting.KeepCurrent(ctx, nil, c.state) }

func (c contact) check(ctx context.Context) bool {
	inContact, err := c.state.Get(ctx, contactMaxAge)
	return err == nil && inContact
}

// hasMet reports whether a node has ever answered. It waits only if none has.
func (c contact) hasMet(ctx context.Context) bool { return c.met.Load() || c.check(ctx) }
