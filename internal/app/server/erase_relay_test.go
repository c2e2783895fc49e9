package server_test

import (
	"context"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

func TestASeatRelaysADelete(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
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
	request := protocol.EraseRequest{Range: cluster.RootRange + 1, Relay: true, Spans: []keys.Span{keys.Feeders("1", "1")}, From: keys.MinTime, To: keys.MaxTime}
	// The lead may move meanwhile, so this goes on until a seat has relayed the second step.
	for i, relayed := 0, false; !relayed; i++ {
		var result protocol.WriteResult
		must(pool.Ask(ctx, addrs[i%len(addrs)], request.Method(), &request, &result))
		relayed = request.Ticket != 0 && result.Fault.Code == protocol.OK && result.Relayed
		request.Ticket = result.Ticket
	}
	if left, err := c.Count(ctx, client.Query{Meters: []string{"a"}}); left != 0 || err != nil {
		t.Errorf("%d points are left: %v", left, err)
	}
}
