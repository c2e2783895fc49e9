package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestADeclarationReachesTheRangeBeforeTheEmptyFeeder(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		w.splitAt(pointsRange, keys.EmptyFeeder.Start)
		j.declare(1, declared.IDsPerFeeder)
		var checked []turns.Rule
		for _, m := range w.machines {
			checked = append(checked, m.node.Seats.RulesToCheck()...)
		}
		if len(checked) < 2 || slices.ContainsFunc(checked, func(rule turns.Rule) bool { return rule.IDs != declared.IDsPerFeeder }) {
			w.failf("the first ranges of the directory and of points go by %v", checked)
		}
	})
}

func TestSeedsWithChangingIDs(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 16; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := RunDeclaring(seed, nil); err != nil {
				t.Fatalf("%v\nreplay: go run ./cmd/meterlab sim --ids --trace --seed %d", err, seed)
			}
		})
	}
}

// tellDeclared gives each of the joined feeders a range.
func tellDeclared(t *testing.T, story func(w *world, d *declarer, last cluster.RangeID)) {
	t.Helper()
	tellJoined(t, func(w *world, j *joiners, named cluster.RangeID) {
		story(w, j.newDeclarer(), w.splitAt(named, keys.Feeders("30", "30").Start))
	})
}

// tellAtBothVersions also has an admin at version 6. That announces no change, so only the ranges' own checks hold.
func tellAtBothVersions(t *testing.T, story func(w *world, d *declarer, reached format.Speaker)) {
	t.Helper()
	t.Parallel()
	for name, reached := range map[string]format.Speaker{"announced": nil, "unannounced": format.V6{}} {
		t.Run(name, func(t *testing.T) {
			tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) { story(w, d, reached) })
		})
	}
}

// interrupt gives a command up once it has told all the ranges that it can without those that have some keys.
func (d *declarer) interrupt(ids declared.IDs, untold keys.Span) { d.interruptAt(false, ids, untold) }

// interruptAt is that for the announcement, or else for the rule itself.
func (d *declarer) interruptAt(announced bool, ids declared.IDs, untold keys.Span) {
	c, reached := d.w.newClient(), false
	c.detains = func(call *route.Call) bool {
		if call.Method != protocol.MethodJoin {
			return false
		}
		request := routetest.Decode[protocol.EraseRequest](call.Request)
		held := request.Rule != nil && request.Rule.IDs == ids && request.Rule.Announced.IsZero() != announced && keys.Spans(request.Spans).Overlaps(untold)
		reached = reached || held
		return held
	}
	command := d.change(c, ids, func(error) {})
	d.w.until("the command has come to the keys", func() bool { return reached })
	d.w.runFor(time.Second)
	command.giveUp()
}

// abandon has a write saved and given up, while the payers' calls of one kind wait.
func (d *declarer) abandon(p point, method protocol.Method) {
	w, held := d.w, false
	w.holdsUpJobs = func(call *route.Call) bool {
		holds := call.Method == method && (method != protocol.MethodWrite || !routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Asks)
		held = held || holds
		return holds
	}
	for c := d.clients[1]; !held; {
		c.timeout += 100 * time.Millisecond
		if w.await(func(then func(error)) { d.write(c, []point{p}, then) }) == nil {
			w.failf("the write has left no debt")
		}
	}
}

// requireLast lets the payers go on, and then requires that a point has the value that was written last.
func (d *declarer) requireLast(p point) {
	d.w.holdsUpJobs = nil
	d.w.runFor(10 * time.Second)
	d.w.complain(d.tryRead(allJoined()))
	if want := (reading{p, d.book.values - 1}); !slices.Contains(d.clients[0].answer, want) {
		d.w.failf("got %v, want %v among them", d.clients[0].answer, want)
	}
}

func TestADeclarationThatIsTakenBackLeavesFeedersJoined(t *testing.T) {
	tellDeclared(t, func(_ *world, d *declarer, _ cluster.RangeID) {
		d.mustWrite(d.point("20", 0, 0))
		d.mustWrite(d.point("", 0, 1))
		d.interrupt(declared.IDsPerFeeder, keys.EmptyFeeder)
		d.must(declared.IDsUndeclared)
		d.mustWrite(d.point("20", 0, 1))
		d.requireOnly(d.point("20", 0, 0), d.point("20", 0, 1))
	})
}

func TestALateAmendmentChangesNothingOnceIDsArePerFeeder(t *testing.T) {
	tellAtBothVersions(t, func(w *world, d *declarer, reached format.Speaker) {
		d.must(declared.IDsUnique)
		d.mustWrite(d.point("30", 0, 0))
		d.reached = reached
		d.interrupt(declared.IDsPerFeeder, keys.NamedFeeders)
		d.abandon(d.point("20", 0, 0), protocol.MethodScan)
		d.interrupt(declared.IDsPerFeeder, keys.Feeders("20", "20"))
		d.mustWrite(d.point("30", 0, 0))
		w.holdsUpJobs = nil
		w.runFor(3 * time.Second)
		d.must(declared.IDsPerFeeder)
		d.requireLast(d.point("30", 0, 0))
	})
}

// oweAcrossUniqueIDs has a write abandoned, and its reading written under another feeder, before ids are unique.
// Some keys have yet to hear of that, and the meter has been on some earlier feeders. It returns the later point.
func (d *declarer) oweAcrossUniqueIDs(untold keys.Span, earlier ...string) point {
	for at, feeder := range earlier {
		d.mustWrite(d.point(feeder, 0, at))
	}
	d.interrupt(declared.IDsUnique, untold)
	d.abandon(d.point("20", 0, 2), protocol.MethodScan)
	d.mustWrite(d.point("30", 0, 2))
	d.interrupt(declared.IDsUnique, keys.EmptyFeeder)
	d.w.runFor(30 * time.Second) // the payer gives up, and the next begins under the new rule
	return d.point("30", 0, 2)
}

func TestADebtFromBeforeUniqueIDsUndoesNoLaterWrite(t *testing.T) {
	tellDeclared(t, func(_ *world, d *declarer, _ cluster.RangeID) {
		d.requireLast(d.oweAcrossUniqueIDs(keys.NamedFeeders, "", "30"))
	})
}

func TestADeclarationWaitsForDebts(t *testing.T) {
	tellAtBothVersions(t, func(w *world, d *declarer, reached format.Speaker) {
		d.must(declared.IDsUnique)
		d.mustWrite(d.point("30", 0, 0))
		d.abandon(d.point("20", 0, 0), protocol.MethodScan)
		d.reached = reached
		if w.await(func(then func(error)) { d.change(d.client, declared.IDsUndeclared, then) }) == nil {
			w.failf("the ids have changed beside a debt")
		}
	})
}

func TestADeclarationWaitsForASurvey(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.leaveCopies()
		for range 2 { // the first brings the setting's version up to the ranges'
			if w.await(func(then func(error)) { d.change(d.client, declared.IDsPerFeeder, then) }) == nil {
				w.failf("the declaration has ended a survey, so replaced copies are readings again")
			}
		}
		w.holdsUpJobs = nil
		d.must(declared.IDsPerFeeder)
		d.requireUnnamed(1)
	})
}

// A loss has taken declarations that a fast clock had numbered.
func TestADeclarationOutranksOneThatWasLost(t *testing.T) {
	tellDeclared(t, func(_ *world, d *declarer, _ cluster.RangeID) {
		d.declare(1000, declared.IDsUnique)
		d.must(declared.IDsUndeclared)
		d.mustWrite(d.point("30", 0, 0))
		d.mustWrite(d.point("20", 0, 0))
		d.requireLast(d.point("20", 0, 0))
	})
}

func TestPayersGoOnAmendingWhileUniqueIDsAreDeclaredAgain(t *testing.T) {
	tellDeclared(t, func(_ *world, d *declarer, _ cluster.RangeID) {
		d.must(declared.IDsUnique)
		d.interrupt(declared.IDsUnique, keys.EmptyFeeder)
		d.mustWrite(d.point("30", 0, 0))
		d.mustWrite(d.point("20", 0, 0))
		d.requireLast(d.point("30", 0, 0))
	})
}

func TestIDsThatALossHasTakenAreRestoredFromTheRanges(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.must(declared.IDsPerFeeder)
		d.mustWrite(d.point("", 0, 0), d.point("20", 0, 0))
		d.state = setting.State{History: []string{`{"unsure":true}`}, Version: 100, Claimed: 100}
		for range 2 {
			if w.await(func(then func(error)) { d.change(d.client, declared.IDsUndeclared, then) }) == nil {
				w.failf("feeders have been joined, though their values differ")
			}
		}
		if facts, _ := declared.Fold(d.state.History); facts.IDs != declared.IDsPerFeeder || !facts.Unsure {
			w.failf("the declarations are %+v", facts)
		}
		d.requireUnnamed(1)
	})
}

func TestADeposedLeaderGivesNoWriterItsRuleOfIDs(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, last cluster.RangeID) {
		d.must(declared.IDsUnique)
		old := w.settled(last).leader
		old.paused = true
		d.must(declared.IDsPerFeeder)
		var answer *protocol.WriteResult
		ask := &protocol.WriteRequest{Pieces: []protocol.WritePiece{{Range: last, End: keys.Everything.End, Asks: true, Kind: whereabouts.Amend}}}
		old.node.PrepareWrite(ask, time.Hour).Submit(old.clock(), func(reply *protocol.WriteReply) { answer = &reply.Results[0] })
		old.resume()
		w.until("it has answered", func() bool { return answer != nil })
		if answer.Fault.Code == protocol.Forgotten && answer.IDs != declared.IDsPerFeeder {
			w.failf("it says that ids are %s", answer.IDs)
		}
	})
}

// writeAcross has ids declared while the points are on their way.
func (d *declarer) writeAcross(ids declared.IDs, points ...point) (outcome error) {
	w, c, held, ended := d.w, d.clients[1], false, false
	c.timeout, c.detains = time.Minute/2, func(call *route.Call) bool {
		holds := call.Method == protocol.MethodWrite && !routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Asks
		held = held || holds
		return holds
	}
	d.write(c, points, func(err error) { outcome, ended = err, true })
	w.until("the points are on their way", func() bool { return held })
	d.must(ids)
	c.detains = nil
	w.until("the write has ended", func() bool { return ended })
	return outcome
}

func TestABatchWithTwinsFailsIfIDsBecomeUniqueMeanwhile(t *testing.T) {
	tellDeclared(t, func(_ *world, d *declarer, _ cluster.RangeID) {
		if d.writeAcross(declared.IDsUnique, d.point("20", 0, 1), d.point("30", 0, 1), d.point("30", 0, 0), d.point("20", 0, 0)) == nil {
			d.requireLast(d.point("20", 0, 0))
		}
	})
}

func TestDeclaringTheSameIDsAgainFailsNoWrite(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.must(declared.IDsUnique)
		w.complain(d.writeAcross(declared.IDsUnique, d.point("30", 0, 0), d.point("20", 0, 0)))
		d.requireLast(d.point("30", 0, 0))
	})
}

func TestACorrectionWithNoFeederReachesEveryHolderOrFails(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.mustWrite(d.point("20", 0, 0), d.point("30", 0, 0))
		d.interrupt(declared.IDsUnique, keys.EmptyFeeder)
		if w.await(func(then func(error)) { d.write(d.clients[1], []point{d.point("", 0, 0)}, then) }) != nil {
			d.must(declared.IDsUnique)
			d.mustWrite(d.point("", 0, 0))
		}
		d.requireLast(d.point("20", 0, 0))
		d.requireLast(d.point("30", 0, 0))
	})
}

func TestAWriteFromBeforeFeedersWereJoinedFindsItsReading(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.must(declared.IDsPerFeeder)
		d.mustWrite(d.point("20", 0, 0))
		w.complain(d.writeAcross(declared.IDsUndeclared, d.point("", 0, 0)))
		d.requireLast(d.point("20", 0, 0))
	})
}

var idsBugs = []plantedBug{
	{
		name: "pay again a debt that a loss has brought back", file: "node/replica/rangestate/ids.go", old: "index > s.LossAccepted",
		new: "(BUG || index > s.LossAccepted)", story: "TestADebtThatALossBringsBackUndoesNoLaterWrite",
	},
	{
		name: "end unique ids amid a payment", file: "caller/declaring/declare.go", old: "coming := rule; coming.Announced",
		new: "coming := rule; !BUG && coming.Announced", story: "TestACorrectionReachesAllFeedersOrNoneAsIDsBecomeUndeclared",
	},
	{
		name: "make twins equal while no payer amends", file: "caller/write/twins.go", old: "t.differ && areChanging",
		new: "!BUG && t.differ && areChanging", story: "TestABatchWithTwinsGoesByOneRuleWhileIDsBecomeUnique",
	},
	{
		name: "store ids before the last change has ended", file: "caller/declaring/declare.go", old: "ids, err := d.spread(settle.Finish)",
		new: "ids := facts.IDs\nif !BUG {\nids, err = d.spread(settle.Finish)\n}", story: "TestADeclarationThatIsTakenBackLeavesFeedersJoined",
	},
	{
		name: "end a survey by ids per feeder", file: "caller/declaring/declare.go", old: "d.AwaitSurvey(); err != nil {",
		new: "d.AwaitSurvey(); BUG && ids != declared.IDsPerFeeder {\nreturn nil\n} else if err != nil {", story: "TestADeclarationWaitsForASurvey",
	},
	{
		name: "trust the ids that a loss has left", file: "caller/declaring/declare.go", old: "if held != facts.IDs &&",
		new: "if !BUG && held != facts.IDs &&", story: "TestIDsThatALossHasTakenAreRestoredFromTheRanges",
	},
	{
		name: "succeed with a rule that ranges ignore", file: "caller/settle/rule.go", old: "if held.Version > rule.Version {",
		new: "if !BUG && held.Version > rule.Version {", story: "TestADeclarationOutranksOneThatWasLost",
	},
	{
		name: "amend a feeder that is no longer joined", file: "caller/settle/pay.go", old: "|| targets.Standing.IDs",
		new: "|| !BUG && targets.Standing.IDs", story: "TestALateAmendmentChangesNothingOnceIDsArePerFeeder",
	},
	{
		name: "take an amendment from before the rule", file: "node/replica/rangestate/ids.go", old: "if w.Kind != whereabouts.Amend",
		new: "if BUG || w.Kind != whereabouts.Amend", story: "TestAnAmendmentLapsesWithItsTargetsRule", beside: true,
	},
	{
		name: "amend before every range takes turns", file: "node/replica/rangestate/ids.go", old: "declared.IDsUnique && s.Turns.Rule.Everywhere",
		new: "declared.IDsUnique && (BUG || s.Turns.Rule.Everywhere)", story: "TestADebtFromBeforeUniqueIDsUndoesNoLaterWrite",
	},
	{
		name: "stop amending when the same ids are declared", file: "node/replica/rangestate/ids.go", old: "&& held.Everywhere &&",
		new: "&& !BUG && held.Everywhere &&", story: "TestPayersGoOnAmendingWhileUniqueIDsAreDeclaredAgain",
	},
	{
		name: "end a change of ids beside a debt", file: "node/replica/turns.go", old: "if rule.Everywhere {",
		new: "if !BUG && rule.Everywhere {", story: "TestADeclarationWaitsForDebts",
	},
	{
		name: "give the rule of ids with no read check", file: "node/replica/write.go", old: "settled && w.Asks &&",
		new: "!BUG && settled && w.Asks &&", story: "TestADeposedLeaderGivesNoWriterItsRuleOfIDs",
	},
	{
		name: "acknowledge twins by a rule that has ended", file: "caller/write/twins.go", old: "|| t.unconfirmed != nil &&",
		new: "|| !BUG && t.unconfirmed != nil &&", story: "TestABatchWithTwinsFailsIfIDsBecomeUniqueMeanwhile",
	},
	{
		name: "correct one holder while no payer amends", file: "caller/settle/place.go", old: "case p.ruled.Len() > 0",
		new: "case !BUG && p.ruled.Len() > 0", story: "TestACorrectionWithNoFeederReachesEveryHolderOrFails",
	},
	{
		name: "forget the ids of withdrawn twins", file: "caller/settle/place.go", old: "case earlier.ids != nil:",
		new: "case !BUG && earlier.ids != nil:", story: "TestTwinsThatArePlacedAgainHeedTheEndOfUniqueIDs",
	},
	{
		name: "send a correction again with no new look", file: "caller/write/rounds.go", old: "} else if r.needsChecks {",
		new: "} else if !BUG && r.needsChecks {", story: "TestALateCorrectionWithNoFeederMeetsASecondHolder",
	},
	{
		name: "name an entry from after a correction's check", file: "caller/write/piece.go", old: "} else if r.needsChecks {",
		new: "} else if r.needsChecks && (!BUG || r.Kind == whereabouts.Amend) {", story: "TestACorrectionMeetsASecondHolderThatCameJustAfterItsCheck",
	},
	{
		name: "check no answer that has one frame of ids per feeder", file: "caller/scan/standing.go", old: "r.Shares() || r.heardShared",
		new: "r.Shares() || !BUG && r.heardShared", story: "TestAQueryMissesNoReadingThatMovedJustBeforeIDsBecamePerFeeder",
	},
	{
		name: "check by the ids of an earlier look", file: "caller/settle/holders.go", old: "l.Standing = scan.Standing{}",
		new: "if !BUG {\nl.Standing = scan.Standing{}\n}", story: "TestAWriteFromBeforeFeedersWereJoinedFindsItsReading",
	},
}
