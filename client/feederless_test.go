package client_test

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"meterline/client"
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
}

func TestACopyThatLandsJustBeforeItIsShutOutMakesACorrectionAmbiguous(t *testing.T) {
	f, c := start(t, 5)
	f.put("8", "1", "kw", 0, 1)
	f.put("7", "1", "kw", 60, 1)
	f.onShutOut([]string{"7"}, func(feeder string) { f.put(feeder, "1", "kw", 0, 1) })
	err := c.Write(t.Context(), correction)
	if _, ok := errors.AsType[*client.AmbiguousError](err); !ok {
		t.Errorf("the correction ended with %v", err)
	}
}
