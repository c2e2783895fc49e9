package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

func TestFinishingWaitsOutWordOfAKilledNodeThoughAnotherIsSilent(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		var raised atomic.Bool
		began := time.Now()
		f.handle(func(c call) ([][]byte, error) {
			if c.method == protocol.MethodUpgrade {
				raised.Store(true)
				return answer(&protocol.Fault{})
			} else if c.method != protocol.MethodRoster {
				return f.honest(c)
			}
			reply := routetest.Decode[protocol.RosterReply](f.Handle(f.addrs[c.node], c.method, c.request)[0])
			reply.Upgrade = protocol.UpgradeProgress{Version: format.Latest - 1, Latest: format.Latest}
			switch {
			case raised.Load():
				reply.Upgrade.Version = format.Latest
			case time.Since(began) >= protocol.KeptApartLasts:
			case c.node == 7:
				<-c.ctx.Done()
				return nil, c.ctx.Err()
			default:
				reply.Upgrade.OlderPeers = []protocol.OlderProgram{{Name: "killed", Latest: format.Latest - 1}}
			}
			return answer(reply)
		})
		_, err := c.FinishUpgrade(t.Context(), client.FinishOptions{})
		if must(t, err); !raised.Load() {
			t.Error("no node was told")
		}
	})
}

// Nodes 6 and 7 answer, and are slow to learn the version.
func TestFinishingWaitsOnlyForNodesThatCanHearOfIt(t *testing.T) {
	const slow = time.Minute
	for name, c := range map[string]struct {
		partners    map[int]int
		least, most time.Duration
	}{
		"each is cut off":           {nil, 8 * time.Second, 10 * time.Second},
		"they are cut off together": {map[int]int{6: 7, 7: 6}, 8 * time.Second, 10 * time.Second},
		"one hears a peer":          {map[int]int{6: 0}, slow, slow + time.Second},
		"a peer hears one":          {map[int]int{0: 7}, slow, slow + time.Second},
	} {
		onVirtualTime(t, func(t *testing.T) {
			f, db := start(t, 8)
			began := time.Now()
			rosterOf := func(node int, asked call) protocol.RosterReply {
				return *routetest.Decode[protocol.RosterReply](f.Handle(f.addrs[node], asked.method, asked.request)[0])
			}
			f.handle(func(asked call) ([][]byte, error) {
				if asked.method != protocol.MethodRoster {
					return f.honest(asked)
				}
				reply, version := rosterOf(asked.node, asked), format.Latest
				if asked.node >= 6 && time.Since(began) < slow {
					version--
				}
				reply.Upgrade = protocol.UpgradeProgress{Version: version, Stored: version, Latest: format.Latest}
				if partner, has := c.partners[asked.node]; has {
					reply.Heard = append(reply.Heard, rosterOf(partner, asked).Node)
				}
				return answer(&reply)
			})
			u, err := db.FinishUpgrade(t.Context(), client.FinishOptions{})
			must(t, err)
			if took := time.Since(began); took < c.least || took > c.most || (len(u.Waiting) > 0) != (took < slow) {
				t.Errorf("%s: it took %v, and left %q", name, took, u.Waiting)
			}
		})
	}
}

// Node 7 runs the earlier program. No peer hears it or links to it, so only its seat leads there.
func TestNodesThatTheirPeersHaveLostAreAskedToo(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, db := start(t, 8)
		lost := cluster.Node{Name: "lost", Addr: f.addrs[7]}
		f.handle(func(c call) ([][]byte, error) {
			switch {
			case c.method == protocol.MethodAside && c.node == 7:
				return answer(&protocol.AsideReply{Stores: []protocol.Aside{{ID: 1}}})
			case c.method == protocol.MethodAside:
				return answer(&protocol.AsideReply{})
			case c.method == protocol.MethodUpgrade:
				return answer(&protocol.Fault{})
			case c.method != protocol.MethodRoster:
				return f.honest(c)
			}
			reply := protocol.RosterReply{
				Node: cluster.Node{Name: fmt.Sprint("n", c.node), Addr: f.addrs[c.node]}, Condition: protocol.Condition{Seats: 1},
				Upgrade: protocol.UpgradeProgress{Version: format.Latest - 1, Latest: format.Latest},
			}
			if c.node == 7 {
				reply.Node, reply.Upgrade.Latest = lost, format.Latest-1
			} else if routetest.Decode[protocol.RosterRequest](c.request).Silent {
				reply.Seats = []protocol.NamedSeat{{Node: lost}}
			}
			return answer(&reply)
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := db.FinishUpgrade(ctx, client.FinishOptions{}); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "stop them first: lost") {
			t.Errorf("finishing ends with %v", err)
		}
		if asides, err := db.Asides(t.Context()); err != nil || len(asides) != 1 {
			t.Errorf("the asides are %v: %v", asides, err)
		}
	})
}
