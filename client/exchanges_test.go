package client_test

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/query"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// swap puts in a meter that reads 3 more, which only its declaration tells from use.
var swap = client.Exchange{Meter: "1", Channel: "kwh", Time: fleetStart.Add(36*time.Hour + 30*time.Minute), Final: 1036.5, Initial: 1039.5}

// fileSwapped stores some hours of a register that counts 1 in each.
func (f randomFleet) fileSwapped(feeder string, from, to int) {
	for hour := from; hour < to; hour++ {
		f.Load(keys.Series{Feeder: feeder, Meter: "1", Channel: "kwh"}, []int64{fleetStart.Add(time.Duration(hour) * time.Hour).UnixNano()}, []float64{float64(1000 + hour + hour/37*3)})
	}
}

func (f randomFleet) declareSwap(feeder string, final float64) {
	e := swap
	e.Feeder, e.Final = feeder, final
	must(f.t, f.client.DeclareExchanges(f.t.Context(), []client.Exchange{e}))
}

// loadExchange stores one that replaces no other.
func (f *fake) loadExchange(e client.Exchange) {
	at := e.Time.UnixNano()
	f.LoadKey(keys.ExchangeSeries(keys.Series{Feeder: e.Feeder, Meter: e.Meter, Channel: e.Channel}), []int64{at, at + 1, at + 2}, []float64{e.Final, e.Initial, 0})
}

// swapHours has the ways to ask for the hours from the swap on, for a meter that is on one feeder then.
func swapHours(feeder string) (all [5]client.SummaryQuery) {
	for i := range all {
		all[i] = client.SummaryQuery{Query: client.Query{From: fleetStart.Add(36 * time.Hour), To: fleetStart.Add(48 * time.Hour)}, Every: 12 * time.Hour, Increase: true, Total: i > 1}
	}
	all[0].Meters, all[2].All = []string{"1"}, true
	all[1].Feeders = []client.FeederSpan{{First: feeder, Last: feeder}}
	all[3].Feeders, all[4].Feeders = all[1].Feeders, []client.FeederSpan{{First: feeder, Last: feeder}, {First: "8", Last: "9"}}
	return all
}

func (f randomFleet) expectSwapHours(feeder string, want float64) {
	for _, q := range swapHours(feeder) {
		f.expectMeasured(q, []string{"1"}, func(string, time.Time, time.Time) float64 { return want })
	}
}

func TestAnExchangeHoldsWhereverItsReadingsAreFiled(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct {
		ids                 client.IDs
		declaredOn, filedOn string
		movedAt             int
	}{
		{client.IDsUndeclared, "", "3", 0}, {client.IDsUndeclared, "3", "", 0},
		{client.IDsUnique, "", "3", 0}, {client.IDsUnique, "4", "3", 0}, {client.IDsUnique, "2", "3", 37},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f := newRandomFleet(t, uint64(seed))
				must(t, f.client.DeclareIDs(t.Context(), c.ids))
				f.fileSwapped(c.declaredOn, 0, max(c.movedAt, 1))
				f.declareSwap("", swap.Final)
				f.fileSwapped(c.filedOn, max(c.movedAt, 1), 72)
				f.expectSwapHours(c.filedOn, 12)

				f.declareSwap(c.filedOn, swap.Final+0.25)
				f.expectSwapHours(c.filedOn, 12.25)

				ended := swap
				ended.Feeder = c.filedOn
				must(t, f.client.WithdrawExchanges(t.Context(), []client.Exchange{ended}))
				f.expectSwapHours(c.filedOn, 15)
			})
		})
	}
}

func TestCopiesOfAnExchangeThatDifferMarkItsStep(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSwapped("3", 0, 72)
		for feeder, final := range map[string]float64{"": swap.Final, "3": swap.Final + 0.25} {
			e := swap
			e.Feeder, e.Final = feeder, final
			f.loadExchange(e)
		}
		for _, q := range swapHours("3") {
			rows := f.client.Summarize(t.Context(), q)
			if !rows.Next() || rows.Run().Summaries[0].Estimated != 1 {
				t.Errorf("%+v is not estimated: %v", q, rows.Err())
			}
			rows.Close()
		}
		f.declareSwap("3", swap.Final)
		f.expectSwapHours("3", 12)
	})
}

func TestWithIDsPerFeederAnExchangeWithNoFeederSparesANamesake(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		must(t, f.client.DeclareIDs(t.Context(), client.IDsPerFeeder))
		f.fileSwapped("", 0, 72)
		f.fileSwapped("3", 0, 72)
		f.declareSwap("", swap.Final)
		for feeder, want := range map[string]float64{"": 12, "3": 15} {
			f.expectMeasured(swapHours(feeder)[1], []string{"1"}, func(string, time.Time, time.Time) float64 { return want })
		}
	})
}

func (f randomFleet) swapHoursOn(feeder string) client.Summary {
	rows := f.client.Summarize(f.t.Context(), swapHours(feeder)[1])
	defer rows.Close()
	if !rows.Next() {
		f.t.Fatalf("feeder %q has no row: %v", feeder, rows.Err())
	}
	return rows.Run().Summaries[0]
}

func TestAnExchangeThatMayBeANamesakesMarksItsStep(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSwapped("", 0, 1)
		f.declareSwap("", swap.Final)
		f.fileSwapped("1", 1, 72)
		f.fileSwapped("2", 1, 72)
		if one, other := f.swapHoursOn("1"), f.swapHoursOn("2"); one.Estimated != 1 || other.Estimated != 1 {
			t.Errorf("the feeders give %+v and %+v", one, other)
		}
		f.fileSwapped("3", 1, 72)
		if f.declareSwap("3", swap.Final+0.25); f.swapHoursOn("1").Estimated != 1 {
			t.Error("a namesake's exchange has taken its place")
		}
		if own := f.swapHoursOn("3"); own.Sum != 12.25 || own.Estimated != 0 {
			t.Errorf("the feeder that it was declared for gives %+v", own)
		}
		f.declareSwap("1", swap.Final)
		if one, other := f.swapHoursOn("1"), f.swapHoursOn("2"); one.Sum != 12 || one.Estimated != 0 || other.Estimated != 1 {
			t.Errorf("once its feeder is named, it gives %+v, and another with the very same readings %+v", one, other)
		}
		none := swap
		none.Feeder = "2"
		must(t, f.client.WithdrawExchanges(t.Context(), []client.Exchange{none}))
		if one, other := f.swapHoursOn("1"), f.swapHoursOn("2"); one.Sum != 12 || other.Sum != 15 || one.Estimated+other.Estimated != 0 {
			t.Errorf("once it is withdrawn for the other, they give %+v and %+v", one, other)
		}
	})
}

func TestAnExchangeThatWasGivenItsFeederHoldsOnceIDsAreUnique(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSwapped("", 0, 1)
		f.declareSwap("", swap.Final)
		f.fileSwapped("1", 1, 72)
		f.declareSwap("1", swap.Final)
		must(t, f.client.DeclareIDs(t.Context(), client.IDsUnique))
		f.expectSwapHours("1", 12)
	})
}

func TestAMetersIncreaseHasItsExchangeWhileItsReadingsAreOnTwoFeeders(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		for _, declaredOn := range []string{"1", "2"} {
			f := newRandomFleet(t, 1)
			f.fileSwapped("1", 0, 72)
			f.fileSwapped("2", 0, 72)
			f.declareSwap(declaredOn, swap.Final)
			f.expectMeasured(swapHours("")[0], []string{"1"}, func(string, time.Time, time.Time) float64 { return 12 })
		}
	})
}

func TestANewFeederMarksTheExchangeUntilTheOldOneIsDeleted(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSwapped("2", 0, 72)
		f.declareSwap("2", swap.Final)
		f.fileSwapped("1", 0, 72)
		if got := f.swapHoursOn("1"); got.Estimated != 1 {
			t.Errorf("while both feeders have the readings, the new one gives %+v", got)
		}
		f.Delete(keys.Feeders("2", "2"))
		f.expectSwapHours("1", 12)

		// Once it is declared there, the old feeder's is no more.
		f.declareSwap("1", swap.Final+0.25)
		f.fileSwapped("3", 0, 72)
		f.Delete(keys.Feeders("1", "1"))
		f.expectSwapHours("3", 12.25)
		must(t, f.client.WithdrawExchanges(t.Context(), []client.Exchange{swap}))
		f.expectSwapHours("3", 15)
	})
}

func TestANamesakeWithOtherReadingsIsNeitherChangedNorMarked(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSwapped("2", 0, 72)
		f.declareSwap("2", swap.Final)
		for hour := range 72 {
			f.Load(keys.Series{Feeder: "1", Meter: "1", Channel: "kwh"}, []int64{fleetStart.Add(time.Duration(hour) * time.Hour).UnixNano()}, []float64{float64(300 + 2*hour)})
		}
		for range 2 {
			if got := f.swapHoursOn("1"); got.Sum != 24 || got.Estimated != 0 {
				t.Errorf("the namesake gives %+v", got)
			}
			f.Delete(keys.Feeders("2", "2"))
		}
	})
}

// No reading shows the exchange to be this meter's, so it only marks the step, which is found beyond the placeholders.
func TestAnExchangeWithNoPrintsMarksAStepAcrossValuesThatAreNotValid(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		must(t, f.client.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindRegister, Valid: client.ValueRange{High: 60000}}))
		f.fileSwappedAmidPlaceholders("1")
		f.declareSwap("2", swap.Final)
		// The old meter's part of the step is left out.
		if got := f.swapHoursOn("1"); math.Abs(got.Sum-11.5) > 1e-9 || got.Estimated != 1 {
			t.Errorf("the increase is %+v", got)
		}
	})
}

func (f randomFleet) fileSwappedAmidPlaceholders(feeder string) {
	f.fileSwapped(feeder, 0, 72)
	for hour := 32; hour < 41; hour++ {
		f.Load(keys.Series{Feeder: feeder, Meter: "1", Channel: "kwh"}, []int64{fleetStart.Add(time.Duration(hour) * time.Hour).UnixNano()}, []float64{65535})
	}
}

// The old meter sends a placeholder for hours before it is replaced.
func TestAnExchangeFitsAcrossValuesThatAreNotValid(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		must(t, f.client.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindRegister, Valid: client.ValueRange{High: 60000}}))
		f.fileSwappedAmidPlaceholders("1")
		f.fileSwappedAmidPlaceholders("2")
		f.declareSwap("2", swap.Final)
		f.unfile("2", "1")
		if got := f.swapHoursOn("1"); math.Abs(got.Sum-12) > 1e-9 {
			t.Errorf("the increase is %+v", got)
		}
	})
}

// The exchange of feeder 4 holds on feeder 3 only if it fits, so each pull repeats the readings beside it.
func TestAPullOfAFeederLooksUpOnlyItsOwnMetersAmongManyExchanges(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		fleet := randomFleet{fake: f}
		fleet.fileSwapped("3", 30, 40)
		fleet.fileSwapped("4", 0, 10)
		exchanges := []client.Exchange{swap}
		exchanges[0].Feeder = "4"
		for i := range 2 * query.ManyExchanges {
			exchanges = append(exchanges, client.Exchange{Feeder: "14", Meter: fmt.Sprint(100 + i), Channel: "kwh", Time: swap.Time, Final: 503})
		}
		must(t, c.DeclareExchanges(t.Context(), exchanges))
		cursor, points := "", 0
		pull := func() {
			changes := c.Changes(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("3")}}, cursor)
			for points = 0; changes.Next(); {
				points += len(changes.Columns().Times)
			}
			must(t, changes.Err())
			cursor = changes.Cursor()
		}
		pull()
		var lookedUp atomic.Int64
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if digest.KindOf(scan.Digest) == digest.Entries {
				lookedUp.Add(int64(len(scan.Digest.Meters)))
			}
		})
		if pull(); points != 2 || lookedUp.Load() > 10 {
			t.Errorf("a pull with no news gave %d points, and looked up %d meters", points, lookedUp.Load())
		}
	})
}
