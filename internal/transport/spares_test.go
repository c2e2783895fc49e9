package transport

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestDialsArePacedOverAllNodes(t *testing.T) {
	t.Parallel()
	const nodes, callsEach = 20, 10
	hold := func(ctx context.Context, _ uint8, request []byte, reply *Reply) error {
		err := reply.Send(request)
		<-ctx.Done()
		return err
	}
	var addrs []string
	for range nodes {
		addrs = append(addrs, startNode(t, ServerConfig{Calls: hold}).addr)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	pool, began := newPool(t, Security{}), time.Now()
	var calls errgroup.Group
	for i := range nodes * callsEach {
		calls.Go(func() error {
			stream, err := pool.Call(ctx, addrs[i%nodes], write, []byte("hello"))
			if err == nil {
				t.Cleanup(stream.Close)
			}
			return err
		})
	}
	// No call ends, so each needs a connection of its own, and none may be left in line.
	must(t, calls.Wait())
	paced := time.Duration(nodes*(callsEach-plainConnections) - spareBurst)
	if took := time.Since(began); took < paced*spareEvery {
		t.Errorf("%d dials beyond the burst took only %v", paced, took)
	}
}
