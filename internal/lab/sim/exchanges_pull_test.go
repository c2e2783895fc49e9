package sim

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	exchanges "meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/settle"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

var everyFeeder = plan.Select{All: true, From: keys.MinTime, To: keys.MaxTime}

// following is to be run by interrupt.
func (a *analyst) following(f *follower, begin puller) func() error {
	return func() error {
		f.told = map[cell]bool{}
		return f.pull(context.Background(), a, begin, everyFeeder)
	}
}

// copied returns the final and the initial readings that a copy of the exchanges has for a meter.
func (f *follower) copied(meter string) (values []float64) {
	for _, p := range slices.SortedFunc(maps.Keys(f.points), func(a, b point) int { return keys.First(a.Key()).Compare(keys.First(b.Key())) }) {
		if p.Meter == meter {
			values = append(values, f.points[p])
		}
	}
	return values
}

// pulledTimes returns the minutes of the readings that a pull gives.
func (a *analyst) pulledTimes(cursor *string) (minutes []int64) {
	f := &follower{cursor: *cursor}
	a.interrupt(math.MaxInt, nil, a.following(f, query.Changes))
	for p := range f.points {
		minutes = append(minutes, p.time/int64(time.Minute))
	}
	*cursor = f.cursor
	slices.Sort(minutes)
	return minutes
}

func TestADeclarationThatWasGivenUpUndoesNoLaterDelete(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		w, a, admin := j.w, &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, c := range []struct{ byMeter, byFeeder bool }{{true, false}, {true, true}, {false, true}} {
			name, sender := j.point("", meter, 0).Series, w.newClient()
			j.mustWriteRegister("20", meter)
			e := exchangeOf(name)
			e.Feeder = "20"
			deliver, ended := w.holdBack(protocol.MethodWrite, true), false
			sender.runErrand(300*time.Millisecond, func(c settle.Cluster) {
				if _, err := (&exchanges.Store{Cluster: c}).Write([]exchanges.Record{exchanges.RecordOf(e, j.ids())}); err == nil {
					w.failf("the story is stuck before a declaration is given up")
				}
			}, func() { ended = true })
			w.until("the declaration is given up", func() bool { return ended })
			w.weather.intercept = nil
			of, feeders := exchanges.Selection{From: keys.MinTime, To: keys.MaxTime}, []string(nil)
			if c.byMeter {
				of.Meters = []string{name.Meter}
			}
			if c.byFeeder {
				feeders = []string{"20"}
			}
			j.beginErase(admin, math.MaxInt, of, feeders...).finish()
			deliver()
			w.runFor(time.Second)
			if left := a.listExchanges(name.Meter); len(left) > 0 {
				t.Errorf("after a delete %+v, there is %v", c, left)
			}
		}
	})
}

func TestAPullOfExchangesBesideADeleteLeavesNoneThatWasCorrected(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		a, admin, f := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), new(follower)
		for meter, more := 0, true; more; meter++ {
			wrong := j.mustMisdeclareOn(meter, "20")
			a.interrupt(math.MaxInt, nil, a.following(f, query.ExchangeChanges))
			j.mustDeclareOn(meter, "20")
			more = a.interrupt(meter, func() { j.beginDelete(admin, meter, math.MaxInt, "20").finish() }, a.following(f, query.ExchangeChanges))
			if got := f.copied(wrong.Meter); slices.Contains(got, wrong.Final) {
				t.Errorf("with a delete after %d scans, the copy keeps %v", meter, got)
			}
		}
	})
}

// Frames end among the points of a record.
func TestAPullOfExchangesMixesNoTwoDeclarations(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		a, f := &analyst{w: j.w, client: j.w.newClient()}, new(follower)
		a.interrupt(math.MaxInt, nil, a.following(f, query.ExchangeChanges))
		declare := func(version float64) {
			j.mustChange(func(s *exchanges.Store) error {
				var records []exchanges.Record
				for meter := range 3 {
					for second := range int64(40) {
						r := exchanges.RecordOf(exchangeOf(j.point("", meter, 0).Series), j.ids())
						r.Time, r.Final, r.Initial = second*int64(time.Second), version, version
						records = append(records, r)
					}
				}
				_, err := s.Write(records)
				return err
			})
		}
		for scans, more := 0, true; more; scans++ {
			declare(float64(2 * scans))
			more = a.interrupt(scans, func() { declare(float64(2*scans + 1)) }, a.following(f, query.ExchangeChanges))
			for meter := range 3 {
				if got := slices.Compact(f.copied(j.point("", meter, 0).Meter)); len(got) != 1 {
					t.Errorf("with a correction after %d scans, the copy has %v", scans, got)
				}
			}
		}
	})
}

func TestAFirstPullOfExchangesThatIsStoppedHearsOfAWithdrawal(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		a, f := &analyst{w: j.w, client: j.w.newClient()}, &follower{points: map[point]float64{}, told: map[cell]bool{}}
		first, second := j.mustMisdeclareOn(1, "20"), j.mustMisdeclareOn(2, "20")
		a.interrupt(math.MaxInt, nil, func() error {
			pull := query.ExchangeChanges(context.Background(), a, everyFeeder, "")
			defer pull.Close()
			for len(f.points) < 2 && pull.Next() {
				f.take(pull.Columns())
			}
			f.cursor = pull.Cursor()
			return pull.Err()
		})
		j.mustRecord(first.Withdrawn())
		a.interrupt(math.MaxInt, nil, a.following(f, query.ExchangeChanges))
		if len(f.copied(first.Meter)) != 0 || len(f.copied(second.Meter)) != 2 {
			t.Errorf("the copy has %v", f.points)
		}
	})
}

// eraseOtherExchanges names more than a range remembers.
func (j *joiners) eraseOtherExchanges(from, to int64) {
	request := protocol.EraseRequest{From: from, To: to}
	for meter := range 2000 {
		request.Spans = append(request.Spans, keys.Exchanges(fmt.Sprint("other", 2*meter)))
	}
	j.mustChange(func(s *exchanges.Store) error { return settle.Tell(s.Cluster, request) })
}

// The pull in the middle may have had the delete of the readings, and the range of exchanges has forgotten the rest.
func TestAPullAfterVeryManyDeletesGivesTheStepOfAnExchange(t *testing.T) {
	window := exchanges.Selection{From: int64(80 * time.Second), To: int64(100 * time.Second)}
	tellRefiling(t, joinableIDs, func(j *joiners, _ refiling) {
		a, admin, cursor := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), ""
		for calls, more := 0, true; more; calls++ {
			meter, stood := calls+1, false
			j.mustErase(keys.Feeders("20", "20"), keys.MaxTime)
			j.mustWriteRegister("20", meter)
			j.mustDeclareOn(meter, "20")
			more = j.beginErase(admin, calls, window, "20").around(func() {
				a.pulledTimes(&cursor)
				stood = len(a.listExchanges(j.point("", meter, 0).Meter)) > 0
			})
			j.eraseOtherExchanges(keys.MinTime, keys.MaxTime)
			if got := a.pulledTimes(&cursor); stood && (!slices.Contains(got, 1) || !slices.Contains(got, 2)) {
				j.w.failf("with a pull after %d calls of the delete, the next gives the minutes %v", calls, got)
			}
		}
	})
}

// The exchange lies between the minutes 1 and 2. A delete takes it, and no reading.
func TestAPullGivesTheReadingsBesideAnExchangeThatWasDeleted(t *testing.T) {
	window := exchanges.Selection{From: int64(80 * time.Second), To: int64(100 * time.Second)}
	tellRefiling(t, joinableIDs, func(j *joiners, _ refiling) {
		a, admin, cursor := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), ""
		declare := func(meter int) {
			j.mustWriteRegister("20", meter)
			j.mustDeclareOn(meter, "20")
			a.pulledTimes(&cursor)
		}
		expect := func(when string, want ...int64) {
			if got := a.pulledTimes(&cursor); !slices.Equal(got, want) {
				t.Errorf("%s, a pull gives the minutes %v, and not %v", when, got, want)
			}
		}
		declare(1)
		expect("with no change")
		j.beginErase(admin, math.MaxInt, window, "20").finish()
		expect("after the delete", 1, 2)
		expect("after that")

		// A purge takes the exchange's key out of the record.
		j.mustErase(keys.Feeders("20", "20"), keys.MaxTime)
		declare(4)
		j.beginErase(admin, math.MaxInt, window, "20").finish()
		j.w.hireAdmin() // it knows what a purge must take
		j.w.requirePurge(purgeLimit, true)
		expect("after a purge", 0, 1, 2, 3, 4)

		// Fences alone do not make the range of exchanges forget which it was.
		j.mustErase(keys.Feeders("20", "20"), keys.MaxTime)
		declare(2)
		j.beginErase(admin, math.MaxInt, window, "20").finish()
		j.eraseOtherExchanges(0, 0)
		expect("after very many fences", 1, 2)

		j.mustErase(keys.Feeders("20", "20"), keys.MaxTime)
		declare(3)
		j.beginErase(admin, math.MaxInt, window, "20").finish()
		j.eraseOtherExchanges(keys.MinTime, keys.MaxTime)
		expect("after very many deletes", 0, 1, 2, 3, 4)
	})
}

func TestAPinnedIncreaseKeepsTheExchangeOfAMeterThatIsDeletedMeanwhile(t *testing.T) {
	tellRefiling(t, joinableIDs, func(j *joiners, _ refiling) {
		a, admin, meter := &analyst{w: j.w, client: j.w.newClient(), holdsNothing: true}, j.w.newClient(), 0
		for _, kind := range []string{"increase by meter of all", "increase of the meter"} {
			for calls, more := 0, true; more; calls++ {
				meter++
				j.mustWriteRegister("20", meter)
				j.mustDeclareOn(meter, "20")
				p, got := everyPlan(j.point("", meter, 0).Series)[kind], 0.0
				more = a.interrupt(calls, func() { j.beginDelete(admin, meter, math.MaxInt, "20").finish() }, func() (err error) { got, err = a.gist(p); return err })
				if got != 4.25 && got != 0 {
					t.Errorf("%s gives %v for 4.25, with a delete after %d calls", kind, got, calls)
				}
			}
		}
	})
}

// The pull in the middle may have had the delete of the readings, so only the exchanges' own record can tell the next.
func TestAPullAfterAPurgeGivesTheStepOfAnExchange(t *testing.T) {
	window := exchanges.Selection{From: int64(80 * time.Second), To: int64(100 * time.Second)}
	tellRefiling(t, joinableIDs, func(j *joiners, _ refiling) {
		a, admin, cursor := &analyst{w: j.w, client: j.w.newClient()}, j.w.hireAdmin().client, ""
		for calls, more := 0, true; more; calls++ {
			meter, stood := calls+1, false
			j.mustErase(keys.Feeders("20", "20"), keys.MaxTime)
			j.mustWriteRegister("20", meter)
			j.mustDeclareOn(meter, "20")
			more = j.beginErase(admin, calls, window, "20").around(func() {
				a.pulledTimes(&cursor)
				stood = len(a.listExchanges(j.point("", meter, 0).Meter)) > 0
			})
			j.w.requirePurge(purgeLimit, true)
			if got := a.pulledTimes(&cursor); stood && (!slices.Contains(got, 1) || !slices.Contains(got, 2)) {
				j.w.failf("with a pull after %d calls of the delete, the next gives the minutes %v", calls, got)
			}
		}
	})
}
