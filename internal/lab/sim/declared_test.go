package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The right piece is held up on its way to a range that the loss takes back, and the left one is saved by the range that then has both.
func TestASplitMadeAgainAfterALossTakesNoPieceForARepeat(t *testing.T) {
	script(t, func(w *world) {
		c, bound := w.clients[0], keys.Feeders("2", "2").Start
		var right cluster.RangeID
		keepers := w.outrunWitnesses(func() {
			right = w.splitUnseen(pointsRange, "2")
			w.writeTimes(3)
		})
		holdLeft, ended := true, false
		c.timeout, c.detains = 10*time.Minute, func(call *route.Call) bool {
			return call.Method == protocol.MethodWrite && slices.ContainsFunc(routetest.Decode[protocol.WriteRequest](call.Request).Pieces,
				func(p protocol.WritePiece) bool { return p.Range == right || p.Range == pointsRange && holdLeft })
		}
		c.write(w.spread(), func(err error) { w.complain(err); ended = true })
		w.startEmptied(keepers...)
		w.goOnWithout(keepers...)
		holdLeft = false
		w.runFor(10 * time.Second)
		w.splitAt(pointsRange, bound)
		w.until("the write ends", func() bool { return ended })
		w.complain(w.read())
	})
}

// among runs part of a story in which only some machines are seen, and only they take calls.
func (w *world) among(some []*machine, story func()) {
	all := w.machines
	w.machines = slices.Clone(some)
	w.weather.intercept = func(to *machine, _ *exchange) bool { return !slices.Contains(some, to) }
	story()
	w.machines, w.weather.intercept = all, nil
}

// cutOffAndDeclareLost accepts the loss of seats that run on out of reach. With spares
// on their side they split a range and replace the survivors, so that no seat joins the two.
func (w *world) cutOffAndDeclareLost(seats int, withSpares bool) (old []*machine) {
	w.holdDice(true)
	founders := slices.Clone(w.machines)
	old, rest := slices.Clone(founders[:seats]), slices.Clone(founders[seats:])
	fill := func(side []*machine) []*machine {
		for len(side) < cluster.Voters {
			m := w.spare()
			m.unlucky, side = true, append(side, m)
		}
		return side
	}
	if rest = fill(rest); withSpares {
		old = fill(old)
	}
	w.runFor(5 * time.Second)
	w.lossAccepted = true
	w.weather.cut.part(old, rest)
	if withSpares {
		w.among(old, func() {
			for i, from := range founders[seats:] {
				points, _ := old[0].node.Seats.Route(pointsRange)
				seat, _ := points.SeatOn(from.self.Name)
				w.replace(cluster.RootRange, from, old[seats+i], true)
				w.replace(pointsRange, from, old[seats+i], seat.Keeper)
			}
			w.splitUnseen(pointsRange, "2")
		})
	}
	w.among(rest, func() {
		w.runFor(3 * time.Second)
		w.until("the survivors go on", func() bool {
			for _, m := range old {
				w.forgetOnce(m, true)
			}
			return w.runUntil(5*time.Second, func() bool { return w.trouble() == "" })
		})
		w.ledger.writeOff()
		w.sayResent()
	})
	return old
}

func TestNodesThatWereOnlyCutOffStopServingWhenTheyMeetTheRest(t *testing.T) {
	for _, seats := range []int{3, 4} {
		for _, withSpares := range []bool{false, true} {
			t.Run(fmt.Sprint(seats, withSpares), func(t *testing.T) {
				script(t, func(w *world) {
					old := w.cutOffAndDeclareLost(seats, withSpares)
					w.runFor(pick(w, time.Second, 3*time.Minute))
					clear(w.weather.cut)
					if !w.runUntil(5*time.Second, func() bool { return !slices.ContainsFunc(old, (*machine).leadsFirstEpoch) }) {
						w.failf("the old history is still led")
					}
					w.requireOneCluster()
				})
			})
		}
	}
}

func (m *machine) leadsFirstEpoch() bool {
	return slices.ContainsFunc(m.node.Seats.Ranges(), func(id cluster.RangeID) bool {
		held, _ := m.node.Seats.Held(id)
		return held.Leading && held.Route.Epoch == 0
	})
}

// The three hear just what they would if the other two had died, and then they owe service.
func TestWritesThatCutOffNodesTakeOnceDeclaredLostAreOnlySetAside(t *testing.T) {
	script(t, func(w *world) {
		old, points := w.cutOffAndDeclareLost(cluster.Quorum, false), w.spread()
		w.among(old, func() { w.until("the three take a write", func() bool { return w.write(w.clients[0], points) == nil }) })
		w.requireOnlyAside(old, points)
	})
}

// requireOnlyAside has machines that were declared lost meet the rest, just after they have taken a write.
func (w *world) requireOnlyAside(lost []*machine, points []point) {
	written := hoard{}
	for _, p := range points {
		written[p.key()] = w.ledger.entries[p].settled
	}
	w.ledger.writeOff()
	w.requireOneCluster()
	served, aside := w.requireCopiesAlike(), w.asideOn(lost...)
	if key, found := written.firstBeyond(func(key keys.Key, value float64) bool { return served[key] != value && aside[key] == value }); found {
		w.failf("%s was written as %v, is served as %v, and is set aside as %v", key, written[key], served[key], aside[key])
	}
}
