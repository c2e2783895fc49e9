package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/chunk"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tellJoined gives the empty feeder a range apart from the others.
func tellJoined(t *testing.T, story func(w *world, j *joiners, named cluster.RangeID)) {
	t.Helper()
	script(t, func(w *world) {
		w.holdDice(true)
		story(w, w.newJoiners(declared.IDsUndeclared), w.splitAt(pointsRange, keys.EmptyFeeder.End))
	})
}

func (j *joiners) mustWrite(points ...point) {
	j.insist("writing", func(c *client, then func(error)) { j.write(c, points, then) })
}

func (j *joiners) tryRead(request read.Request) error {
	return j.w.await(func(then func(error)) { j.read(j.clients[0], request, then) })
}

func (j *joiners) requireOnly(want ...point) {
	j.w.complain(j.tryRead(allJoined()))
	if got := j.clients[0].answer; !slices.EqualFunc(got, want, func(r reading, p point) bool { return r.point == p }) {
		j.w.failf("got %v, want %v", got, want)
	}
}

// owe has a write take effect, and holds up its payer's call for a ticket.
func (j *joiners) owe(points ...point) (resume func()) {
	w, held := j.w, false
	w.holdsUpJobs = func(call *route.Call) bool {
		held = held || call.Method == protocol.MethodTicket
		return call.Method == protocol.MethodTicket
	}
	j.write(j.clients[1], points, func(error) {})
	w.until("the payer is held up", func() bool { return held })
	return func() {
		w.holdsUpJobs = nil
		w.runFor(15 * time.Second)
	}
}

func TestAMeterThatHasHadNoFeederIsWrittenWithNoLookUp(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0))
		j.clients[0].detains = func(call *route.Call) bool { return call.Method != protocol.MethodWrite || stageOf(call) != otherCall }
		w.complain(w.await(func(then func(error)) { j.write(j.clients[0], []point{j.point("", 0, 1)}, then) }))
		j.clients[0].detains = nil
		j.mustWrite(j.point("20", 0, 2))
		j.mustWrite(j.point("", 0, 2), j.point("", 0, 3))
		j.requireOnly(j.point("", 0, 0), j.point("", 0, 1), j.point("", 0, 3), j.point("20", 0, 2))
	})
}

// writeBlind sends points with no feeder as a client does whose hint is wrong, and returns how many the range has made it look up.
func (j *joiners) writeBlind(p point) (lookedUp int) {
	var err error
	j.w.complain(j.w.await(func(then func(error)) {
		j.clients[0].runErrand(time.Minute, func(c settle.Cluster) {
			err = c.Write(onePoint(p, 0), (*write.Write).AsBlind, func(write *write.Write, checks []write.Check) {
				for _, check := range checks {
					lookedUp++
					write.Checked(check, false)
				}
			})
		}, func() { then(err) })
	}))
	return lookedUp
}

func TestAMeterThatHasLostItsFeederIsLookedUpOnlyForOldReadings(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("20", 0, 1))
		j.mustWrite(j.point("", 0, 2))
		if live, old := j.writeBlind(j.point("", 0, 3)), j.writeBlind(j.point("", 0, 1)); live != 0 || old != 1 {
			w.failf("a live reading took %d look-ups, and an old one %d", live, old)
		}
		j.mustWrite(j.point("20", 0, 5))
		if j.writeBlind(j.point("", 0, 5)) == 0 {
			w.failf("a correction is saved beside its reading")
		}
	})
}

func TestACorrectionThatASampleMissesStillReachesItsFeeder(t *testing.T) {
	tellJoined(t, func(_ *world, j *joiners, _ cluster.RangeID) {
		var loners []point
		for i := range 130 {
			p := j.point("", 0, 0)
			p.Meter = fmt.Sprint("loner", 100+i)
			loners = append(loners, p)
		}
		j.mustWrite(j.point("20", 0, 0))
		j.mustWrite(slices.Concat(loners, []point{j.point("", 0, 0)})...)
		j.requireOnly(append(loners, j.point("20", 0, 0))...)
	})
}

func TestASurveyDropsNoCorrectionThatCameBeforeIt(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.leaveCopies()
		j.write(j.clients[0], []point{j.point("", 0, 1)}, w.complain)
		w.runFor(300 * time.Millisecond)
		w.holdsUpJobs = nil
		w.runFor(15 * time.Second)
		j.requireOnly(j.point("", 0, 0), j.point("20", 0, 1), j.point("20", 0, 3))
	})
}

func TestALostYieldLetsNoCorrectionStandBesideItsReading(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		w.apart()
		j.mustWrite(j.point("", 0, 0))
		r := w.quietRange()
		majority := append(r.witnesses, r.leader)
		w.weather.cut.part(r.keepers, majority)
		var named batch.Builder
		named.Add([]byte(j.point("20", 0, 1).Key()), j.point("20", 0, 1).time, 0)
		j.clients[1].runErrand(time.Minute, func(c settle.Cluster) { _ = c.Write(&named, func(*write.Write) {}, nil) }, func() {}) // its debt may go unpaid
		w.runFor(10 * time.Second)
		w.wipe(majority)
		j.mustWrite(j.point("", 0, 1))
		w.sayResent()
		j.requireUnnamed(1)
	})
}

func TestADropSparesAReadingSavedBetweenTwoReplacedOnes(t *testing.T) {
	tellJoined(t, func(_ *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0), j.point("", 0, 1), j.point("", 0, 2))
		j.mustWrite(j.point("20", 0, 0), j.point("20", 0, 2))
		j.requireOnly(j.point("", 0, 1), j.point("20", 0, 0), j.point("20", 0, 2))
	})
}

// So many copies are dropped by spans that reach from one meter to the next.
func TestADropOfManyMetersSparesOneThatComesBetweenThem(t *testing.T) {
	tellJoined(t, func(_ *world, j *joiners, _ cluster.RangeID) {
		var unnamed, named []point
		for meter := 1000; meter <= 1000+2*protocol.MaxEraseSpans; meter += 2 {
			unnamed, named = append(unnamed, j.point("", meter, 0)), append(named, j.point("20", meter, 0))
		}
		before, meanwhile := j.point("", 1001, 0), j.point("", 1101, 0)
		j.mustWrite(append(unnamed, before)...)
		resume := j.owe(named...)
		j.mustWrite(meanwhile)
		resume()
		j.requireOnly(append([]point{before, meanwhile}, named...)...)
	})
}

func TestAnUnpaidDebtLetsNoQueryOrDeleteTell(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0), j.point("", 0, 1))
		resume := j.owe(j.point("20", 0, 0))
		if j.tryRead(allJoined()) == nil {
			w.failf("a query was answered")
		}
		own := allJoined()
		if own.Spans = []keys.Span{keys.Feeders("20", "20")}; j.tryRead(own) == nil {
			w.failf("its feeder has the reading, while the empty feeder has it too")
		}
		if w.await(func(then func(error)) { j.delete(j.clients[0], j.point("20", 0, 0), then) }) == nil {
			w.failf("a delete has uncovered the copy")
		}
		resume()
		j.requireOnly(j.point("", 0, 1), j.point("20", 0, 0))
	})
}

// A scan reads the head as it goes, so it can meet a write that came after it was opened.
func TestAnOpenScanTellsOfNoUnpaidDebt(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, named cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0))
		r := w.settled(named)
		j.mustWrite(j.point("20", 1, 0)) // an empty head is not read
		frames, _ := r.leader.openScan(r)
		defer frames.Close()
		resume := j.owe(j.point("20", 0, 0))
		var frame protocol.ScanFrame
		for !frame.Last {
			parts, _ := frames.Next(false)
			body, err := frame.UnmarshalMsg(bytes.Join(parts, nil))
			w.complain(err)
			for records := chunk.NewReader(body); records.Next(); {
				if string(records.Series()) == j.point("20", 0, 0).Key() {
					w.failf("its feeder has the reading, while the empty feeder has it too")
				}
			}
		}
		resume()
		j.requireOnly(j.point("20", 0, 0), j.point("20", 1, 0))
	})
}

func TestADebtIsPaidThoughASplitHasCutItsMeter(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, named cluster.RangeID) {
		w.splitAt(named, j.point("20", 0, 2).key())
		j.mustWrite(j.point("", 0, 0), j.point("", 0, 3))
		w.complain(w.await(func(then func(error)) { j.write(j.clients[0], []point{j.point("20", 0, 3), j.point("30", 0, 0)}, then) }))
		j.requireOnly(j.point("20", 0, 3), j.point("30", 0, 0))
	})
}

func TestAWriteThatAwaitsItsDebtOutlastsASplitAndItsWritersEviction(t *testing.T) {
	for _, feeder := range []string{"20", "30"} {
		t.Run(feeder, func(t *testing.T) {
			tellShaped(t, func(w *world) { calm(w); w.shape.tuning.RetryWriters = 8 }, func(w *world) {
				w.holdDice(true)
				j, named := w.newJoiners(declared.IDsUndeclared), w.splitAt(pointsRange, keys.EmptyFeeder.End)
				j.mustWrite(j.point("", 0, 0))
				held, ended, early := false, false, map[*route.Call]bool{}
				w.holdsUpJobs = func(call *route.Call) bool {
					held, early[call] = held || call.Method == protocol.MethodTicket, true
					return call.Method == protocol.MethodTicket
				}
				j.write(j.clients[1], []point{j.point(feeder, 0, 0)}, func(err error) {
					if w.complain(err); w.holdsUpJobs != nil {
						w.failf("a write is acknowledged before its debt is paid")
					}
					ended = true
				})
				w.until("the payer is held up", func() bool { return held })
				writing := 2 * w.shape.tuning.RetryWriters
				for range writing {
					w.newClient().write(readingOn("5", "7"), func(err error) { w.complain(err); writing-- })
				}
				w.until("the writer is evicted", func() bool { return writing == 0 })
				first := maps.Clone(early)
				w.splitAt(named, keys.Feeders("30", "30").Start)
				if feeder == "30" { // the left half may finish, but not the right
					w.holdsUpJobs = func(call *route.Call) bool { return call.Method == protocol.MethodTicket && !first[call] }
				}
				w.runFor(300 * time.Millisecond)
				w.holdsUpJobs = nil
				w.until("the write has ended", func() bool { return ended })
				j.requireOnly(j.point(feeder, 0, 0))
			})
		})
	}
}

// Other writers take both turns for it, so neither of its pieces has to register.
func TestABatchsLastValueWinsThoughItsFirstIsSavedLater(t *testing.T) {
	tellJoined(t, func(w *world, _ *joiners, named cluster.RangeID) {
		j, slow := w.newJoiners(declared.IDsUnique), w.splitAt(named, keys.Feeders("30", "30").Start)
		j.declare(1, declared.IDsUnique)
		other := w.settled(named).leader
		w.insist(slow, "each piece has a call to itself", func(now *target) bool {
			if now.leader == other {
				now.order(func(led *replica.LedRange) bool { return led.Transfer(now.seatOf(now.keepers[0])) })
			}
			return now.leader != other
		})
		j.mustWrite(j.point("30", 0, 0))
		j.mustWrite(j.point("20", 0, 1))
		c, ended := j.clients[0], false
		j.clients[0] = w.newClient()
		c.detains = func(call *route.Call) bool {
			return call.Method == protocol.MethodWrite && slices.ContainsFunc(routetest.Decode[protocol.WriteRequest](call.Request).Pieces, func(p protocol.WritePiece) bool { return p.Range == slow && !p.Asks })
		}
		j.write(c, []point{j.point("30", 0, 2), j.point("20", 0, 2)}, func(err error) { w.complain(err); ended = true })
		w.runFor(time.Second)
		j.mustWrite(j.point("30", 0, 3))
		c.detains = nil
		w.until("the write has ended", func() bool { return ended })
		j.requireOnly(j.point("20", 0, 1), j.point("20", 0, 2), j.point("30", 0, 0), j.point("30", 0, 2), j.point("30", 0, 3))
	})
}

func TestALatePayerDropsNothingOnceIDsArePerFeeder(t *testing.T) {
	tellJoined(t, func(_ *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0))
		resume := j.owe(j.point("20", 0, 0))
		j.declare(1, declared.IDsPerFeeder)
		j.mustWrite(j.point("", 0, 0))
		resume()
		j.requireUnnamed(1)
	})
}

// requireUnnamed counts the empty feeder's points, without asking the book.
func (j *joiners) requireUnnamed(want int) {
	got := 0
	j.w.complain(j.scan(read.Request{Spans: []keys.Span{keys.EmptyFeeder}}, func(run *read.Columns) { got += len(run.Times) }))
	if got != want {
		j.w.failf("the empty feeder has %d points, and should have %d", got, want)
	}
}

func (j *joiners) scan(request read.Request, each func(*read.Columns)) (err error) {
	request.From, request.To = keys.MinTime, keys.MaxTime
	return j.w.await(func(then func(error)) {
		j.clients[2].runErrand(time.Minute, func(c settle.Cluster) {
			err = c.Read(request, func(q *read.Query) bool {
				each(q.Columns())
				return true
			}).Err()
		}, func() { then(err) })
	})
}

func TestIDsPerFeederEndASurvey(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.leaveCopies()
		j.declare(3, declared.IDsPerFeeder)
		w.holdsUpJobs = nil
		w.runFor(15 * time.Second)
		j.requireUnnamed(3)
	})
}

func TestALostReplacementUncoversNoCopy(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, named cluster.RangeID) {
		for _, m := range w.machines {
			m.unlucky = true
		}
		for _, from := range w.settled(named).witnesses {
			to := w.spare()
			to.unlucky = true
			w.replace(named, from, to, false)
		}
		j.declare(1, declared.IDsPerFeeder)
		j.mustWrite(j.point("", 0, 0), j.point("20", 0, 1), j.point("", 1, 0))
		w.holdsUpJobs = func(*route.Call) bool { return true }
		j.declare(2, declared.IDsUndeclared)
		r := w.settled(named)
		w.lossAccepted = true
		for _, m := range append(r.witnesses, r.leader) {
			w.empty(m)
		}
		w.runFor(5 * time.Second)
		w.giveOrder(&protocol.ForgetRequest{AcceptLoss: true, Seats: []protocol.ForgottenSeat{{Range: named}}})
		w.heal()
		w.holdsUpJobs = nil
		w.runFor(15 * time.Second)
		if j.tryRead(read.Request{Spans: []keys.Span{keys.Meter("", "j0")}}) == nil {
			w.failf("a reading is given, though its replacement may be among what was lost")
		}
		w.complain(j.tryRead(read.Request{Spans: []keys.Span{keys.Meter("", "j1")}}))
	})
}

// raceAll runs a query of all the joiners' feeders, and reports whether its first read was found suspect.
func (j *joiners) raceAll(meanwhile func()) (suspect bool) {
	a, reads := &analyst{w: j.w, client: j.w.newClient()}, 0
	a.interrupt(len(j.w.newestRoutes())-1, meanwhile, func() error {
		return query.Run(context.Background(), interrupted{a, func() { reads++ }}, allJoinedPlan()).Drain()
	})
	return reads > 3 // the marks, the points and the check
}

// Meter 0 has been on both feeders. The others each keep to one.
func TestOrdinaryWritesMakeNoQuerySuspectAndDeletesFailNone(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0), j.point("20", 0, 1), j.point("", 1, 0), j.point("20", 2, 0))
		if j.raceAll(func() {
			j.mustWrite(j.point("20", 0, 2), j.point("", 1, 0), j.point("20", 2, 0), j.point("", 3, 0), j.point("20", 4, 0))
		}) {
			w.failf("a query is made again for plain writes")
		}
		j.raceAll(func() {
			j.mustDelete(j.point("", 1, 0))
			j.mustDelete(j.point("20", 2, 0))
		})
	})
}

// Reads by meter, and all reads of release e91e0900, learn of a move only from the stamp that the drop leaves.
func TestACopyThatHasExpiredIsStillDropped(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0), j.point("20", 0, 1))
		c := w.hireAdmin().client
		step := protocol.EraseRequest{Spans: []keys.Span{keys.EmptyFeeder}, Retention: &protocol.Retention{Version: w.timeOfDay(w.now), Period: time.Minute}}
		w.complain(w.finish(c, c.router.Erase(c, step, queryPatience)))
		j.requireUnnamed(0)
		dropped := false
		w.holdsUpJobs = func(call *route.Call) bool {
			dropped = dropped || call.Method == protocol.MethodDelete && routetest.Decode[protocol.EraseRequest](call.Request).Drop
			return false
		}
		if j.mustWrite(j.point("20", 0, 0)); !dropped {
			w.failf("the replacement is acknowledged, and the empty feeder has not heard of it")
		}
	})
}

func TestAStepOfRetentionHidesNoReplacementAndFailsNoOtherQuery(t *testing.T) {
	for name, replaced := range map[string]struct{ before, after bool }{"replaced before": {before: true}, "replaced after": {after: true}, "only expired": {}} {
		t.Run(name, func(t *testing.T) {
			tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
				j.mustWrite(j.point("", 0, 0), j.point("20", 0, 1))
				c := w.hireAdmin().client
				step := protocol.EraseRequest{Spans: []keys.Span{keys.EmptyFeeder}, Retention: &protocol.Retention{Version: w.timeOfDay(w.now), Period: time.Minute}}
				if suspect := j.raceAll(func() {
					if replaced.before {
						j.mustWrite(j.point("20", 0, 0))
					}
					w.complain(w.finish(c, c.router.Erase(c, step, queryPatience)))
					if j.requireUnnamed(0); replaced.after {
						j.mustWrite(j.point("20", 0, 0))
					}
				}); suspect != (replaced.before || replaced.after) {
					w.failf("a query that began before the step is suspect: %v", suspect)
				}
			})
		})
	}
}
