package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// admissionBugs each remove a part of the overload control.
var admissionBugs = []plantedBug{
	{
		name: "let all of a flood in", file: "base/flow/window.go", old: "case !w.isFull(now, t.lane)",
		new: "case BUG || !w.isFull(now, t.lane)", story: "TestAnOverloadedRangeKeepsItsLeaderAndSpreads/5",
	},
	{
		name: "keep a place while waiting for a dead range", file: "base/flow/window.go", old: "t != nil && (now-t.since > Memory",
		new: "!BUG && t != nil && (now-t.since > Memory", story: "TestPatientWritesThatMeetAStuckRangeFailNoOthers",
	},
}

// The silent range has the same machines as the sound one, so they go on answering.
func TestWritesThatWaitForOneRangeFailNoneOfAnother(t *testing.T) {
	writeBesideAStuckRange(t, writeTimeout)
}

// These begin in the sound range, and so share its lane.
func TestWritesThatAlsoMeetAStuckRangeFailNoOthers(t *testing.T) {
	writeBesideAStuckRange(t, writeTimeout, "1")
}

// These outlast the others, so only the loss of their places makes room.
func TestPatientWritesThatMeetAStuckRangeFailNoOthers(t *testing.T) {
	writeBesideAStuckRange(t, 10*writeTimeout, "1")
}

func writeBesideAStuckRange(t *testing.T, stuckFor time.Duration, alsoMet ...string) {
	t.Parallel()
	playSeeds(t, func(w *world) {
		w.shape.machines = 5
		w.stage(func(*world) {})
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		router := w.newClient().router
		write := func(feeder string, at int, detains func(*route.Call) bool, then func(error)) {
			c := &client{w: w, number: -1, router: router, detains: detains}
			if detains != nil {
				c.timeout = stuckFor
			}
			var points []point
			for _, on := range slices.Compact(append([]string{feeder}, alsoMet...)) {
				points = append(points, point{keys.Series{Feeder: on, Meter: "on" + on, Channel: "gate"}, int64(w.now) + int64(at)})
			}
			c.write(points, then)
		}
		for _, feeder := range []string{"1", "5"} {
			w.complain(w.await(func(then func(error)) { write(feeder, 0, nil, then) }))
		}
		for i := range 400 {
			if i%10 == 0 {
				write("1", i, nil, w.complain)
			} else {
				write("5", i, func(call *route.Call) bool { return call.Method == protocol.MethodWrite }, func(error) {})
			}
			w.runFor(10 * time.Millisecond)
		}
		w.runFor(stuckFor + time.Second)
	})
}
