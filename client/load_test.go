package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Workers share one client. Each writes to a meter of its own that hops between
// feeders, and must read back exactly what it wrote, while ranges split and
// move, calls are cut, stalled and repeated, and two nodes die.
func TestManyWorkersUnderFaults(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const workers, rounds, batchPoints, feeders = 16, 40, 10, 5
		f, c := start(t, 8)
		f.Shape(16, 300)
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 1))
		draw := func(n int) int {
			mu.Lock()
			defer mu.Unlock()
			return random.IntN(n)
		}
		someKey := func() keys.Key {
			return keys.Key{Series: keys.Series{Feeder: fmt.Sprint(draw(feeders)), Meter: fmt.Sprint(draw(workers))}.Key(), Time: int64(draw(rounds * batchPoints))}
		}
		f.handle(func(c call) ([][]byte, error) {
			frames, _ := f.honest(c)
			switch fault := draw(100); {
			case fault == 0:
				f.Split(someKey())
			case fault == 1: // nodes 6 and 7 will die, and the model holds no elections
				first := draw(6)
				f.Move(someKey(), first, 6, 7, (first+1)%6, (first+2)%6)
			case fault < 5:
				return frames[:draw(len(frames))], errors.New("cut")
			case fault < 7 && c.method != protocol.MethodWrite:
				return frames[:draw(len(frames))], errStall
			case fault < 10:
				return f.honest(c)
			}
			return frames, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var group sync.WaitGroup
		for worker := range workers {
			meter := fmt.Sprint(worker)
			value := func(time int) float64 { return float64(1 + time*workers + worker) }
			group.Go(func() {
				for round := range rounds {
					if worker == 0 && round == rounds/2 {
						f.kill(6, 7)
					}
					var points []client.Point
					for time := round * batchPoints; time < (round+1)*batchPoints; time++ {
						points = append(points, client.Point{Feeder: fmt.Sprint(time / 7 % feeders), Meter: meter, Time: int64(time), Value: value(time)})
					}
					writeErr := c.Write(ctx, points)
					rows, err := readRows(ctx, c, client.Query{Meters: []string{meter}})
					if err = errors.Join(writeErr, err); err != nil || len(rows) != (round+1)*batchPoints {
						t.Errorf("meter %s has %d points after round %d: %v", meter, len(rows), round, err)
						return
					}
					for time, row := range rows {
						if row.Time != int64(time) || row.Value != value(time) || f.Saves(row.Value) != 1 {
							t.Errorf("row %d is %v, saved %d times", time, row, f.Saves(row.Value))
							return
						}
					}
				}
			})
		}
		group.Wait()
	})
}
