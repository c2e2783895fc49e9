package server_test

import (
	"context"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/route/routetest"
	"meterline/internal/transport"
)

func TestEachWriteOfABundleHasItsOwnDeadlineAndOutcome(t *testing.T) {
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

	write := func(writer uint64, sooner time.Duration, points []byte) protocol.BundledWrite {
		request := protocol.WriteRequest{Writer: writer, Sequence: 1, Pieces: []protocol.WritePiece{{Range: cluster.RootRange + 1, End: keys.Everything.End, Registered: true, Batch: points}}}
		return protocol.BundledWrite{Sooner: sooner, Nodes: 100, Request: routetest.Encode(&request)}
	}
	bundle := routetest.Encode(&protocol.BundleRequest{Writes: []protocol.BundledWrite{
		write(1, 0, onePoint()), write(2, time.Hour, onePoint()), write(3, 0, []byte("no batch")), write(4, time.Second, onePoint()),
	}})
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	for i := 0; ; i++ { // until the leader is found, or the time is up
		stream, err := pool.Call(ctx, addrs[i%len(addrs)], protocol.MethodBundle, bundle)
		must(err)
		frame, err := stream.Recv()
		must(err)
		var codes [4]protocol.Code
		for i, reply := range routetest.Decode[protocol.BundleReply](frame).Replies {
			codes[i] = routetest.Decode[protocol.WriteReply](reply).Results[0].Fault.Code
		}
		stream.Close()
		if codes[0] != protocol.OK {
			time.Sleep(10 * time.Millisecond)
		} else if want := [...]protocol.Code{protocol.OK, protocol.Overloaded, protocol.Invalid, protocol.OK}; codes != want {
			t.Fatalf("got codes %v, want %v", codes, want)
		} else {
			return
		}
	}
}
