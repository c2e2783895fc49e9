package transport

import (
	"context"
	"errors"
	"sync"
	"testing"
)

func TestAStopLeavesNoWriteInDoubt(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n := startNode(t, ServerConfig{Security: security, Calls: echo})
		var writers sync.WaitGroup
		ends := make([]error, 8)
		for i := range ends {
			pool := newPool(t, security)
			mustEcho(t, pool, n.addr, write)
			writers.Go(func() {
				for ends[i] == nil {
					_, ends[i] = call(t.Context(), pool, n.addr, write, nil)
				}
			})
		}
		must(t, n.Finish(t.Context(), nil))
		n.stop()
		writers.Wait()
		for _, err := range ends {
			if !errors.Is(err, ErrNotSent) {
				t.Errorf("a write may have run: %v", err)
			}
		}
	})
}

func TestAStopAnswersItsCallsAndIdleClientsHangUp(t *testing.T) {
	t.Parallel()
	var n *node
	began, answered := make(chan struct{}), make(chan error)
	n = startNode(t, ServerConfig{Calls: func(ctx context.Context, method uint8, request []byte, reply *Reply) error {
		if method == write {
			close(began)
			<-n.ending.Done()
		}
		return echo(ctx, method, request, reply)
	}})
	busy := newPool(t, Security{})
	mustEcho(t, newPool(t, Security{}), n.addr, read)
	go func() {
		_, err := call(t.Context(), busy, n.addr, write, nil)
		answered <- err
	}()
	receive(t, began)
	must(t, n.Finish(t.Context(), nil))
	must(t, receive(t, answered))
	eventually(t, "the clients to hang up", func() bool { return n.sessions.Load() == 0 })
}
