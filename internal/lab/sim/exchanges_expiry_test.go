package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// expiring has an exchange for the empty feeder, whose range has taken a step past it, and the readings on another, whose range has not.
// The increase is 4.25 with all of those, and 2 without the ones that are due to go.
type expiring struct {
	*analyst
	joiners *joiners
	name    keys.Series
}

func playExpiring(t *testing.T, shape func(*world), story func(expiring) error) (wrong error) {
	t.Parallel()
	_, err := play(1, nil, func(w *world) {
		w.stage(shape)
		w.holdDice(true)
		w.splitAt(pointsRange, keys.EmptyFeeder.End)
		j := w.newJoiners(declared.IDsUndeclared)
		e := expiring{&analyst{w: w, client: w.newClient()}, j, j.point("", 1, 0).Series}
		j.mustWriteRegister("20", 1)
		if w.foundedAt == 0 {
			j.mustDeclareOn(1, "")
		} else {
			j.mustStoreOld(exchangeOf(e.name))
			w.convert()
			w.requireHealth()
		}
		w.hireAdmin().settingIsDown = true // so that no range steps by itself
		e.retain(keys.EmptyFeeder, time.Duration(w.timeOfDay(w.now))-100*time.Second)
		wrong = story(e)
	})
	must(t, err)
	return wrong
}

func (e expiring) retain(span keys.Span, period time.Duration) {
	now := e.w.timeOfDay(e.w.now)
	request := protocol.EraseRequest{Spans: []keys.Span{span}, Retention: &protocol.Retention{Version: now, Until: now, Period: period, Witnessed: true}}
	e.w.complain(e.w.finish(e.client, e.router.Erase(e.client, request, queryPatience)))
}

func (e expiring) checkIncreases(right ...float64) (wrong error) {
	for kind, p := range increasesOf(e.name, "20") {
		e.interrupt(math.MaxInt, nil, func() error {
			got, err := e.gist(p)
			if !slices.Contains(right, got) {
				wrong = errors.Join(wrong, fmt.Errorf("the %s is %v, and not one of %v", kind, got, right))
			}
			return err
		})
	}
	return wrong
}

func TestAnIncreaseUsesNoReadingWhoseOldExchangeMayHaveExpired(t *testing.T) {
	must(t, playExpiring(t, calmAtVersion5, func(e expiring) error { return e.checkIncreases(2) }))
}

func TestAnExchangeOutlastsAnyOneRangesStep(t *testing.T) {
	must(t, playExpiring(t, calm, func(e expiring) error { return e.checkIncreases(2, 4.25) }))
}

func TestARangeThatHoldsAnEarlierRetentionHidesNoOthersReadings(t *testing.T) {
	must(t, playExpiring(t, calm, func(e expiring) error {
		e.retain(keys.NamedFeeders, 0)
		return e.checkIncreases(4.25)
	}))
}

func TestARetentionThatEndsBetweenStepsLeavesReadingsTheirExchange(t *testing.T) {
	must(t, playExpiring(t, calm, func(e expiring) error {
		e.retain(keys.Space(keys.SpacePoints), 0)
		return e.checkIncreases(4.25)
	}))
}
