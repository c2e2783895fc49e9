package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/node/replica"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var conversionBugs = []plantedBug{
	{
		name: "serve reads at version 4", file: "node/replica/read.go", old: "Applied, c.seat.serves() &&",
		new: "Applied, (BUG || c.seat.serves()) &&", story: "TestAClusterOfVersion4IsConvertedInAStorm",
	},
	{
		name: "call a cluster healthy during the upgrade's survey", file: "node/replica/disputes.go", old: "if record.SurveysOldCopies() {",
		new: "if BUG && record.SurveysOldCopies() {\nreturn \"\"\n} else if record.SurveysOldCopies() {", story: "TestStatusWaitsForTheUpgradesSurvey",
	},
	{
		name: "raise the floor past a debt of version 4", file: "node/replica/floor.go", old: "!s.hasOldDebts()",
		new: "(BUG || !s.hasOldDebts())", story: "TestADebtOfVersion4UndoesNoLaterWrite",
	},
	{
		name: "split off a debt of version 4", file: "node/replica/move.go", old: "|| s.hasOldDebts()",
		new: "|| !BUG && s.hasOldDebts()", story: "TestADebtOfVersion4UndoesNoLaterWrite",
	},
}

// calmAtVersion4 has programs that speak no later one. They serve by the rules that old logs replay with, and so leave such folders.
func calmAtVersion4(w *world) {
	calm(w)
	w.foundedAt = format.First
}

func tellAtVersion4(t *testing.T, story func(*world) error) {
	must(t, symptomOf(t, calmAtVersion4, func(w *world) error {
		w.complain(story(w))
		return nil
	}))
}

// convert is an upgrade with a full stop.
func (w *world) convert() {
	w.blackout()
	w.upgradeAll()
	w.startAll()
}

// awaitStatus does as `meterline status --wait`. A single sound status can leave out a range whose leader is changing.
func (w *world) awaitStatus() {
	soundSince := w.now
	if !w.runUntil(time.Minute, func() bool {
		reply := w.machines[0].node.Status()
		if s := &reply.Status; reply.Fault.Code != protocol.OK || s.RangesUnavailable+s.RangesUnderReplicated+len(s.SilentNodes)+len(s.Problems) > 0 {
			soundSince = w.now
		}
		return w.now-soundSince >= 10*time.Second
	}) {
		w.failf("the story is stuck before status is healthy")
	}
}

func TestAClusterOfVersion4IsConvertedInAStorm(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(w *world) {
		w.foundedAt = format.First
		w.scaleIndexLife()
		w.found()
		w.underLoad(func() { w.runFor(3 * time.Second) })
		w.convert()
		w.foundedAt = 0 // for the machines that the storm adds
		w.storm()
		w.heal()
		w.requireService("after a full stop")
		w.requireStatus(format.Earliest, len(w.running()))
		w.loseTwo()
	})
}

func TestANewNodeStaysOutOfAClusterOfVersion4(t *testing.T) {
	tellShaped(t, calmAtVersion4, func(w *world) {
		w.foundedAt = format.Earliest // so its nodes would follow to that version
		w.blackout()
		w.heal()
		newcomer := w.addMachine()
		newcomer.upgraded = true
		newcomer.start()
		w.runFor(10 * time.Second)
		if v := w.machines[0].node.Version(); v != format.First || newcomer.node.Unjoined() == "" {
			w.failf("the cluster is at version %d, and the newcomer says %q", v, newcomer.node.Unjoined())
		}
	})
}

func TestAProgramOfVersion4ThatMissedTheStopIsDismissed(t *testing.T) {
	tellShaped(t, calmAtVersion4, func(w *world) {
		straggler := w.machines[0]
		w.blackout()
		for _, m := range w.machines[1:] {
			m.upgraded = true
		}
		w.finishOrdered = true // so that a refusal ends the program, and not the story
		w.startAll()
		w.requireDismissal(straggler)
		w.heal()
		w.requireService("afterwards")
	})
}

func TestNoMergedRowOfVersion4HidesACorrection(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"at once":          func(*world) {},
		"after the survey": func(w *world) { w.holdsUpJobs = nil; w.awaitStatus() },
		"another leader":   deposeQuietLeader,
		"a split":          func(w *world) { w.splitAt(pointsRange, keys.EmptyFeeder.Start) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellAtVersion4(t, func(w *world) error { return correctAStranger(w, meanwhile) })
		})
	}
}

func deposeQuietLeader(w *world) {
	w.weather.cut.part([]*machine{w.quietRange().leader}, w.machines)
	w.runFor(5 * time.Second)
	clear(w.weather.cut)
}

// A stranger comes to the empty feeder under merged rows of version 4. After the upgrade, a reading that its feeder holds is corrected.
// The first read after a healthy status must be served.
func correctAStranger(w *world, meanwhile func(*world)) error {
	j := w.newJoiners(declared.IDsUndeclared)
	w.splitAt(pointsRange, keys.EmptyFeeder.End)
	poll := func(feeder string, at int, meters ...int) (points []point) {
		for _, meter := range meters {
			p := j.point(feeder, 0, at)
			p.Meter = fmt.Sprintf("j%0100d", meter)
			points = append(points, p)
		}
		return points
	}
	const stranger = 1
	j.mustWrite(poll("20", 1, stranger)...)
	for first := 0; first < 4800; first += 200 {
		var crowd []int
		for meter := first; meter < first+200; meter += 2 {
			crowd = append(crowd, meter)
		}
		j.mustWrite(poll("20", 0, crowd...)...)
		j.mustWrite(poll("", 1, crowd...)...)
	}
	w.runFor(time.Second)
	j.mustWrite(poll("", 2, stranger)...)

	w.holdsUpJobs = func(*route.Call) bool { return true }
	w.convert()
	w.requireHealth()
	meanwhile(w)
	w.after(time.Second, func() { w.holdsUpJobs = nil })
	correction := poll("", 1, stranger)
	j.insist("correcting", func(c *client, then func(error)) { j.writeUnwarily(c, correction, then) })
	w.awaitStatus()
	if err := j.tryRead(read.Request{Meters: []string{correction[0].Meter}}); err != nil {
		return err
	}
	return j.book.checkOneValue(j.clients[0].answer)
}

func TestStatusWaitsForTheUpgradesSurvey(t *testing.T) {
	t.Parallel()
	tellAtVersion4(t, func(w *world) error {
		j := w.newJoiners(declared.IDsUndeclared)
		j.mustWrite(j.point("20", 0, 0))
		j.mustWrite(j.point("", 0, 1))
		w.holdsUpJobs = func(*route.Call) bool { return true }
		w.after(20*time.Second, func() { w.holdsUpJobs = nil })
		w.convert()
		w.awaitStatus()
		return j.tryRead(read.Request{Spans: []keys.Span{keys.EmptyFeeder}})
	})
}

func TestTheUpgradeDisputesNoReadingThatIsOnlyMoving(t *testing.T) {
	t.Parallel()
	tellAtVersion4(t, func(w *world) (err error) {
		j := w.newJoiners(declared.IDsUndeclared)
		w.splitAt(pointsRange, keys.EmptyFeeder.End)
		j.mustWrite(j.point("", 0, 0), j.point("", 0, 1))
		resume := j.owe(j.point("20", 0, 0))
		holds := w.holdsUpJobs
		w.holdsUpJobs = func(call *route.Call) bool {
			if call.Method == protocol.MethodJoin {
				err = errors.New("the survey has disputed the reading")
			}
			return holds(call)
		}
		w.convert()
		w.requireHealth()
		w.runFor(2 * time.Second)
		resume()
		j.requireOnly(j.point("", 0, 1), j.point("20", 0, 0))
		return err
	})
}

// The debt stays unpaid after the upgrade, through writes that would let the log be trimmed, an order to split, and another stop.
func TestADebtOfVersion4UndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		untold  keys.Span
		earlier []string
	}{
		"from before unique ids": {keys.NamedFeeders, []string{"", "30"}},
		"from while they spread": {keys.Feeders("30", "30"), []string{"25"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellAtVersion4(t, func(w *world) error {
				d := w.newJoiners(declared.IDsUndeclared).newDeclarer()
				owing := w.splitAt(pointsRange, keys.EmptyFeeder.End)
				w.splitAt(owing, keys.Feeders("30", "30").Start)
				later := d.oweAcrossUniqueIDs(story.untold, story.earlier...)
				want := d.book.values - 1

				w.holdsUpJobs = func(*route.Call) bool { return true }
				w.convert()
				w.requireHealth()
				for range 10 {
					w.complain(w.write(w.clients[0], readingOn("20", "7")))
					w.runFor(time.Second)
				}
				w.settled(owing).order(func(r *replica.LedRange) bool { return r.SplitAt(keys.Feeders("20", "20").Start, 0) })
				w.runFor(3 * time.Second)
				w.blackout()
				w.holdsUpJobs = nil
				w.heal()
				w.runFor(10 * time.Second)
				if values := d.storedValues(later); !slices.Equal(values, []float64{want}) {
					return fmt.Errorf("the reading has %v, though %v was acknowledged last", values, want)
				}
				w.splitAt(owing, keys.Feeders("15", "15").Start) // so nothing is held up for good
				return nil
			})
		})
	}
}

// storedValues goes past the joiners' own reads, which would end the story at a wrong value.
func (d *declarer) storedValues(p point) (values []float64) {
	request := read.Request{Spans: []keys.Span{keys.Meter(p.Feeder, p.Meter)}, From: p.time, To: p.time + 1}
	d.w.complain(d.w.await(func(then func(error)) {
		var err error
		d.clients[0].runErrand(time.Minute, func(c settle.Cluster) {
			err = c.Read(request, func(q *read.Query) bool {
				values = append(values, q.Columns().Values...)
				return true
			}).Err()
		}, func() { then(err) })
	}))
	return values
}
