package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/wire/protocol"
)

// scarceScans is a cluster that serves 200 scans a second in all, and is busy while 50 ms of them wait. Meter 1 has a reading on feeder 14.
type scarceScans struct {
	*fake
	db *client.Client

	mu      sync.Mutex
	freeAt  time.Time
	refused atomic.Int64
}

func newScarceScans(t *testing.T) *scarceScans {
	s := &scarceScans{fake: newFake(t, 5, plain)}
	s.buffersReplies = true
	s.db = s.client(t, client.Config{NoFollow: true})
	s.put("14", "1", "kwh", 0, 1)
	s.door.Store(new(s.admit))
	s.handle(func(c call) ([][]byte, error) {
		if c.method == protocol.MethodScan {
			time.Sleep(s.backlog())
		}
		return s.honest(c)
	})
	return s
}

func (s *scarceScans) backlog() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Until(s.freeAt)
}

func (s *scarceScans) admit() (retryAfter time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(time.Until(s.freeAt), 0)
	if wait >= 50*time.Millisecond {
		s.refused.Add(1)
		return wait
	}
	s.freeAt = time.Now().Add(wait + 5*time.Millisecond)
	return 0
}

func (s *scarceScans) query(ctx context.Context) error {
	_, err := readRows(ctx, s.db, client.Query{Meters: []string{"1"}})
	return err
}

func (s *scarceScans) correct(ctx context.Context) error {
	return s.db.Write(ctx, []client.Point{{Meter: "1", Channel: "kwh", Time: minute(0).UnixNano(), Value: 2}})
}

// during begins 500 requests a second until it is stopped, and returns after the first 2,000.
func during(t *testing.T, request func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	all.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			all.Go(func() { _ = request(ctx) })
		}
	})
	time.Sleep(4 * time.Second)
	return func() {
		cancel()
		all.Wait()
	}
}

// promptly makes five requests in turn. Each has several scans, which busy nodes refuse at random like any others.
func promptly(ctx context.Context, request func(context.Context) error) error {
	began := time.Now()
	for range 5 {
		if err := request(ctx); err != nil {
			return err
		}
	}
	if each := time.Since(began) / 5; each > 3*time.Second {
		return fmt.Errorf("each took %v", each)
	}
	return nil
}

func TestAChangeWaitsBehindNoneOfItsClientsQueries(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*scarceScans, context.Context) error{
		"a write with no feeder": (*scarceScans).correct,
		"an exchange": func(s *scarceScans, ctx context.Context) error {
			return s.db.DeclareExchanges(ctx, []client.Exchange{swap})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				s := newScarceScans(t)
				must(t, s.db.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindRegister}))
				defer during(t, s.query)()
				must(t, promptly(t.Context(), func(ctx context.Context) error { return change(s, ctx) }))
			})
		})
	}
}

func TestAFloodOfWritesWithNoFeederWaitsInItsClientAndLeavesRoomForQueries(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		s := newScarceScans(t)
		defer during(t, s.correct)()
		if refused := s.refused.Load(); refused > 1000 {
			t.Errorf("2,000 writes had %d scans refused, so they did not wait in their client", refused)
		}
		must(t, promptly(t.Context(), s.query))
	})
}
