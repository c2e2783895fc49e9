package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/turns"
	"meterline/internal/wire/protocol"
)

// writeInSlowSteps makes one that needs ten rounds, each of which takes an eighth of the timeout.
func writeInSlowSteps(ctx context.Context, t *testing.T, timeout time.Duration) error {
	f := newFake(t, 5, plain)
	f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
		frames, err := f.honest(c)
		if err != nil {
			return nil, err
		}
		if result := routetest.Decode[protocol.WriteReply](frames[0]).Results[0]; result.Fault.Code == protocol.OK {
			time.Sleep(timeout / 8)
		}
		return frames, err
	})
	feeder, meter := fmt.Sprintf("f%0120d", 0), fmt.Sprintf("m%0120d", 0)
	points := make([]client.Point, 10*turns.MaxPieceDebt/(len(feeder)+len(meter)))
	for i := range points {
		points[i] = client.Point{Feeder: feeder, Meter: meter, Channel: fmt.Sprint("c", i), Time: minute(1).UnixNano()}
	}
	return f.client(t, client.Config{Timeout: timeout}).Write(ctx, points)
}

func TestAWritesTimeoutCountsFromItsLastProgress(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		began := time.Now()
		if err := writeInSlowSteps(t.Context(), t, timeout); err != nil || time.Since(began) < timeout {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestProgressPutsOffNoDeadlineOfAContext(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if err := writeInSlowSteps(ctx, t, timeout); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}
