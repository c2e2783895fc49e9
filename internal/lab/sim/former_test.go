package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"meterline/internal/knownbug"
)

// A keeper's seat has moved, and the history is yet to be copied, when that machine and both other keepers are emptied.
func TestAnEmptiedFormerKeeperHoldsUpNoLoss(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) (symptom error) {
		w.writeTimes(1)
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		w.weather.intercept = blockCopies
		former, lost := r.keepers[0], []*machine{r.leader, r.keepers[0], r.keepers[1]}
		former.stop(true)
		w.runFor(2 * time.Second)
		heir := w.spare()
		for _, route := range w.newestRoutes() {
			w.replace(route.ID, former, heir, true)
		}
		w.runFor(time.Second)
		r.leader.stop(true)
		r.keepers[1].stop(true)
		w.lossAccepted, w.weather.intercept = true, nil
		w.startEmptied(lost...)
		goesOn := func() bool {
			w.consent()
			return w.trouble() == ""
		}
		if !w.runUntil(30*time.Second, goesOn) {
			said := strings.Join(heir.node.Status().Status.Problems, "\n")
			if symptom = errors.New(said); !strings.Contains(said, "former keeper "+former.self.Name) {
				w.failf("status names no remedy: %s", said)
			}
			former.stop(true)
			w.until("the remedy works", goesOn)
		}
		w.ledger.writeOff()
		w.sayResent()
		return symptom
	}))
}
