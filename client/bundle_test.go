package client_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/route/routetest"
)

const wideNodes = protocol.WideNodes + 2

// startWide gives each node the lead of one feeder's range, and the client all the routes.
func startWide(t *testing.T) (*fake, *client.Client) {
	f, c := start(t, wideNodes)
	for node := range wideNodes {
		first := keys.Feeders(strconv.Itoa(node), strconv.Itoa(node)).Start
		f.Split(first)
		f.Move(first, node, (node+1)%wideNodes, (node+2)%wideNodes, (node+3)%wideNodes, (node+4)%wideNodes)
	}
	must(t, c.Write(t.Context(), widePoints(0)))
	return f, c
}

func widePoints(write int) (points []client.Point) {
	for node := range wideNodes {
		id := strconv.Itoa(node)
		points = append(points, client.Point{Feeder: id, Meter: id, Time: int64(write), Value: float64(100*write + node)})
	}
	return points
}

func (f *fake) wantSaves(t *testing.T, write, saves int) {
	t.Helper()
	for _, point := range widePoints(write) {
		if got := f.Saves(point.Value); got != saves {
			t.Errorf("%v was saved %d times, want %d", point, got, saves)
		}
	}
}

func TestBundledWritesAreSavedOnceThoughRepliesAreLost(t *testing.T) {
	f, c := startWide(t)
	var bundles, shared atomic.Int64
	f.on(protocol.MethodBundle, func(c call) ([][]byte, error) {
		if len(routetest.Decode[protocol.BundleRequest](c.request).Writes) > 1 {
			shared.Add(1)
		}
		time.Sleep(5 * time.Millisecond)
		frames, err := f.honest(c)
		switch bundles.Add(1) % 7 {
		case 0:
			return nil, errors.New("lost")
		case 1:
			return answer(&protocol.BundleReply{})
		}
		return frames, err
	})
	const writers, each = 16, 8
	var all sync.WaitGroup
	for writer := range writers {
		all.Go(func() {
			for i := range each {
				if err := c.Write(t.Context(), widePoints(1+writer*each+i)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	for write := range writers * each {
		f.wantSaves(t, 1+write, 1)
	}
	if shared.Load() == 0 {
		t.Error("no two writes shared a call")
	}
}

func TestWriteThatEndsBeforeItsBundleLeavesIsRefused(t *testing.T) {
	for write := 1; write < 40; write += 3 {
		f, c := startWide(t)
		f.on(protocol.MethodBundle, func(c call) ([][]byte, error) {
			frames, _ := f.honest(c)
			reply := routetest.Decode[protocol.BundleReply](frames[0])
			reply.Linger = time.Hour
			return answer(reply)
		})
		must(t, c.Write(t.Context(), widePoints(write)))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
		err := c.Write(ctx, widePoints(write+1))
		cancel()
		must(t, c.Write(t.Context(), widePoints(write+2)))
		if errors.Is(err, client.ErrRefused) {
			f.wantSaves(t, write+1, 0)
			return
		}
		// This process was held up for so long that the bundles had left.
	}
	t.Error("no write was refused")
}

func TestStuckBundleHoldsUpNoOtherAndEndsWithItsWrites(t *testing.T) {
	f, c := startWide(t)
	arrived, cancelled := make(chan struct{}), make(chan struct{})
	var stuck atomic.Bool
	f.handle(func(c call) ([][]byte, error) {
		if c.node == 0 && c.method == protocol.MethodBundle && stuck.CompareAndSwap(false, true) {
			close(arrived)
			<-c.ctx.Done()
			close(cancelled)
			return nil, errStall
		}
		if c.node == 0 && c.method == protocol.MethodWrite { // so that only a bundle can save the second write
			return nil, errStall
		}
		return f.honest(c)
	})
	ctx, cancel := context.WithCancel(t.Context())
	first := make(chan error)
	go func() { first <- c.Write(ctx, widePoints(1)) }()
	<-arrived
	must(t, c.Write(t.Context(), widePoints(2)))
	cancel()
	wantError(t, <-first, client.ErrUnknown, context.Canceled)
	<-cancelled
}

func TestEachBundledWriteKeepsItsDeadline(t *testing.T) {
	f, c := startWide(t)
	var sooner atomic.Int64
	f.on(protocol.MethodBundle, func(c call) ([][]byte, error) {
		writes := routetest.Decode[protocol.BundleRequest](c.request).Writes
		deadline, _ := c.ctx.Deadline()
		if slices.ContainsFunc(writes, func(w protocol.BundledWrite) bool { return w.Sooner > 50*time.Minute }) && time.Until(deadline) > time.Hour {
			sooner.Add(1)
		}
		time.Sleep(5 * time.Millisecond)
		return f.honest(c)
	})
	var all sync.WaitGroup
	for writer := range 8 {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute+time.Duration(writer%2)*time.Hour)
			defer cancel()
			for i := 0; i < 200 && sooner.Load() == 0; i++ {
				if err := c.Write(ctx, widePoints(1)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	if all.Wait(); sooner.Load() == 0 {
		t.Error("no bundle told its node of the earlier deadline")
	}
}

func TestWideWritesOfEverySize(t *testing.T) {
	f, c := startWide(t)
	var plain atomic.Int64
	f.on(protocol.MethodWrite, func(c call) ([][]byte, error) { plain.Add(1); return f.honest(c) })
	for _, each := range []int{10, 2000, 20_000} {
		var points []client.Point
		for _, point := range widePoints(each) {
			for i := range each {
				point.Time, point.Value = int64(i), math.Sqrt(float64(each+i))
				points = append(points, point)
			}
		}
		plain.Store(0)
		must(t, c.Write(t.Context(), points))
		if large := each == 20_000; large != (plain.Load() > 0) {
			t.Errorf("%d points a node took %d calls outside bundles", each, plain.Load())
		}
	}
}
