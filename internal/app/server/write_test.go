package server_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

func TestASeatRelaysAWriteOnlyIfAsked(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	addrs := freeAddrs(t, cluster.Voters)
	startNodes(t, t.TempDir(), addrs)
	c, err := client.New(client.Config{Addrs: addrs})
	must(err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(c.Init(ctx, client.InitOptions{}))
	must(c.Write(ctx, []client.Point{{Feeder: "1", Meter: "a", Channel: "w"}}))

	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	var seen whereabouts.Stamp
	write := func(addr string, writer uint64, relay bool) protocol.WriteResult {
		piece := protocol.WritePiece{Range: cluster.RootRange + 1, End: keys.Everything.End, Registered: 1, Batch: onePoint()}
		piece.Seen = seen
		var reply protocol.WriteReply
		must(pool.Ask(ctx, addr, protocol.MethodWrite, &protocol.WriteRequest{Writer: writer, Sequence: 1, Relay: relay, Pieces: []protocol.WritePiece{piece}}, &reply))
		seen = max(seen, reply.Results[0].Index)
		return reply.Results[0]
	}
	// The lead may move meanwhile, so this goes on until four seats in a row have relayed.
	for i, relayed := uint64(1), 0; relayed < cluster.Voters-1; i++ {
		addr := addrs[i%cluster.Voters]
		switch plain := write(addr, 2*i, false); {
		case plain.Relayed:
			t.Fatal("a write was relayed unasked")
		case plain.Fault.Code != protocol.NotLeader:
		default:
			if result := write(addr, 2*i+1, true); result.Fault.Code == protocol.OK && result.Relayed {
				relayed++
			} else {
				relayed = 0
			}
		}
	}
}

func TestANodeChecksTheLimitsThatWritersKeep(t *testing.T) {
	addrs := freeAddrs(t, cluster.Voters)
	startNodes(t, t.TempDir(), addrs)
	c, err := client.New(client.Config{Addrs: addrs})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Init(t.Context(), client.InitOptions{}); err != nil {
		t.Fatal(err)
	}
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	for count, piece := range map[int]protocol.WritePiece{
		protocol.MaxPieces + 1: {Asks: true},
		1000:                   {Joined: make([]string, 2000)},
		9:                      {Batch: make([]byte, protocol.MaxPieceBytes)},
	} {
		request := &protocol.WriteRequest{Pieces: slices.Repeat([]protocol.WritePiece{piece}, count)}
		if err := pool.Ask(t.Context(), addrs[0], protocol.MethodWrite, request, new(protocol.WriteReply)); err == nil || !strings.Contains(err.Error(), "limit") {
			t.Errorf("%d pieces: got %v", count, err)
		}
	}
}
