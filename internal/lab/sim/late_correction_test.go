package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

func writesPoints(call *route.Call) bool {
	return call.Method == protocol.MethodWrite && !routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Asks
}

// The second feeder gains the reading before the first is corrected. So the late write either comes before that correction, or meets two holders.
func meetSecondHolder(t *testing.T, feeders ...string) {
	script(t, func(w *world) {
		w.holdDice(true)
		d := w.newJoiners(declared.IDsUndeclared).newDeclarer()
		first, second := d.point("20", 0, 0), d.point("30", 0, 0)
		d.mustWrite(first)

		c, held, ended := d.clients[0], false, false
		d.clients = d.clients[1:]
		c.timeout, c.detains = time.Minute/2, func(call *route.Call) bool {
			held = held || writesPoints(call)
			return writesPoints(call)
		}
		var late []point
		for _, feeder := range feeders {
			late = append(late, d.point(feeder, 0, 0))
		}
		var outcome error
		d.write(c, late, func(err error) { outcome, ended = err, true })
		w.until("the correction is on its way", func() bool { return held })
		d.mustWrite(second)
		d.mustWrite(first)
		want := d.storedValues(first)

		c.detains = nil
		w.until("the correction has ended", func() bool { return ended })
		_, ambiguous := errors.AsType[settle.Ambiguous](outcome)
		if got := d.storedValues(first); !slices.Equal(got, want) || !ambiguous {
			w.failf("the first feeder has %v, and should have %v; the late write ended with: %v", got, want, outcome)
		}
	})
}

func TestALateCorrectionWithNoFeederMeetsASecondHolder(t *testing.T) { meetSecondHolder(t, "") }

func TestALateTwinWithNoFeederMeetsASecondHolder(t *testing.T) { meetSecondHolder(t, "20", "") }

// Its client hears of both writes before it sends the correction, which must not pass for having seen them.
func TestACorrectionMeetsASecondHolderThatCameJustAfterItsCheck(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		d := w.newJoiners(declared.IDsUndeclared).newDeclarer()
		first, second := d.point("20", 0, 0), d.point("30", 0, 0)
		d.mustWrite(first)
		points, _ := d.book.begin([]point{d.point("", 0, 0)})
		rivals := []point{second, first}
		var p *settle.Placement
		var err error
		w.complain(w.await(func(then func(error)) {
			d.clients[0].runErrand(time.Minute, func(c settle.Cluster) {
				if p, err = settle.Place(points, &settle.LookUp{Cluster: c}, &d.loners); err != nil {
					return
				}
				err = afterChecks{c, func() {
					for ; len(rivals) > 0; rivals = rivals[1:] {
						rival, _ := d.book.begin(rivals[:1])
						w.complain(c.Write(rival, func(*write.Write) {}, nil))
					}
				}}.Write(p.Points, func(op *write.Write) { p.Prepare(op, settle.Terms{}) }, p.Check)
			}, func() { then(err) })
		}))
		if len(p.Withdrawn) != 1 {
			w.failf("the correction is saved, and the first feeder has %v", d.storedValues(first))
		}
	})
}

// Each is looked up again whenever it is turned back, and must not starve for that.
func TestCorrectionsWithNoFeederOfOneReadingAllSucceed(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		j := w.newJoiners(declared.IDsUndeclared)
		j.newDeclarer().mustWrite(j.point("20", 0, 0))
		left := 0
		var correct func(c *client, times int)
		correct = func(c *client, times int) {
			j.write(c, []point{j.point(pick(c, "", "", "20"), 0, 0)}, func(err error) {
				if w.complain(err); times > 1 {
					correct(c, times-1)
				} else {
					left--
				}
			})
		}
		for ; left < 12; left++ {
			correct(w.newClient(), 30)
		}
		w.until("all have ended", func() bool { return left == 0 })
	})
}
