package client_test

import (
	"context"
	"errors"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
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

func TestWideWritesAreSavedOnceThoughRepliesAreLost(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startWide(t)
		var calls atomic.Int64
		f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
			time.Sleep(5 * time.Millisecond)
			frames, err := f.honest(c)
			switch calls.Add(1) % 7 {
			case 0:
				return nil, errors.New("lost")
			case 1:
				return answer(&protocol.WriteReply{})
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
	})
}

// hold starts a write whose first call to each node is never answered.
func hold(t *testing.T, f *fake, c *client.Client, write int) (cancel func() error) {
	var held [wideNodes]atomic.Bool
	arrived := make(chan struct{}, wideNodes)
	f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
		if held[c.node].CompareAndSwap(false, true) {
			arrived <- struct{}{}
			return nil, errStall
		}
		return f.honest(c)
	})
	ctx, stop := context.WithCancel(t.Context())
	outcome := make(chan error, 1)
	go func() { outcome <- c.Write(ctx, widePoints(write)) }()
	for range wideNodes {
		<-arrived
	}
	return func() error {
		stop()
		return <-outcome
	}
}

func TestWriteThatEndsBeforeItsCallsLeaveIsRefused(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for write := 1; write < 40; write += 3 {
			f, c := startWide(t)
			cancelHeld := hold(t, f, c, write)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
			err := c.Write(ctx, widePoints(write+1))
			cancel()
			wantError(t, cancelHeld(), client.ErrUnknown, context.Canceled)
			must(t, c.Write(t.Context(), widePoints(write+2))) // stuck calls hold up no later write
			if errors.Is(err, client.ErrRefused) {
				f.wantSaves(t, write+1, 0)
				return
			}
			// This process was held up for so long that the calls had left.
		}
		t.Error("no write was refused")
	})
}

func TestACancelledWritesCallEndsAtItsNode(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startWide(t)
		calls := make(chan context.Context, 1)
		f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
			select {
			case calls <- c.ctx:
			default:
			}
			return nil, errStall
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		outcome := make(chan error)
		go func() { outcome <- c.Write(ctx, widePoints(1)) }()
		atNode := <-calls
		cancel()
		wantError(t, <-outcome, client.ErrUnknown, context.Canceled)
		select {
		case <-atNode.Done():
		case <-time.After(time.Second):
			t.Error("the call runs on")
		}
	})
}

func TestEachWideWriteKeepsItsDeadline(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startWide(t)
		f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
			first, _ := batch.Batch(routetest.Decode[protocol.WriteRequest](c.request).Pieces[0].Batch).Bounds()
			if deadline, _ := c.ctx.Deadline(); time.Until(deadline) > time.Minute != (first.Time%2 == 1) {
				t.Errorf("write %d has %s left", first.Time, time.Until(deadline))
			}
			time.Sleep(5 * time.Millisecond)
			return f.honest(c)
		})
		var all sync.WaitGroup
		for writer := range 8 {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute+time.Duration(writer%2)*time.Hour)
				defer cancel()
				for range 10 {
					if err := c.Write(ctx, widePoints(writer)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
	})
}

func TestWideWritesOfEverySize(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startWide(t)
		for _, each := range []int{10, 2000, 20_000} {
			var points []client.Point
			for _, point := range widePoints(each) {
				for i := range each {
					point.Time, point.Value = int64(i), math.Sqrt(float64(each+i))
					points = append(points, point)
				}
			}
			if must(t, c.Write(t.Context(), points)); len(f.Rows()) != len(points) {
				t.Errorf("%d of %d points were saved", len(f.Rows()), len(points))
			}
		}
	})
}
