package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func isParcel(x *exchange) bool       { return x.method == protocol.MethodParcel }
func isTripOfPoints(x *exchange) bool { return isTrip(x) && carriesPoints(x.method, x.request) }

// The promise is about a second more than a calm write's one beat.
func TestASilentGathererDelaysACarriedWriteByAboutASecond(t *testing.T) {
	must(t, writeBesideSilentGatherers(t, 1, protocol.MaxWavePace+1500*time.Millisecond, isParcel, isTripOfPoints))
}

func TestKnownBugTwoSilentGatherersUseUpAWritesTime(t *testing.T) {
	knownbug.Shows(t, writeBesideSilentGatherers(t, 2, writeTimeout, isParcel, isTripOfPoints))
}

// writeBesideSilentGatherers pauses the first machines that some calls of a carried write reach, and names the seeds in which it took too long.
func writeBesideSilentGatherers(t *testing.T, silent int, limit time.Duration, calls ...func(*exchange) bool) (late error) {
	t.Parallel()
	for _, strikes := range calls {
		for seed := uint64(1); seed <= 8; seed++ {
			late = errors.Join(late, symptomOn(t, seed, calm, func(w *world) error {
				if took := w.timeBesidePauses(silent, strikes); took > limit {
					return fmt.Errorf("with seed %d the write took %v", seed, took)
				}
				return nil
			}))
		}
	}
	return late
}

func (w *world) timeBesidePauses(silent int, strikes func(*exchange) bool) time.Duration {
	w.beginCarrying(3)
	left := silent
	w.weather.intercept = func(to *machine, x *exchange) bool {
		if left > 0 && !to.paused && strikes(x) {
			left, to.paused = left-1, true
		}
		return false
	}
	c, began := w.newClient(), w.now
	c.timeout = time.Minute
	if w.complain(w.write(c, w.spread())); left > 0 {
		w.failf("the story is stuck before %d machines are paused", silent)
	}
	return w.now - began
}

func TestCouriersThatHaveFallenSilentDelayNoLaterWrite(t *testing.T) {
	bothPaths.carried(t, 2, func(w *world) {
		c, silent := w.newClient(), w.machines[:2]
		c.timeout = time.Minute
		for _, m := range silent {
			m.paused = true
		}
		w.complain(w.write(c, w.spread()))
		c.detains = func(call *route.Call) bool {
			if call.Method == protocol.MethodParcel {
				w.failf("a later write has called a silent courier")
			}
			return false
		}
		for range 5 {
			w.complain(w.write(c, w.spread()))
		}
	})
}

// The write's own courier answers. Its gatherer, which must list the new meters, would choose two that do not,
// and would then leave the points to their sender, or keep them for longer if it were new to its span.
func TestAGatherersEntriesWaitForOneSilentCourierAtMost(t *testing.T) {
	byRelay.carried(t, 3, func(w *world) {
		var silent []*machine
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if w.forbidSenders(x); !isParcel(x) || isTrip(x) || !keys.DirectorySpace.Covers(itemsOf(x.method, x.request)[0].Request.Span) {
				return false
			}
			if len(silent) < 2 && !slices.Contains(silent, to) {
				silent = append(silent, to)
			}
			return slices.Contains(silent, to)
		}
		points := w.spread()
		for i := range points {
			points[i].Meter += " new"
		}
		if w.complain(w.write(w.newClient(), points)); len(silent) == 0 {
			w.failf("the story is stuck before a gatherer calls a courier")
		}
	})
}
