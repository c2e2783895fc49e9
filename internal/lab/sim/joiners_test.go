package sim

import (
	"fmt"
	"testing"
)

// One seed in ten catches a scan beside a debt, so fewer would miss it by chance.
var joiningSeeds = &seedSet{RunJoining, 72}

func TestSeedsWithJoinedFeeders(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= joiningSeeds.count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if counts, err := RunJoining(seed, nil); err != nil || counts["debts paid"] == 0 {
				t.Fatalf("%v, with %d debts paid\nreplay: go run ./cmd/meterlab sim --join --trace --seed %d", err, counts["debts paid"], seed)
			}
		})
	}
}

var turnBugs = []plantedBug{
	{
		name: "read nothing beside an overdue debt", file: "node/frames.go", old: "&& !span.Empty() {",
		new: "&& !BUG && !span.Empty() {", story: "TestAPartialAnswerGoesAsFarAsAnOverdueDebt",
	},
	{
		name: "tell no query of a reading that was deleted elsewhere", unchecked: true, file: "cluster/turns/debts.go", old: "if p.Outcomes[i].Rivalled {",
		new: "if !BUG && p.Outcomes[i].Rivalled {", story: "TestAReadingThatIsDeletedAndSentUnderAnotherFeederComesOnce",
	},
	{
		name: "count a unique id on each of its feeders", unchecked: true, file: "caller/query/directory.go", old: "|| unique &&",
		new: "|| !BUG && unique &&", story: "TestAReadingThatIsDeletedAndSentUnderAnotherFeederComesOnce",
	},
	{
		name: "heed no move in feeders that are read apart", file: "caller/scan/standing.go", old: "return r.IDs != declared.IDsPerFeeder",
		new: "return r.IDs != declared.IDsPerFeeder && !(BUG && r.Apart)", story: "TestAReadingThatGetsItsFeederComesOnceInEveryQueryOfItsMeter",
	},
	{
		name: "give a meter's last reading on two feeders", unchecked: true, file: "caller/read/latest.go", old: "&& l.mayRepeat(",
		new: "&& !BUG && l.mayRepeat(", story: "TestAReadingThatGetsItsFeederComesOnceInEveryQueryOfItsMeter",
	},
	{
		name: "tell only of moves from before a scan", file: "node/frames.go", old: "} else if f.settled != nil { // a debt",
		new: "} else if !BUG && f.settled != nil { // a debt", story: "TestAnOpenScanTellsOfADebtThatHasComeAndGone",
	},
	{
		name: "look for a debt in another range", file: "caller/settle/cluster.go", old: "if l.only != nil {",
		new: "if !BUG && l.only != nil {", story: "TestADebtIsPaidThoughASplitHasCutItsMeter",
	},
	{
		name: "take a blind write before the survey", file: "cluster/turns/write.go", old: "&& r.Unsurveyed.Empty() {",
		new: "&& (BUG || r.Unsurveyed.Empty()) {", story: "TestASurveyDropsNoCorrectionThatCameBeforeIt",
	},
	{
		name: "scan beside a debt", unchecked: true, file: "node/frames.go", old: "if view == protocol.Settled {",
		new: "if !BUG && view == protocol.Settled {", story: "TestAnUnpaidDebtLetsNoQueryOrDeleteTell", seeds: joiningSeeds,
	},
	{
		name: "delete beside a debt", file: "node/replica/turns.go", old: "case request.Ticket != 0 &&",
		new: "case !BUG && request.Ticket != 0 &&", story: "TestAnUnpaidDebtLetsNoQueryOrDeleteTell",
	},
	{
		name: "answer before a debt is paid", file: "node/replica/turns.go", old: "if len(debts) == 0 {",
		new: "if BUG || len(debts) == 0 {", seeds: joiningSeeds,
	},
	{
		name: "answer before the other half has paid", file: "node/replica/turns.go", old: "case !halvesOwe &&",
		new: "case (BUG || !halvesOwe) &&", story: "TestAWriteThatAwaitsItsDebtOutlastsASplitAndItsWritersEviction",
	},
	{
		name: "follow a debt through one split only", file: "node/replica/turns.go", old: "call.halves[at] = *left",
		new: "if call.halves[at] = *left; BUG {\ncontinue\n}", story: "TestAForgottenWritersDebtIsFollowedThroughTwoSplits",
	},
	{
		name: "send a reading with two values", file: "caller/write/twins.go", old: "case t.ruled:",
		new: "case !BUG && t.ruled:", story: "TestABatchsLastValueWinsThoughItsFirstIsSavedLater",
	},
	{
		name: "write out of turn", file: "node/replica/rangestate/turns.go", old: "case !w.registeredSince(needs.Registered):",
		new: "case !BUG && !w.registeredSince(needs.Registered):", seeds: joiningSeeds,
	},
	{
		name: "look up no reading while the empty feeder has the turn", file: "cluster/turns/write.go", old: "return times[0] < row.From",
		new: "return !BUG && times[0] < row.From", story: "TestAMeterThatHasLostItsFeederIsLookedUpOnlyForOldReadings",
	},
	{
		name: "keep the empty feeder's turns through a restore", file: "cluster/turns/record.go", old: "rows := next.rowsIn(span)",
		new: "rows := next.rowsIn(span)\nif BUG {\nrows = nil\n}", story: "TestARestoreEndsTheEmptyFeedersTurn",
	},
	{
		name: "overlook a move that a step of retention hides", file: "caller/query/filing.go", old: "|| s.From < c.expired",
		new: "|| !BUG && s.From < c.expired", story: "TestAStepOfRetentionHidesNoReplacementAndFailsNoOtherQuery",
	},
	{
		name: "give a reading again that moves during a query", file: "caller/query/filing.go", old: "if len(c.removed) > 0 && !f.areOfLoneMeters(c.removed) || slices.ContainsFunc(c.written",
		new: "if !BUG && len(c.removed) > 0 && !f.areOfLoneMeters(c.removed) || !BUG && slices.ContainsFunc(c.written", story: "TestAReadingThatGetsItsFeederComesOnceInTheLastReadingsOfAll",
	},
	{
		name: "probe only the first of some readings", file: "storage/store/probe.go", old: "; !part.Last {",
		new: "; BUG {\nbreak\n} else if !part.Last {", seeds: joiningSeeds,
	},
	{
		name: "drop what lies between two copies", file: "caller/settle/drop.go", old: "if err == nil && !only {",
		new: "if !BUG && err == nil && !only {", story: "TestADropOfManyMetersSparesOneThatComesBetweenThem",
	},
	{
		name: "drop copies by an earlier rule", file: "node/replica/rangestate/erase.go", old: "if c.Action == Drop &&",
		new: "if !BUG && c.Action == Drop &&", story: "TestADropLapsesOnceIDsArePerFeeder", beside: true,
	},
	{
		name: "pass over a copy that has expired", file: "caller/settle/drop.go", old: "if r.Time < l.Standing.Oldest {",
		new: "if !BUG && r.Time < l.Standing.Oldest {", story: "TestACopyThatHasExpiredIsStillDropped",
	},
}
