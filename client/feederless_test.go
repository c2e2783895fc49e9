package client_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// onShutOut calls back for each of the feeders on which a write shuts out readings of meter 1.
func (f *fake) onShutOut(feeders []string, shut func(feeder string)) {
	f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
		for _, piece := range routetest.Decode[protocol.WriteRequest](c.request).Pieces {
			for _, feeder := range feeders {
				if piece.Kind == whereabouts.ShutOut && !piece.Asks && batch.Batch(piece.Batch).Within(keys.Meter(feeder, "1")) {
					shut(feeder)
				}
			}
		}
		return f.honest(c)
	})
}

var correction = []client.Point{{Meter: "1", Channel: "kw", Time: newYear.UnixNano(), Value: 2}}

func TestACorrectionShutsOutCopiesOnItsMetersOtherFeeders(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, others := range [][]string{nil, {"7"}} {
			f, c := start(t, 5)
			f.put("8", "1", "kw", 0, 1)
			for _, feeder := range others {
				f.put(feeder, "1", "kw", 60, 1)
			}
			var mu sync.Mutex
			var shut []string
			f.onShutOut([]string{"7", "8"}, func(feeder string) {
				mu.Lock()
				defer mu.Unlock()
				shut = append(shut, feeder)
			})
			must(t, c.Write(t.Context(), correction))
			mu.Lock()
			if !slices.Equal(slices.Compact(shut), others) {
				t.Errorf("late writes are shut out of %q, want %q", shut, others)
			}
			mu.Unlock()
		}
	})
}

func TestACopyThatLandsJustBeforeItIsShutOutMakesACorrectionAmbiguous(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.put("8", "1", "kw", 0, 1)
		f.put("7", "1", "kw", 60, 1)
		f.onShutOut([]string{"7"}, func(feeder string) { f.put(feeder, "1", "kw", 0, 1) })
		err := c.Write(t.Context(), correction)
		if _, ok := errors.AsType[*client.AmbiguousError](err); !ok {
			t.Errorf("the correction ended with %v", err)
		}
	})
}

// While its gatherer has it, the reading comes under a feeder with another value.
func TestAPointInDoubtIsRefiledOnlyAsAnAdd(t *testing.T) {
	for name, code := range map[string]protocol.Code{"it differs": protocol.Differs, "it is never taken": protocol.Invalid} {
		t.Run(name, func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				const era = 7
				f := newFake(t, 5, plain)
				var refiled atomic.Bool
				f.handle(func(c call) ([][]byte, error) {
					switch c.method {
					case protocol.MethodLocate:
						frames, _ := f.honest(c)
						reply := routetest.Decode[protocol.LocateReply](frames[0])
						reply.Plan = &protocol.GatherPlan{Spans: []protocol.GatherSpan{{Gatherers: f.addrs}}, Ranges: 1, Pace: protocol.MinWavePace}
						return answer(reply)
					case protocol.MethodWave, protocol.MethodGather:
						reply := new(protocol.GatherReply)
						if _ = reply.Era.Set(format.V7{}, era); len(routetest.Decode[protocol.GatherRequest](c.request).Batch) > 0 {
							f.put("8", "1", "kw", 0, 1)
							reply.Unsaved = []protocol.Stretch{{To: 1, Fate: protocol.Doubted}}
						}
						return answer(reply)
					case protocol.MethodWrite:
						piece := routetest.Decode[protocol.WriteRequest](c.request).Pieces[0]
						isOn := func(feeder string) bool {
							return piece.Kind == whereabouts.Points && !piece.Asks && batch.Batch(piece.Batch).Within(keys.Meter(feeder, "1"))
						}
						if isOn("") && piece.Registered == 0 { // as a range does whose meter has another feeder
							return answer(&protocol.WriteReply{Results: []protocol.WriteResult{{Fault: protocol.Fault{Code: protocol.Unregistered}, Index: 1, Unregistered: []uint32{0}}}})
						} else if !isOn("8") {
							break
						}
						if adds, _ := piece.Adds.Get(); adds != (protocol.Adds{Era: era, InDoubt: true}) {
							t.Errorf("it is refiled with %+v", adds)
						}
						refiled.Store(true)
						return answer(&protocol.WriteReply{Results: []protocol.WriteResult{{Fault: protocol.Fault{Code: code}}}})
					}
					return f.honest(c)
				})
				err := f.client(t, client.Config{GatherFrom: 1}).Write(t.Context(), correction)
				if !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) || !refiled.Load() {
					t.Errorf("the write ends with %v; refiled: %v", err, refiled.Load())
				}
			})
		})
	}
}
