package client_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

var rosterNodes = flag.Int("roster-nodes", 60, "mock nodes for TestForgettingEveryMissingNodeAsksEachNodeOnce; a fleet has 3000")

// Each node has a fleet's share of the ranges, and knows only its partners. Of the nodes, 2% are dead, and one is cut off from the client alone.
func TestForgettingEveryMissingNodeAsksEachNodeOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		count, random := *rosterNodes, rand.New(rand.NewPCG(1, 0))
		f, c := start(t, count)
		node := func(i int) cluster.Node { return cluster.Node{Name: fmt.Sprint("n", i), Addr: f.addrs[i]} }
		dead, unreachable := func(i int) bool { return i%50 == 49 }, 20
		replies, owed := make([]protocol.RosterReply, count), int64(0)
		for id := range cluster.RangeID(count * 70 / 3) {
			first := random.IntN(count)
			seats := random.Perm(20)[:cluster.Voters]
			for _, own := range seats {
				own = (first + own) % count
				reply := &replies[own]
				reply.Condition.Seats++
				for _, other := range seats {
					other = (first + other) % count
					// One partner wrongly takes the node that is cut off for silent.
					if dead(other) || other == unreachable && own == unreachable+1 {
						reply.Seats = append(reply.Seats, protocol.NamedSeat{Range: id, Seat: cluster.SeatID(other), Node: node(other)})
					} else if !slices.Contains(reply.Heard, node(other)) {
						reply.Heard = append(reply.Heard, node(other))
					}
					if dead(other) && !dead(own) && own != unreachable {
						owed++
					}
				}
				reply.Node, reply.Linked = node(own), []cluster.Node{node(own / 16)}
				for child := own * 16; child < min(own*16+16, count); child++ {
					reply.Linked = append(reply.Linked, node(child))
				}
			}
		}
		var asked, forgotten atomic.Int64
		f.handle(func(c call) ([][]byte, error) {
			switch {
			case dead(c.node) || c.node == unreachable:
				return nil, errStall
			case c.method == protocol.MethodRoster:
				asked.Add(1)
				return answer(&replies[c.node])
			}
			var order protocol.ForgetRequest
			_, err := order.UnmarshalMsg(c.request)
			forgotten.Add(int64(len(order.Seats)))
			frames, _ := answer(&protocol.Fault{})
			return frames, err
		})
		began := time.Now()
		names, err := c.ForgetNodes(t.Context(), client.ForgetOptions{Missing: true})
		must(t, err)
		// One more call shows that the node which is cut off had not just died.
		answering := count - count/50 - 1
		if t.Logf("%d nodes took %v", count, time.Since(began)); len(names) != count/50 || forgotten.Load() != owed || int(asked.Load()) != answering+1 {
			t.Errorf("forgot %v with %d orders of %d, having asked %d nodes", names, forgotten.Load(), owed, asked.Load())
		}
	})
}
