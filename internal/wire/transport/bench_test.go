package transport

import (
	"context"
	"runtime"
	"testing"
)

func benchBoth(b *testing.B, bench func(*testing.B, Security)) {
	b.Run("plain", func(b *testing.B) { bench(b, Security{}) })
	b.Run("tls", func(b *testing.B) { bench(b, testTLS()) })
}

func BenchmarkCall(b *testing.B) {
	benchBoth(b, func(b *testing.B, security Security) {
		n, pool := startNode(b, ServerConfig{Security: security, Calls: echo}), newPool(b, security)
		b.ReportAllocs()
		for b.Loop() {
			_, err := call(b.Context(), pool, n.addr, read, noise()[:100])
			must(b, err)
		}
	})
}

// BenchmarkCancelWait abandons a call whose handler is blocked.
func BenchmarkCancelWait(b *testing.B) {
	benchCancel(b, func(ctx context.Context, reply *Reply) {
		_ = reply.Send()
		<-ctx.Done()
	})
}

// benchCancel also reports how many connections the cancellations cost.
func benchCancel(b *testing.B, handle func(context.Context, *Reply)) {
	benchBoth(b, func(b *testing.B, security Security) {
		ended := make(chan struct{})
		n := startNode(b, ServerConfig{Security: security, Calls: func(ctx context.Context, _ uint8, _ []byte, reply *Reply) error {
			handle(ctx, reply)
			ended <- struct{}{}
			return ctx.Err()
		}})
		pool := newPool(b, security)
		for b.Loop() {
			stream, err := pool.Call(b.Context(), n.addr, read, nil)
			must(b, err)
			_, err = stream.Recv()
			must(b, err)
			stream.Close()
			<-ended
		}
		b.ReportMetric(float64(len(n.conns())), "connections")
	})
}

// BenchmarkMeshMemory reports a node's heap and stacks with 40 peers, on both lanes and in both directions.
func BenchmarkMeshMemory(b *testing.B) {
	live := func() float64 {
		runtime.GC()
		runtime.GC() // empties the pools
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	benchBoth(b, func(b *testing.B, security Security) {
		const nodes = 41
		message, arrived := noise()[:256<<10], make(chan struct{})
		before := live()
		var addrs []string
		for range nodes {
			addrs = append(addrs, startNode(b, ServerConfig{Security: security, Messages: func([]byte) { arrived <- struct{}{} }}).addr)
		}
		for from := range nodes {
			mesh := newMesh(b, security, nil)
			for step := 1; step < nodes; step++ {
				for _, lane := range []Lane{LaneControl, LaneBulk} {
					mesh.Send(addrs[(from+step)%nodes], lane, message)
					<-arrived
				}
			}
		}
		b.ReportMetric((live()-before)/nodes/(1<<20), "MB/node")
	})
}

// BenchmarkCancelScan abandons an endless reply, and waits for its handler to stop.
func BenchmarkCancelScan(b *testing.B) {
	benchCancel(b, func(_ context.Context, reply *Reply) {
		for reply.Send(noise()[:256<<10]) == nil {
			continue
		}
	})
}
