package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"testing"

	"meterline/internal/base/format"
	exchanges "meterline/internal/caller/exchange"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// calmAtVersion5 has programs that take exchanges beside their readings, and so leave such folders.
func calmAtVersion5(w *world) {
	calm(w)
	w.foundedAt = format.V5{}.Version()
}

// mustStoreOld writes an exchange as versions before 6 do.
func (j *joiners) mustStoreOld(e declared.Exchange) {
	j.w.oldExchanges = true
	j.mustWriteBatch(func(points *batch.Builder) { addOld(points, e) })
}

func addOld(points *batch.Builder, e declared.Exchange) {
	series := keys.AppendSeries(nil, e.Feeder, e.Meter, keys.ExchangeChannel(e.Channel))
	points.Add(series, e.Time.UnixNano(), e.Final)
	points.Add(series, e.Time.UnixNano()+1, e.Initial)
}

// upgradeWithOld gives some meters readings on feeder 30 and an old exchange on feeder 20, and then upgrades with a full stop.
func upgradeWithOld(t *testing.T, seed uint64, meters int, story func(*joiners)) {
	_, err := play(seed, nil, func(w *world) {
		w.stage(calmAtVersion5)
		w.holdDice(true)
		w.splitAt(pointsRange, keys.Feeders("30", "30").Start)
		j := w.newJoiners(declared.IDsUnique)
		j.declare(1, declared.IDsUnique)
		w.unique = true
		for meter := range meters {
			e := exchangeOf(j.point("", meter, 0).Series)
			e.Feeder = "20"
			j.mustWriteRegister("30", meter)
			j.mustStoreOld(e)
		}
		w.convert()
		w.requireHealth()
		story(j)
	})
	must(t, err)
}

func (j *joiners) beginMove(c *client, calls int) *heldAct {
	return j.beginAct(c, calls, func(c settle.Cluster) error { return (&exchanges.Store{Cluster: c}).Move(j.ids()) })
}

// atEachCallOfAMove holds one up at each call in turn, each time in a world of its own.
func atEachCallOfAMove(t *testing.T, story func(j *joiners, a *analyst, held *heldAct) (more bool)) {
	t.Parallel()
	for calls, more := 0, true; more && !t.Failed(); calls++ {
		upgradeWithOld(t, 1, 2, func(j *joiners) {
			more = story(j, &analyst{w: j.w, client: j.w.newClient()}, j.beginMove(j.w.newClient(), calls))
		})
	}
}

func TestAMoveThatIsHeldUpLosesNothingAndUndoesNothing(t *testing.T) {
	atEachCallOfAMove(t, func(j *joiners, a *analyst, held *heldAct) bool {
		corrected, deleted := j.point("", 0, 0).Series, j.point("", 1, 0).Series
		more := held.around(func() {
			j.w.complain(a.checkMeasured(corrected, "30", 4.25))
			j.beginMove(j.w.newClient(), math.MaxInt).finish()
			j.w.oldExchanges = false
			j.mustMisdeclareOn(0, "20")
			j.beginDelete(j.w.newClient(), 1, math.MaxInt, "20", "30").finish()
		})
		j.w.complain(a.checkMeasured(corrected, "30", 4.5))
		if left := a.listExchanges(deleted.Meter); len(left) > 0 {
			j.w.failf("a deleted meter has %v again", left)
		}
		return more
	})
}

func TestAnIncreaseHasItsExchangeThoughThatIsMovedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"increase of one feeder", "increase of all", "increase of the meter"} {
		for scans, more := 0, true; more && !t.Failed(); scans++ {
			upgradeWithOld(t, 1, 1, func(j *joiners) {
				a, got := &analyst{w: j.w, client: j.w.newClient()}, 0.0
				p := maps.Collect(increasesOf(j.point("", 0, 0).Series, "30"))[kind]
				more = a.interrupt(scans, func() { j.beginMove(j.w.newClient(), math.MaxInt).finish() }, func() (err error) { got, err = a.gist(p); return err })
				if got != 4.25 {
					j.w.failf("%s gives %v for 4.25, with the move after %d scans", kind, got, scans)
				}
			})
		}
	}
}

func TestAfterTheMoveNoExchangeIsLeftOrWrittenBesideItsReadings(t *testing.T) {
	t.Parallel()
	upgradeWithOld(t, 2, 3, func(j *joiners) {
		j.beginMove(j.w.newClient(), math.MaxInt).finish()
		j.beginAct(j.w.newClient(), math.MaxInt, func(c settle.Cluster) error {
			var late batch.Builder
			e := exchangeOf(j.point("", 0, 0).Series)
			e.Feeder = "30"
			addOld(&late, e)
			if err := c.Write(&late, func(*write.Write) {}, passChecks); !errors.Is(err, route.ErrInvalid) {
				return fmt.Errorf("a late write of an old exchange gives %w", err)
			}
			all := read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: keys.MaxTime}
			return (&exchanges.Store{Cluster: c}).EachOld(all, j.ids(), func(left []exchanges.Record) error { return fmt.Errorf("%v are left", left) })
		}).finish()
		if moved := (&analyst{w: j.w, client: j.w.newClient()}).listExchanges(); len(moved) != 3 {
			j.w.failf("the move has brought %v", moved)
		}
	})
}
