package sim

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	exchanges "meterline/internal/caller/exchange"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

var joinableIDs = map[string]refiling{"undeclared": {ids: declared.IDsUndeclared}, "unique": {ids: declared.IDsUnique}}

// swapped is a meter whose exchange is at minute zero of day 100.
type swapped struct {
	*joiners
	admin *client
	name  keys.Series
}

const swapTime = int64(100 * 24 * time.Hour)

// daily readings go by their day, counted from the exchange's.
type daily map[int]float64

func (s swapped) send(feeder string, readings daily) {
	s.sendOn(feeder, exchangeOf(s.name).Channel, readings)
}

func (s swapped) sendOn(feeder, channel string, readings daily) {
	s.mustWriteBatch(func(points *batch.Builder) {
		for _, day := range slices.Sorted(maps.Keys(readings)) {
			points.Add([]byte(keys.Series{Feeder: feeder, Meter: s.name.Meter, Channel: channel}.Key()), swapTime+int64(day)*int64(24*time.Hour), readings[day])
		}
	})
}

func (s swapped) declareFor(feeder string) {
	s.declareFrom(feeder, exchangeOf(s.name).Final, exchangeOf(s.name).Initial)
}

func (s swapped) declareFrom(feeder string, final, initial float64) {
	e := exchangeOf(s.name)
	e.Feeder, e.Time, e.Final, e.Initial = feeder, time.Unix(0, swapTime), final, initial
	s.mustDeclare(e)
}

func (s swapped) deleteOf(feeder string, from, to int64) {
	s.beginErase(s.admin, math.MaxInt, exchanges.Selection{Meters: []string{s.name.Meter}, From: from, To: to}, feeder).finish()
}

func (s swapped) delete(feeder string) { s.deleteOf(feeder, keys.MinTime, keys.MaxTime) }

func (s swapped) refile(readings daily) {
	s.send("20", readings)
	s.declareFor("20")
	s.send("30", readings)
	s.delete("20")
}

// Each story leaves readings that need the exchange, or will. Its final reading is 101.5, and its initial one 101.25.
func TestADeleteLeavesAnExchangeUntilItsMeterIsErased(t *testing.T) {
	old, fitted := daily{-2: 100, -1: 101}, daily{1: 102, 2: 103}
	stories := map[string]func(swapped){
		"dark before it": func(s swapped) { s.refile(daily{-12: 100, -11: 101}) },
		"dark after it":  func(s swapped) { s.refile(daily{11: 900, 12: 901}) },
		"idle before it": func(s swapped) { s.refile(daily{-3: 101, -2: 101, -1: 101}) },
		"dark, and refiled with corrections": func(s swapped) {
			s.send("20", daily{-12: 100, -11: 101})
			s.declareFor("20")
			s.send("30", daily{-12: 10, -11: 10.125})
			s.delete("20")
		},
		"refiled from it on": func(s swapped) {
			s.send("20", old)
			s.send("20", fitted)
			s.declareFor("20")
			s.send("30", fitted)
			s.deleteOf("20", swapTime, keys.MaxTime)
		},
		"refiled from it on, with a wrong initial reading": func(s swapped) {
			s.send("20", old)
			s.declareFor("20")
			s.send("30", daily{1: 10, 2: 10.125})
			s.deleteOf("20", swapTime, keys.MaxTime)
		},
		"refiled up to it": func(s swapped) {
			s.send("20", old)
			s.send("20", fitted)
			s.declareFor("20")
			s.send("30", old)
			s.deleteOf("20", keys.MinTime, swapTime+1)
		},
		"refiled with values that are not valid": func(s swapped) {
			s.send("20", old)
			s.declareFor("20")
			s.send("30", daily{-2: math.NaN(), -1: math.NaN()})
			s.delete("20")
		},
		"refiled before its register comes": func(s swapped) {
			s.sendOn("20", "kw", old)
			s.declareFor("20")
			s.sendOn("30", "kw", old)
			s.delete("20")
		},
		"declared for another feeder, ahead of its register": func(s swapped) {
			s.sendOn("20", "kw", old)
			s.sendOn("30", "kw", fitted)
			s.declareFor("30")
			s.delete("20")
		},
		"declared for another feeder, which is to be sent again": func(s swapped) {
			s.sendOn("20", "kw", old)
			s.send("30", fitted)
			s.delete("30")
			s.declareFor("30")
			s.delete("20")
		},
	}
	tellRefiling(t, joinableIDs, func(j *joiners, r refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, story := range slices.Sorted(maps.Keys(stories)) {
			s := swapped{j, admin, j.point("", meter, 0).Series}
			stories[story](s)
			if err := a.checkExchange(s.name); err != nil {
				t.Errorf("%s, %s: %v", r.ids, story, err)
			}
			s.delete("20")
			s.delete("30")
			if left := a.listExchanges(s.name.Meter); len(left) > 0 {
				t.Errorf("%s, %s: the erased meter has %v", r.ids, story, left)
			}
		}
	})
}

// The readings have gone from feeder 20 to 30. They move on at each moment of the first delete: to a new feeder, to one that they were on before, and back.
func TestAnExchangeOutlastsARefilingDuringADelete(t *testing.T) {
	tellRefiling(t, joinableIDs, func(j *joiners, _ refiling) {
		a, first, second, meter := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), j.w.newClient(), 0
		for _, next := range []string{"35", "25", "20"} {
			for calls, more := 0, true; more; calls++ {
				meter++
				name := j.point("", meter, 0).Series
				for _, feeder := range []string{"25", "20", "30"} {
					j.mustWriteRegister(feeder, meter)
				}
				j.mustErase(keys.Meter("25", name.Meter), keys.MaxTime)
				j.mustDeclareOn(meter, "20")
				more = j.beginDelete(first, meter, calls, "20").around(func() {
					j.mustWriteRegister(next, meter)
					j.beginDelete(second, meter, math.MaxInt, "30").finish()
				})
				// Readings that come back before the first delete takes effect go with it.
				if sum, _ := a.increaseOn(name, next); sum != 0 || next != "20" {
					j.w.complain(errors.Join(a.checkExchange(name), a.checkMeasured(name, next, 4.25)))
				}
			}
		}
	})
}

// Feeder 30's readings are to be sent again. Its namesake's lie above the exchange's final reading, or below.
func TestADeleteLeavesAnotherFeedersExchangeThatHasLostAllItsReadings(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, namesake := range []daily{{-2: 900, -1: 901}, {-2: 50, -1: 51}, {-2: 50, -1: 51, 1: 53, 2: 54}} {
			s := swapped{j, admin, j.point("", meter, 0).Series}
			s.send("20", namesake)
			s.send("30", daily{-2: 100, -1: 101})
			s.declareFor("30")
			s.deleteOf("30", keys.MinTime, swapTime)
			j.w.complain(a.checkExchange(s.name))
			s.delete("20")
			j.w.complain(a.checkExchange(s.name))
			if s.delete("30"); len(a.listExchanges(s.name.Meter)) > 0 {
				t.Errorf("the exchange of %s outlasts its own feeder", s.name.Meter)
			}
		}
	})
}

// Version 6 made no note of a record that it spared.
func TestAnUnnotedExchangeGoesWithTheReadingsThatHaveItsPrints(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, s := &analyst{w: j.w, client: j.w.newClient()}, swapped{j, j.w.newClient(), j.point("", 1, 0).Series}
		readings := daily{-2: 100, -1: 101, 1: 102, 2: 103}
		s.send("20", readings)
		s.declareFor("20")
		s.send("30", readings)
		j.mustErase(keys.Meter("20", s.name.Meter), keys.MaxTime)
		if s.delete("30"); len(a.listExchanges(s.name.Meter)) > 0 {
			t.Error("the exchange outlasts its meter")
		}
	})
}

// The readings on feeder 30 lie above the final one, as a namesake's may. Only their break shows them to be the same register's.
func TestAnExchangeOutlastsARefilingThatShiftsItsValues(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, c := range []struct {
			name  string
			other daily
			kept  int
		}{
			{"multiplied", daily{-2: 20000, -1: 20040, 1: 40, 2: 80}, 1},
			{"raised", daily{-2: 9500, -1: 9501, 1: 9001, 2: 9002}, 1},
			{"a namesake's", daily{-2: 9500, -1: 9501, 1: 9503, 2: 9504}, 0},
		} {
			s := swapped{j, admin, j.point("", meter, 0).Series}
			s.send("20", daily{-2: 500, -1: 501, 1: 1, 2: 2})
			s.declareFrom("20", 502, 0)
			s.send("30", c.other)
			s.delete("20")
			if left := a.listExchanges(s.name.Meter); len(left) != c.kept {
				t.Errorf("readings that are %s are left with %v", c.name, left)
			}
			if s.delete("30"); len(a.listExchanges(s.name.Meter)) > 0 {
				t.Errorf("the exchange outlasts readings that were %s", c.name)
			}
		}
	})
}

// The register goes on across its exchange, and is refiled with an offset. A namesake could have the same readings.
func TestKnownBugAShiftedRefilingWithNoBreakLosesItsExchange(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		j, a := w.newJoiners(declared.IDsUndeclared), &analyst{w: w, client: w.newClient()}
		refile := func(meter int, shift float64) error {
			s := swapped{j, w.newClient(), j.point("", meter, 0).Series}
			s.send("20", daily{-2: 100, -1: 101, 1: 102, 2: 103})
			s.declareFor("20")
			s.send("30", daily{-2: 100 + shift, -1: 101 + shift, 1: 102 + shift, 2: 103 + shift})
			s.delete("20")
			return a.checkExchange(s.name)
		}
		w.complain(refile(0, 0))
		return refile(1, 9000)
	}))
}

// refileAfter shifts an uneven register to feeder 30, and lets some of its readings go from feeder 20 before the delete that takes the exchange.
func (w *world) refileAfter(earlier func(swapped)) error {
	s := swapped{w.newJoiners(declared.IDsUndeclared), w.newClient(), keys.Series{}}
	s.name = s.point("", 1, 0).Series
	s.send("20", daily{-2: 100, -1: 101, 1: 110, 2: 111})
	s.declareFrom("20", 101.5, 109.5)
	s.send("30", daily{-2: 9100, -1: 9101, 1: 9110, 2: 9111})
	earlier(s)
	s.delete("20")
	if a := (&analyst{w: w, client: w.newClient()}); len(a.listExchanges(s.name.Meter)) == 0 {
		return errors.New("the exchange has gone")
	}
	return nil
}

// The first delete does not reach the exchange, and the second has only one side to compare.
func TestKnownBugAShiftedRefilingThatIsDeletedInPartsLosesItsExchange(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		return w.refileAfter(func(s swapped) { s.deleteOf("20", swapTime+int64(time.Hour), keys.MaxTime) })
	}))
}

// The first try takes the readings alone, as it does while the range of the exchanges is down.
func TestKnownBugTheRepeatOfADeleteTakesAShiftedRefilingsExchange(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		return w.refileAfter(func(s swapped) { s.mustErase(keys.Meter("20", s.name.Meter), keys.MaxTime) })
	}))
}

// The two deletes run at once, and the first is held up at each of its calls. The readings have been corrected, so no prints match.
func TestTwoDeletesAtOnceLeaveNoExchangeOfAnErasedMeter(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, first, second := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), j.w.newClient()
		for meter, more := 0, true; more; meter++ {
			s := swapped{j, second, j.point("", meter, 0).Series}
			s.send("20", daily{-2: 100, -1: 101})
			s.declareFor("20")
			s.send("30", daily{-2: 100.25, -1: 101.25})
			more = j.beginDelete(first, meter, meter, "20").around(func() { s.delete("30") })
			if left := a.listExchanges(s.name.Meter); len(left) > 0 {
				t.Errorf("held up after %d calls, it leaves %v", meter, left)
			}
		}
	})
}
