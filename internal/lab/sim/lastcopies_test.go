package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

func TestAfterTwoEmptiedDisksALastCopyIsRepairedFirst(t *testing.T) {
	script(t, func(w *world) {
		heir := w.spare()
		w.holdDice(true)
		w.underLoad(func() { w.runFor(3 * w.shape.tuning.CheckpointAge) }) // so that both ranges have history which their logs lack
		first := w.settled(cluster.RootRange).keepers[0]
		first.stop(false) // a keeper that runs is not replaced outright
		w.replace(cluster.RootRange, first, heir, true)
		first.start()
		w.holdDice(true)
		w.settled(cluster.RootRange)
		w.settled(pointsRange)
		ofPoints, ofRoot := w.liveKeepers(pointsRange), w.liveKeepers(cluster.RootRange)
		second := ofPoints[slices.IndexFunc(ofPoints, func(m *machine) bool { return slices.Contains(ofRoot, m) })]
		w.weather.intercept = func(_ *machine, x *exchange) bool { return x.method == protocol.MethodCopy }
		for _, m := range []*machine{first, second} {
			m.stop(true)
			m.disk, m.lost = vfs.NewMemory(), true
			m.start()
		}
		w.holdDice(true)
		w.runFor(15 * time.Second)
		var order []cluster.RangeID
		for _, repair := range second.node.Seats.Repairs() {
			order = append(order, repair.Range)
		}
		if want := []cluster.RangeID{pointsRange, cluster.RootRange}; !slices.Equal(order, want) {
			w.failf("the repairs come as %v, want %v", order, want)
		}
		w.weather.intercept = nil
	})
}

func TestTwoHungDisksCountAsNoCopies(t *testing.T) {
	script(t, func(w *world) {
		hung := w.settled(pointsRange).keepers
		for _, m := range hung {
			m.stalledUntil = w.now + 70*time.Second
		}
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(time.Minute)
		r := w.aimAt(pointsRange)
		if others := slices.DeleteFunc(append(r.keepers, r.leader), func(m *machine) bool { return slices.Contains(hung, m) }); len(others) < 2 {
			w.failf("beside %v, the keepers are %v", hung, others)
		}
	})
}
