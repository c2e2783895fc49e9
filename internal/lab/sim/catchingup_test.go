package sim

import (
	"testing"
	"time"

	"meterline/internal/knownbug"
)

func TestARangeServesWhileTheSeatsThatAreLeftCatchUp(t *testing.T) {
	t.Parallel()
	// It shows in about half of all seeds, and any change of timing picks others.
	var symptom error
	for seed := uint64(1); seed <= 12 && symptom == nil; seed++ {
		symptom = serviceBesideLaggards(t, seed)
	}
	knownbug.Shows(t, symptom)
}

func serviceBesideLaggards(t *testing.T, seed uint64) (symptom error) {
	_, err := play(seed, nil, func(w *world) {
		calm(w)
		s := &w.shape
		s.zones, s.policy.RepairAfter = 0, time.Hour
		s.tuning.MessageBytes, s.tuning.MaxLogBytes, s.tuning.CheckpointBytes, s.tuning.CheckpointAge = 100, 1<<30, 1<<30, time.Hour
		w.found()
		w.holdDice(true)
		w.requireHealth()
		r := w.settled(pointsRange)
		w.weather.cut.part(r.witnesses, append(r.keepers, r.leader))
		for range 1700 {
			w.complain(w.write(w.clients[0], w.spread()))
		}
		w.weather.cut, s.leastSync = links{}, 300*time.Millisecond
		w.runFor(failoverLimit)
		for _, m := range r.keepers {
			m.stop(true)
		}
		w.runFor(failoverLimit)
		symptom = w.tryService("beside seats that lag")
	})
	if err != nil {
		t.Fatal(err)
	}
	return symptom
}
