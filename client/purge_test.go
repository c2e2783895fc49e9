package client_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
)

//stage:deadlines
func TestPurgeListsAReplacedNodeWhoseAddressAStrangerHas(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "credentials")
	must(t, auth.Create(dir))
	security, _, err := auth.ForNode(dir)
	must(t, err)
	stranger := newFakeOnSockets(t, 5, security)
	f, c := startOnSockets(t, 5)
	f.on(protocol.MethodPurge, func(call) ([][]byte, error) {
		return answer(&protocol.PurgeReply{
			Custody:  []protocol.Custody{{Span: keys.Everything}},
			Replaced: []cluster.Node{{Name: "gone", Addr: stranger.addrs[0]}},
		})
	})
	left, err := c.Unpurged(t.Context())
	if err != nil || len(left) != 1 || left[0].Name != "gone" {
		t.Fatalf("got %v and %v", left, err)
	}
	wantMention(t, left[0].Where, "meterline node scrap gone")
}

func TestAWaitForAPurgeThatEndsWhileAskingSaysWhatWasLeft(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.on(protocol.MethodPurge, func(call) ([][]byte, error) {
			return answer(&protocol.PurgeReply{Custody: []protocol.Custody{{Span: keys.Everything, Deleted: 9}}})
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err := c.AwaitPurge(ctx, func([]client.Unpurged) {
			f.on(protocol.MethodPurge, func(call) ([][]byte, error) {
				cancel()
				return nil, errStall
			})
		})
		wantError(t, err, context.Canceled)
		wantMention(t, err.Error(), "may still hold deleted points")
	})
}

// Each round brings a later delete, with remnants of its own. The first delete leaves the log in round 3, and its files in round 5.
func TestAWaitForAPurgeEndsWithTheDeletesThatCameBeforeIt(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const nodes = 5
		f, c := start(t, nodes)
		var calls atomic.Uint64
		f.on(protocol.MethodPurge, func(call) ([][]byte, error) {
			n := (calls.Add(1) + nodes - 1) / nodes
			return answer(&protocol.PurgeReply{
				Custody:   []protocol.Custody{{Span: keys.Everything, Deleted: 10 + n, Clean: 8 + n}},
				Leftovers: protocol.Leftovers{LogStart: int64(n), LogThrough: int64(n + 1), FirstTainted: n, LastFile: n + 1},
			})
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if must(t, c.AwaitPurge(ctx, nil)); calls.Load() != 5*nodes {
			t.Errorf("it ended after %d calls", calls.Load())
		}
	})
}
