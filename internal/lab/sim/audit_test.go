package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestALeaderOfVersion4HidesNoCorrection(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"the same leader": func(*world) {},
		"another leader":  deposeQuietLeader,
		"a split":         func(w *world) { w.splitAt(pointsRange, keys.EmptyFeeder.Start) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := correctAStranger(t, meanwhile); err != nil {
				t.Error(err)
			}
		})
	}
}

// The correction must show all the same, once the read is served.
func TestKnownBugTheUpgradesSurveyFailsQueries(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, correctAStranger(t, func(w *world) {
		w.until("the finish is ordered", func() bool { w.orderFinish(); return w.finishOrdered })
		w.runFor(2 * time.Second)
		deposeQuietLeader(w)
	}))
}

func deposeQuietLeader(w *world) {
	w.weather.cut.part([]*machine{w.quietRange().leader}, w.machines)
	w.runFor(5 * time.Second)
}

// A stranger comes to the empty feeder under merged rows of version 4, and a reading that its feeder holds is then corrected.
// A hidden correction fails the test. The result is the error of the first read.
func correctAStranger(t *testing.T, meanwhile func(*world)) error {
	return symptomOf(t, calmAtVersion4, func(w *world) error {
		w.rollForward(w.machines)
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

		w.holdsUpJobs = func(*route.Call) bool { return true }
		j.mustWrite(poll("", 2, stranger)...)
		meanwhile(w)
		w.after(time.Second, func() { w.holdsUpJobs = nil })
		correction := poll("", 1, stranger)
		j.insist("correcting", func(c *client, then func(error)) { j.writeUnwarily(c, correction, then) })
		request := read.Request{Meters: []string{correction[0].Meter}}
		err := j.tryRead(request)
		if err != nil {
			if !says(err, "ridding the empty feeder") {
				w.complain(err)
			}
			j.insist("reading after the survey", func(c *client, then func(error)) { j.read(c, request, then) })
		}
		w.complain(j.book.checkOneValue(j.clients[0].answer))
		return err
	})
}

func TestTheUpgradeDisputesNoReadingThatIsOnlyMoving(t *testing.T) {
	if err := symptomOf(t, calmAtVersion4, func(w *world) (err error) {
		w.rollForward(w.machines)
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
		w.finishUpgrade()
		w.runFor(2 * time.Second)
		resume()
		j.requireOnly(j.point("", 0, 1), j.point("20", 0, 0))
		return err
	}); err != nil {
		t.Error(err)
	}
}
