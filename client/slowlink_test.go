package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// slowBytes take a quarter of a second at 20 Mbit/s.
const slowBytes = 625_000

// largePiece takes more than slowBytes.
func largePiece() (points []client.Point) {
	r := rand.New(rand.NewPCG(1, 1))
	for i := range 100_000 {
		points = append(points, client.Point{Feeder: "14", Meter: "1", Channel: "kw", Time: minute(i).UnixNano(), Value: r.Float64()})
	}
	return points
}

func TestAPieceThatIsSlowToSendIsSentOnce(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) { must(t, sendASlowPiece(t, 0)) })
}

func TestKnownBugAPieceIsSentAgainIfItsLinkHoldsUpProbesToo(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) { knownbug.Shows(t, sendASlowPiece(t, 400*time.Millisecond)) })
}

// sendASlowPiece fails unless it is sent once. Meanwhile each probe is held up.
func sendASlowPiece(t *testing.T, probeDelay time.Duration) error {
	f, c := start(t, 5)
	f.put("14", "1", "kw", 0, 1)
	var copies atomic.Int64
	f.handle(func(c call) ([][]byte, error) {
		if c.method == protocol.MethodHello && copies.Load() > 0 {
			time.Sleep(probeDelay)
		}
		if c.method == protocol.MethodWrite && len(c.request) > slowBytes {
			copies.Add(1)
			select {
			case <-time.After(2 * time.Second):
			case <-c.ctx.Done():
			}
		}
		return f.honest(c)
	})
	must(t, c.Write(t.Context(), largePiece()))
	if n := copies.Load(); n != 1 {
		return fmt.Errorf("it was sent %d times", n)
	}
	return nil
}
