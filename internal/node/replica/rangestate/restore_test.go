package rangestate

import (
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// restoreLog applies entries to a state that goes through a snapshot after each.
type restoreLog struct {
	*testing.T
	*State
}

func newRestoreLog(t *testing.T) *restoreLog { return &restoreLog{t, newState(100)} }

func (l *restoreLog) apply(command Command) Effect {
	decoded, err := DecodeCommand(command.Encode())
	if err != nil {
		l.Fatal(err)
	}
	effect := l.Apply(cluster.Position{Term: 1, Index: l.Applied.Index + 1}, &decoded)
	if l.State, err = Restore(l.Snapshot()); err != nil {
		l.Fatal(err)
	}
	return effect
}

// order is for times 10 to 19 on one feeder.
func order(step restoring.Step, backup string, run uint64, feeder string) *restoring.Order {
	return &restoring.Order{Step: step, Name: restoring.Name{Backup: backup}, Run: run, Strict: true, Holds: []restoring.Hold{{Span: keys.Feeders(feeder, feeder), From: 10, To: 20}}}
}

func (l *restoreLog) step(want bool, o *restoring.Order) {
	l.Helper()
	if got := l.apply(Command{Change: &Change{Action: StepRestore, Number: l.Applied.Index, Order: o}}).Changed; got != want {
		l.Errorf("%s by run %d took effect: %t", o.Step, o.Run, got)
	}
}

func (l *restoreLog) write(want Verdict, run uint64, feeder string, times ...int64) {
	l.Helper()
	var points batch.Builder
	for _, at := range times {
		points.Add(keys.AppendSeries(nil, feeder, "m", "kw"), at, 1)
	}
	points.Sort()
	encoded, _ := points.Encode(nil, 0, points.Len(), 1<<10)
	w := Write{Writer: l.Applied.Index + 1, Sequence: 1, Since: l.Applied.Index, Batch: encoded, Restore: run}
	if got := l.apply(Command{Writes: []Write{w}}).Verdicts[0]; got != want {
		l.Errorf("a write by run %d on feeder %s at %d got verdict %d, want %d", run, feeder, times, got, want)
	}
}

func (l *restoreLog) remove(want bool, feeder string, from, to int64) {
	l.Helper()
	change := &Change{Action: Delete, Number: l.Applied.Index, Selections: []keys.Selection{{Span: keys.Feeders(feeder, feeder), From: from, To: to}}}
	if got := l.apply(Command{Change: change}).Changed; got != want {
		l.Errorf("a delete on feeder %s from %d to %d took effect: %t", feeder, from, to, got)
	}
}

func (l *restoreLog) giveUp() {
	l.apply(Command{Change: &Change{Action: Resent, Number: l.LastMarked()}})
}

func TestOnlyTheRestoreChangesWhatItHolds(t *testing.T) {
	l := newRestoreLog(t)
	for _, step := range []restoring.Step{restoring.Claim, restoring.Open, restoring.Seal} {
		l.step(true, order(step, "b", 1, "2"))
		l.write(Held, 0, "2", 5, 10)
		l.write(Held, 0, "2", 19)
		l.write(Saved, 0, "2", 9, 20)
		l.write(Saved, 0, "3", 15)
		l.remove(false, "2", keys.MinTime, 11)
		l.remove(true, "2", 20, keys.MaxTime)
		l.remove(true, "3", keys.MinTime, keys.MaxTime)
	}
	l.step(true, order(restoring.Lift, "b", 1, "2"))
	l.write(Saved, 0, "2", 15)
	l.remove(true, "2", keys.MinTime, keys.MaxTime)
}

func TestARunWritesOnlyWhileItIsLoading(t *testing.T) {
	for name, end := range map[string]func(*restoreLog){
		"sealed":   func(l *restoreLog) { l.step(true, order(restoring.Seal, "b", 1, "2")) },
		"given up": func(l *restoreLog) { l.giveUp(); l.step(false, order(restoring.Open, "b", 1, "2")) },
		"taken over": func(l *restoreLog) {
			l.step(true, order(restoring.Claim, "b", 3, "2"))
			l.step(false, order(restoring.Lift, "b", 1, "2"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRestoreLog(t)
			l.step(true, order(restoring.Claim, "b", 1, "2"))
			l.write(Fenced, 1, "2", 15)
			l.step(true, order(restoring.Open, "b", 1, "2"))
			l.write(Saved, 1, "2", 15)
			end(l)
			l.write(Fenced, 1, "2", 15)
		})
	}
}

func TestALateStepOfARestoreDoesNothing(t *testing.T) {
	l := newRestoreLog(t)
	late := &Change{Action: StepRestore, Number: l.Applied.Index, Order: order(restoring.Claim, "b", 1, "2")}
	l.step(true, order(restoring.Withdraw, "b", 1, "2"))
	l.apply(Command{Change: late})
	l.write(Saved, 0, "2", 15)
}

func TestNoRestoreLiftsAnothersMarksOrWhatABackupLacks(t *testing.T) {
	l := newRestoreLog(t)
	partial := order(restoring.Open, "partial", 1, "1")
	partial.Lacking = []keys.Span{keys.Feeders("3", "3")}
	l.step(true, order(restoring.Claim, "partial", 1, "1"))
	l.step(true, partial)
	l.step(true, order(restoring.Withdraw, "partial", 1, "1")) // it may have written
	l.step(false, order(restoring.Claim, "older", 3, "1"))
	for _, step := range []restoring.Step{restoring.Claim, restoring.Open, restoring.Seal, restoring.Lift} {
		l.step(true, order(step, "older", 3, "3"))
	}
	if l.write(Held, 0, "1", 15); !l.Incomplete().Overlaps(keys.Feeders("3", "3")) {
		t.Error("what the partial backup lacks is no longer marked")
	}
	l.write(Saved, 0, "3", 15)
}

func TestBothHalvesOfASplitKeepARestoresMark(t *testing.T) {
	l := newRestoreLog(t)
	l.step(true, order(restoring.Claim, "b", 1, "2"))
	l.step(true, order(restoring.Open, "b", 1, "2"))
	at := keys.Key{Series: string(keys.AppendSeries(nil, "2", "m", "kw")), Time: 15}
	right := &restoreLog{t, l.apply(Command{Change: &Change{Action: Split, At: at, Number: 2}}).Right}
	for half, at := range map[*restoreLog]int64{l: 14, right: 15} {
		half.write(Held, 0, "2", at)
		half.write(Saved, 1, "2", at)
	}
}

func TestARunWithdrawsNoMarkOfAnEarlierOneThatHadBegun(t *testing.T) {
	// Each is whether the runs that claim, one after another, are tentative. The last withdraws.
	for _, runs := range [][]bool{{false}, {true}, {true, true}, {true, false}, {false, false}, {false, true}, {false, true, false}, {true, false, true, true}} {
		l := newRestoreLog(t)
		var o *restoring.Order
		for i, tentative := range runs {
			o = order(restoring.Claim, "b", uint64(i+1), "2")
			o.Tentative = tentative
			l.step(true, o)
			l.step(true, o) // as after a lost reply
		}
		o.Step = restoring.Withdraw
		if l.step(true, o); slices.Contains(runs[:len(runs)-1], false) {
			l.write(Held, 0, "2", 15)
		} else {
			l.write(Saved, 0, "2", 15)
		}
	}
}

func TestALiftMayBeRepeatedButFailsOnceTheRunIsGivenUp(t *testing.T) {
	l := newRestoreLog(t)
	seal := func(run uint64) {
		for _, step := range []restoring.Step{restoring.Claim, restoring.Open, restoring.Seal} {
			l.step(true, order(step, "b", run, "2"))
		}
	}
	seal(1)
	l.step(true, order(restoring.Lift, "b", 1, "2"))
	seal(3)
	l.step(true, order(restoring.Lift, "b", 1, "2"))
	l.write(Held, 0, "2", 15)
	l.giveUp()
	at := keys.Key{Series: string(keys.AppendSeries(nil, "2", "m", "kw")), Time: 15}
	for _, half := range []*restoreLog{l, {t, l.apply(Command{Change: &Change{Action: Split, At: at, Number: 2}}).Right}} {
		half.step(true, order(restoring.Lift, "b", 1, "2"))
		half.step(false, order(restoring.Lift, "b", 3, "2"))
	}
}

func TestOrdersThatWereLoggedBeforeTheStrictRulesReplayAsTheyDid(t *testing.T) {
	l := newRestoreLog(t)
	replay := func(run uint64, tentative bool, steps ...restoring.Step) {
		for _, step := range steps {
			o := order(step, "b", run, "2")
			l.step(true, &restoring.Order{Step: step, Name: o.Name, Run: run, Holds: o.Holds, Tentative: tentative})
		}
	}
	replay(1, false, restoring.Claim)
	replay(3, true, restoring.Claim, restoring.Withdraw)
	l.write(Held, 0, "2", 15)
	replay(5, false, restoring.Claim, restoring.Withdraw)
	l.write(Saved, 0, "2", 15)
	replay(7, false, restoring.Claim, restoring.Open, restoring.Seal, restoring.Lift)
	replay(9, false, restoring.Lift)
	if len(l.Lifted) > 0 {
		t.Errorf("it remembers the runs %d, unlike a replica that did not replay them", l.Lifted)
	}
}
