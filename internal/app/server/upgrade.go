package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node"
	"meterline/internal/wire/transport"
)

const (
	probeEvery    = 250 * time.Millisecond
	probePatience = 2 * time.Second
)

var errUpgrading = errors.New("the node is waiting to upgrade until its peers run this release too")

// upgrade is for a folder that is older than any version which this program speaks, and so takes a full stop.
// It holds the node back from converting the folder until its peers run this release too, so that until then there is a way back.
type upgrade struct {
	security transport.Security
	own      node.Placement
	peers    []string
	// enough is how many of the peers must answer. After a move, only the seeds can.
	enough int
	// called means that a node of the cluster which has converted its folder has spoken.
	called atomic.Bool
}

func newUpgrade(security transport.Security, old node.UnconvertedError, self string, seeds []string) *upgrade {
	own := old.Placement
	if old.Separated && len(own.Former) > 0 {
		own.Former, own.Partners = nil, nil // those addresses are its original's, which may go on with any release
	}
	others := func(addrs []string) []string {
		return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addrs))), func(addr string) bool { return addr == self })
	}
	u := &upgrade{security: security, own: own, peers: others(slices.Concat(seeds, own.Partners)), enough: cluster.Quorum - 1}
	if len(own.Former) > 0 || len(own.Partners) == 0 {
		u.enough = min(u.enough, max(len(others(seeds)), 1))
	}
	return u
}

// probe returns how many of the addresses have a node of this release and cluster, and which have one of another release that may be of this cluster.
func (u *upgrade) probe(ctx context.Context, addrs []string) (same int, other []string) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	outcomes := make([]error, len(addrs))
	var probes sync.WaitGroup
	for i, addr := range addrs {
		probes.Go(func() {
			security := u.security
			security.Member = transport.NewMember(nil)
			if outcomes[i] = security.Probe(ctx, addr); outcomes[i] == nil && security.Member.Cluster() != u.own.Cluster {
				outcomes[i] = transport.ErrForeign
			} else if theirs := security.Member.Cluster(); theirs != "" && theirs != u.own.Cluster {
				outcomes[i] = transport.ErrForeign
			}
		})
	}
	probes.Wait()
	for i, err := range outcomes {
		if err == nil {
			same++
		} else if errors.Is(err, transport.ErrOtherRelease) {
			other = append(other, addrs[i])
		}
	}
	return same, other
}

// checkFormerAddresses fails if the folder's original may be running. A node of another release names its cluster at most.
func (u *upgrade) checkFormerAddresses(ctx context.Context) error {
	if _, other := u.probe(ctx, u.own.Former); len(other) > 0 {
		return fmt.Errorf("a node of another release is running at %s, where this folder's node %q ran; to move it, stop it there first; %s", other[0], u.own.Name, lineage.Advice)
	}
	return nil
}

// awaitPeers reports false if ctx ends first.
func (u *upgrade) awaitPeers(ctx context.Context, logger *slog.Logger) bool {
	const unchanged = "; the folder is unchanged, and the earlier release can still run on it"
	oldWarning, aloneWarning := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	for began := time.Now(); ; {
		switch same, other := u.probe(ctx, u.peers); {
		case ctx.Err() != nil:
		case len(other) > 0:
			oldWarning.Do(func() {
				logger.Error("waiting to upgrade until no peer runs another release, so stop those, and start them with this one"+unchanged, "addresses", other)
			})
		case same >= u.enough || u.called.Load():
			logger.Info("converting the folder; the earlier release will refuse it")
			return true
		case time.Since(began) > probePatience:
			aloneWarning.Do(func() {
				logger.Warn("waiting to upgrade until more peers run this release, so start them or check --join"+unchanged, "answering", same, "needed", u.enough)
			})
		}
		if !sleep(ctx, probeEvery) {
			return false
		}
	}
}
