package client_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
)

// fileSteady stores a register that counts 1 in each hour, and shows no trace of the swap.
func (f randomFleet) fileSteady(feeder string, first float64) {
	for hour := range 72 {
		f.Load(keys.Series{Feeder: feeder, Meter: "1", Channel: "kwh"}, []int64{fleetStart.Add(time.Duration(hour) * time.Hour).UnixNano()}, []float64{first + float64(hour)})
	}
}

// wrongOnceAlone declares the swap for feeder 1, and removes the readings there. It fails if those of feeder 2 then give another figure than want, with no mark.
func (f randomFleet) wrongOnceAlone(final, initial, want float64) error {
	e := swap
	e.Feeder, e.Final, e.Initial = "1", final, initial
	must(f.t, f.client.DeclareExchanges(f.t.Context(), []client.Exchange{e}))
	f.unfile("1", "1")
	if got := f.swapHoursOn("2"); got.Estimated == 0 && got.Sum != want {
		return fmt.Errorf("a measured %v for %v", got.Sum, want)
	}
	return nil
}

func TestANamesakeDoesNotTakeTheExchangeOfADeletedMeter(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSteady("1", 1000.125)
		f.fileSteady("2", 1000)
		must(t, f.wrongOnceAlone(1036.875, 1036.125, 12))

		none := swap
		none.Feeder = "2"
		must(t, f.client.WithdrawExchanges(t.Context(), []client.Exchange{none}))
		f.expectSwapHours("2", 12)
	})
}

func TestARefiledStepThatLooksSoundKeepsItsExchange(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSteady("1", 1000)
		f.fileSteady("2", 1000)
		must(t, f.wrongOnceAlone(1046.5, 1026.5, 32))
		if got := f.swapHoursOn("2"); got.Sum != 32 {
			t.Errorf("the increase is %+v", got)
		}
	})
}

func TestAStepThatIsRefiledWithOtherValuesIsMarkedIfItLooksSound(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSteady("1", 1000.125)
		f.fileSteady("2", 1000)
		must(t, f.wrongOnceAlone(1046.5, 1026.5, 32))
	})
}

// A refiling that corrects the readings gives the very same points, so only the admin can tell.
func TestANamesakeDoesNotTakeAnExchangeThatExplainsItsOwnBurst(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSteady("1", 1000.125)
		f.fileSwapped("2", 0, 72)
		must(t, f.wrongOnceAlone(swap.Final, swap.Initial, 15))

		f.declareSwap("2", swap.Final)
		f.expectSwapHours("2", 12)
	})
}

func TestANamesakeDoesNotTakeAnExchangeThatWasDeclaredAheadOfItsReadings(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSwapped("2", 0, 72)
		must(t, f.wrongOnceAlone(swap.Final, swap.Initial, 15))
	})
}
