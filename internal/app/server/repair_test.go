package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"golang.org/x/time/rate"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/transport"
)

func newMending(t *testing.T) *node.Mending {
	stores, err := store.Open(vfs.NewMemory(), "points", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return node.StartMending(&replica.Repair{Store: stores.Create(1, keys.Everything)})
}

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
	err = r.copyFrom(ctx, cluster.Node{Addr: listener.Addr().String()}, newMending(t), rate.NewLimiter(rate.Inf, 1))
	if err == nil || ctx.Err() != nil {
		t.Fatalf("the copy ended with %v, and the test's own time limit with %v", err, ctx.Err())
	}
}

// A former keeper's address may have passed to a node of another cluster, which has the same first ranges.
func TestHistoryIsNotCopiedFromAnotherCluster(t *testing.T) {
	member := func(id string) transport.Security {
		m := newMember(slog.New(slog.DiscardHandler))
		m.Set(id, lineage.Line{At: 1})
		return transport.Security{Member: m}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	stranger := transport.NewServer(transport.ServerConfig{Security: member("theirs"), Calls: func(context.Context, uint8, []byte, *transport.Reply) error {
		t.Error("the other cluster was asked")
		return nil
	}})
	defer stranger.Close()
	go func() { _ = stranger.Serve(listener) }()

	r := &runner{server: &server{pool: transport.NewPool(member("ours"))}}
	defer r.pool.Close()
	err = r.copyFrom(t.Context(), cluster.Node{Addr: listener.Addr().String()}, newMending(t), nil)
	if !errors.Is(err, transport.ErrForeign) || !errors.Is(err, transport.ErrNotSent) {
		t.Errorf("got %v", err)
	}
}
