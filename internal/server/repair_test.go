package server

import (
	"context"
	"net"
	"testing"

	"golang.org/x/time/rate"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/transport"
)

// A paused machine's kernel still accepts connections, so nothing but the watchdog ends the copy.
func TestCopyGivesUpOnASourceThatSaysNothing(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	source := transport.NewServer(transport.ServerConfig{Calls: func(ctx context.Context, _ uint8, _ []byte, _ *transport.Reply) error {
		<-ctx.Done()
		return ctx.Err()
	}})
	go func() { _ = source.Serve(listener) }()
	defer source.Close()
	r := &runner{server: &server{pool: transport.NewPool(transport.Security{})}}
	defer r.pool.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 10*copyPatience)
	defer cancel()
	err = r.copyFrom(ctx, cluster.Node{Addr: listener.Addr().String()}, new(node.Mending), rate.NewLimiter(rate.Inf, 1))
	if err == nil || ctx.Err() != nil {
		t.Fatalf("the copy ended with %v, and the test's own time limit with %v", err, ctx.Err())
	}
}
