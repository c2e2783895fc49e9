package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func answer(message msgp.Marshaler) ([][]byte, error) {
	return [][]byte{routetest.Encode(message)}, nil
}

func TestInitWaitsOnOneNode(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.kill(0)
		var calls atomic.Int32
		f.on(protocol.MethodInit, func(c call) ([][]byte, error) {
			if request := routetest.Decode[protocol.InitRequest](c.request); c.node != 1 || request.FeederTag != "feeder" {
				t.Errorf("node %d got %+v", c.node, request)
			}
			switch calls.Add(1) {
			case 1, 2:
				return answer(&protocol.Fault{Code: protocol.Unavailable, Message: "3 of 5 nodes"})
			case 3:
				return answer(&protocol.Fault{})
			}
			return answer(&protocol.Fault{Code: protocol.Invalid, Message: "already founded"})
		})
		var reasons []string
		must(t, c.Init(t.Context(), client.InitOptions{Waiting: func(reason string) { reasons = append(reasons, reason) }}))
		if len(reasons) != 1 {
			t.Fatalf("reasons %q", reasons)
		}
		wantMention(t, reasons[0], "3 of 5 nodes")
		wantError(t, c.Init(t.Context(), client.InitOptions{}), client.ErrInvalid)

		ctx, cancel := context.WithCancel(t.Context())
		calls.Store(0)
		err := c.Init(ctx, client.InitOptions{Waiting: func(string) { cancel() }})
		wantError(t, err, context.Canceled)
		wantMention(t, err.Error(), "3 of 5 nodes")
	})
}

func TestStatusAndInfoSkipNodesThatCannotSay(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, plain)
		c := f.client(t, client.Config{Addrs: f.addrs})
		f.kill(0)
		f.on(protocol.MethodStatus, func(c call) ([][]byte, error) {
			if c.node == 1 {
				return answer(&protocol.StatusReply{Fault: protocol.Fault{Code: protocol.Unavailable}})
			}
			return answer(&protocol.StatusReply{Status: protocol.Status{Nodes: 4}})
		})
		if status, err := c.Status(t.Context()); err != nil || status.Nodes != 4 {
			t.Errorf("got %+v and %v", status, err)
		}
		if info, err := c.Info(t.Context()); err != nil || info.Node.Name != "n1" || info.MeterTag != "meter" {
			t.Errorf("got %+v and %v", info, err)
		}
		f.kill(1, 2, 3, 4)
		_, err := c.Status(t.Context())
		wantError(t, err, client.ErrUnavailable)
	})
}

// spread gives each of ten feeders a range. Only the last two have a seat on node 7.
func spread(f *fake) {
	for feeder := range 10 {
		key := keys.Feeders(fmt.Sprint(feeder), "").Start
		f.Split(key)
		if feeder >= 8 {
			f.Move(key, 3, 4, 5, 6, 7)
		}
	}
}

func TestRangesTileTheKeySpace(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		_, err := c.Ranges(t.Context()) // so that the cache is stale
		must(t, err)
		spread(f)
		ranges, err := c.Ranges(t.Context())
		if must(t, err); len(ranges) != 11 {
			t.Fatalf("got %+v", ranges)
		}
		next := "start"
		for _, r := range ranges {
			if r.From != next || r.Silent || r.Leader != r.Seats[0].Node.Name || r.Seats[2].Role != "keeper" || r.Seats[3].Role != "witness" {
				t.Errorf("after %s came %+v", next, r)
			}
			next = r.To
		}
		if next != "end" {
			t.Errorf("the ranges end at %s", next)
		}
	})
}

func TestLeave(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		spread(f)
		for _, name := range []string{"n7", f.addrs[7]} {
			var calls atomic.Int32
			f.on(protocol.MethodLeave, func(c call) ([][]byte, error) {
				if c.node != 7 {
					t.Errorf("node %d was told to leave", c.node)
				}
				seats := 2 - int(calls.Add(1))
				return answer(&protocol.LeaveReply{Seats: seats, Done: seats == 0})
			})
			var seen []client.LeaveProgress
			must(t, c.Leave(t.Context(), name, func(p client.LeaveProgress) { seen = append(seen, p) }))
			if !slices.Equal(seen, []client.LeaveProgress{{Seats: 1}, {Done: true}}) {
				t.Errorf("progress %v", seen)
			}
		}
		wantError(t, c.Leave(t.Context(), "n99", nil), client.ErrInvalid)
		f.kill(7)
		wantError(t, c.Leave(t.Context(), "n7", nil), client.ErrUnavailable)
	})
}

func TestForget(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		spread(f)
		var want []protocol.ForgottenSeat
		for _, feeder := range []string{"8", "9"} {
			key := keys.Feeders(feeder, "").Start
			f.Elect(key, -1)
			r := f.Route(key)
			want = append(want, protocol.ForgottenSeat{Range: r.ID, Seat: r.Seats[4].ID})
		}
		var mu sync.Mutex
		var told []int
		f.on(protocol.MethodForget, func(c call) ([][]byte, error) {
			want := want
			if c.node < 3 {
				want = nil // it shares no range with the node, as far as it knows
			}
			request := routetest.Decode[protocol.ForgetRequest](c.request)
			if !request.AcceptLoss || !slices.Equal(request.Seats, want) || !slices.Equal(request.Nodes, []string{"n7"}) {
				t.Errorf("got %+v, want %+v", request, want)
			}
			mu.Lock()
			defer mu.Unlock()
			told = append(told, c.node)
			return answer(&protocol.Fault{})
		})
		wantError(t, c.Forget(t.Context(), "n7", false), client.ErrInvalid)
		wantError(t, c.Forget(t.Context(), "n99", false), client.ErrInvalid)
		f.kill(6, 7)
		must(t, c.Forget(t.Context(), "n7", true))
		mu.Lock()
		defer mu.Unlock()
		if slices.Sort(told); !slices.Equal(told, []int{0, 1, 2, 3, 4, 5}) {
			t.Errorf("told nodes %v", told)
		}
	})
}

func TestANodeWithNoClusterSpeaksOnlyIfNoOtherDoes(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, plain)
		f.on(protocol.MethodHello, func(c call) ([][]byte, error) {
			if c.node == 0 {
				hello := protocol.HelloReply{Unjoined: "waits"}
				hello.Node.Name = "n0"
				return answer(&hello)
			}
			return f.honest(c)
		})
		c := f.client(t, client.Config{Addrs: f.addrs})
		if info, err := c.Info(t.Context()); err != nil || info.Cluster == "" {
			t.Errorf("got %+v and %v", info, err)
		}
		f.kill(1, 2, 3, 4)
		if info, err := c.Info(t.Context()); err != nil || info.Unjoined != "waits" {
			t.Errorf("alone, it gives %+v and %v", info, err)
		}
	})
}
