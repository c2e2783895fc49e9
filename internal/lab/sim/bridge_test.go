package sim

import (
	"slices"
	"testing"

	"meterline/internal/caller/route"
)

// bridgeByAWitness parts a range's other seats in two, and waits until the witness that reaches both has the lead.
func (w *world) bridgeByAWitness(r *target) {
	bridge := r.witnesses[0]
	w.weather.cut.part([]*machine{r.leader, r.keepers[0]}, []*machine{r.keepers[1], r.witnesses[1]})
	w.until("the witness leads", func() bool { return bridge.leads(r) })
	w.runFor(failoverLimit)
}

// registers writes the reading after one, and reports whether that took a call to the directory.
func (w *world) registers(reading []point) (called bool) {
	c := w.newClient()
	c.detains = func(call *route.Call) bool {
		called = called || stageOf(call) == entryStage
		return false
	}
	reading[0].time++
	w.complain(w.write(c, slices.Clone(reading)))
	return called
}

func TestAWitnessThatLeadsRegistersEachMeterOnce(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		reading := readingOn("5", "7")
		w.registers(reading)
		w.bridgeByAWitness(w.settled(pointsRange))
		if w.registers(reading); w.registers(reading) {
			w.failf("a meter that the witness has saved was sent to the directory again")
		}
		if !w.registers(readingOn("6", "7")) || !w.registers(readingOn("5", "70")) {
			w.failf("a new meter was saved with no entry")
		}
		clear(w.weather.cut)
		w.requireService("after the partition")
	})
}
