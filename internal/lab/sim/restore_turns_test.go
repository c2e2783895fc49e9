package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var restoredFeeder = keys.Feeders("20", "20")

func (j *joiners) stepRestore(step restoring.Step) error {
	return j.stepRestoreOf(step, keys.MinTime, keys.MaxTime)
}

func (j *joiners) stepRestoreOf(step restoring.Step, from, to int64) error {
	c := j.clients[3]
	order := restoring.Order{Step: step, Name: restoring.Name{Backup: "b"}, Run: 1, Strict: true, Holds: []restoring.Hold{
		{Span: restoredFeeder, From: from, To: to}, {Span: keys.EmptyFeeder, From: from, To: to, Guard: true},
	}}
	return j.w.finish(c, c.router.Erase(c, protocol.EraseRequest{Spans: []keys.Span{keys.EmptyFeeder, restoredFeeder}, Mark: &order}, queryPatience))
}

func onePoint(p point, value float64) *batch.Builder {
	points := new(batch.Builder)
	points.Add([]byte(p.Key()), p.time, value)
	return points
}

// afterChecks runs then each time that a write's checks have been answered, before it goes on.
type afterChecks struct {
	settle.Cluster
	then func()
}

func (a afterChecks) Write(points *batch.Builder, prepare func(*write.Write), check func(*write.Write, []write.Check)) error {
	return a.Cluster.Write(points, prepare, func(write *write.Write, checks []write.Check) {
		check(write, checks)
		a.then()
	})
}

// The readings at times 0 to 2 are corrected before the restore looks, between its look and its write, and after that.
func TestARestoreAndACorrectionUnderAnotherFeederLeaveOneValue(t *testing.T) {
	const backedUp, corrected = 5, 7
	tellJoined(t, func(w *world, j *joiners, named cluster.RangeID) {
		w.splitAt(named, keys.Feeders("30", "30").Start)
		j.declare(1, declared.IDsUnique)
		w.complain(j.stepRestore(restoring.Claim))
		w.complain(j.stepRestore(restoring.Open))
		restore := settle.Restore{Run: 1, Holds: []keys.Selection{keys.All(restoredFeeder)}}
		w.complain(w.await(func(then func(error)) {
			j.clients[0].timeout = time.Minute
			j.clients[0].runErrand(10*time.Minute, func(c settle.Cluster) {
				correct := func(at int) {
					w.complain(c.Write(onePoint(j.point("30", 0, at), corrected), func(*write.Write) {}, nil))
				}
				correct(0)
				w.complain(restore.Write(c, onePoint(j.point("20", 0, 0), backedUp)))
				done := false
				w.complain(restore.Write(afterChecks{c, func() {
					if !done {
						done = true
						correct(1)
					}
				}}, onePoint(j.point("20", 0, 1), backedUp)))
				w.complain(restore.Write(c, onePoint(j.point("20", 0, 2), backedUp)))
				correct(2)
				w.complain(restore.Write(c, onePoint(j.point("20", 0, 2), backedUp)))
			}, func() { then(nil) })
		}))
		w.complain(j.stepRestore(restoring.Seal))
		w.complain(j.stepRestore(restoring.Lift))
		var values []float64
		w.complain(j.scan(allJoined(), func(run *read.Columns) { values = append(values, run.Values...) }))
		if !slices.Equal(values, slices.Repeat([]float64{corrected}, 6)) {
			w.failf("the two feeders have the values %v", values)
		}
	})
}

func TestARestoreClaimsNoReadingThatIsOwed(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0))
		resume := j.owe(j.point("20", 0, 0))
		if j.stepRestore(restoring.Claim) == nil {
			w.failf("it has gone ahead of a payer")
		}
		resume()
		w.complain(j.stepRestore(restoring.Claim))
	})
}

// The survey that follows a restore comes only to the meters that have points with no feeder.
func TestARestoreEndsTheEmptyFeedersTurn(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("20", 0, 0))
		j.mustWrite(j.point("", 0, 1))
		w.complain(w.await(func(then func(error)) { j.delete(j.clients[0], j.point("", 0, 1), then) }))
		w.complain(j.stepRestore(restoring.Claim))
		w.complain(j.stepRestore(restoring.Open))
		var err error
		w.complain(w.await(func(then func(error)) {
			j.clients[0].runErrand(time.Minute, func(c settle.Cluster) { err = (&settle.Restore{Run: 1}).Write(c, onePoint(j.point("20", 0, 5), 0)) }, func() { then(err) })
		}))
		w.complain(j.stepRestore(restoring.Seal))
		w.complain(j.stepRestore(restoring.Lift))
		w.runFor(5 * time.Second)
		// This brings the meter back, so that the next write has no need to register it.
		j.mustWrite(j.point("", 0, 2))
		if j.writeBlind(j.point("", 0, 5)) == 0 {
			w.failf("a correction is saved beside its restored reading")
		}
	})
}
