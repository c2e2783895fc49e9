package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
	"meterline/internal/node/replica"
	"meterline/internal/node/replica/expiry"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// inRealTime runs a story in which the time of day passes as the machines count it.
func inRealTime(t *testing.T, limits expiry.Limits, story func(*world, *admin)) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.clockRates, w.shape.tuning.Clocks = []float64{1}, limits
	}, func(w *world) {
		w.shape.think = 5 * time.Minute
		w.runFor(time.Minute)
		story(w, w.hireAdmin())
	})
}

// writeNow saves a reading of the present moment for each of the first client's meters.
func (w *world) writeNow() (at int64) {
	points := w.spread()
	at = w.timeOfDay(w.now)
	for i := range points {
		points[i].time = at
	}
	w.complain(w.write(w.clients[0], points))
	return at
}

// held counts the points at a time in a keeper's answer, and reports whether there was one.
func (m *machine) held(r *target, at int64) (points int, answered bool) {
	frames, fault := m.openScan(r)
	if fault.Code != protocol.OK {
		frames.Close()
		return 0, false
	}
	for _, p := range m.w.drain(frames, r.Span) {
		if strings.Contains(p, fmt.Sprintf(`" %d `, at)) {
			points++
		}
	}
	return points, true
}

func (w *world) requireHeld(at int64, want int) {
	r := w.settled(pointsRange)
	for range 20 {
		if got, answered := r.leader.held(r, at); answered && got != want {
			w.failf("%d points are left, and should be %d", got, want)
		} else if answered {
			return
		}
	}
	w.failf("%s never answers", r.leader)
}

func (w *world) startAll() {
	for _, m := range w.machines {
		m.start()
	}
}

var usualClocks = replica.DefaultTuning().Clocks

func TestARangeThatMissedTheEndOfRetentionRemovesNothing(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(20*time.Second, then) }))
		at := w.writeNow()
		w.blackout()
		a.retention = protocol.Retention{Version: w.timeOfDay(w.now)}
		w.runFor(30 * time.Second)
		w.startAll()
		w.runFor(10 * time.Second)
		w.requireHeld(at, metersEach)
	})
}

func TestALateCallOfAnOldRetentionRemovesNothingNew(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		at := w.writeNow()
		old := protocol.Retention{Version: at, Period: 20 * time.Second}
		a.retention = protocol.Retention{Version: at + 1}
		w.runFor(30 * time.Second)
		w.complain(w.await(func(then func(error)) {
			a.erase(protocol.EraseRequest{Spans: allPoints.Spans, Retention: &old}, func() { w.failf("the story is stuck") }, func() { then(nil) })
		}))
		w.runFor(5 * time.Second)
		w.requireHeld(at, metersEach)
	})
}

func TestNoAnswerAfterAnOutageHasWhatExpiredInIt(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(10*time.Second, then) }))
		at, r := w.writeNow(), w.settled(pointsRange)
		w.blackout()
		w.runFor(40 * time.Second)
		w.startAll()
		for end := w.now + 4*time.Second; ; w.runFor(10 * time.Millisecond) {
			if points, answered := r.leader.held(r, at); points > 0 || w.now > end {
				w.failf("%d expired points are served at this time", points)
			} else if answered {
				return
			}
		}
	})
}

func TestClocksThatJumpTogetherRemoveNothingEarly(t *testing.T) {
	for name, c := range map[string]struct {
		jump     time.Duration
		blackout bool
	}{"running": {20 * time.Minute, false}, "in a blackout": {2 * time.Hour, true}} {
		t.Run(name, func(t *testing.T) {
			inRealTime(t, usualClocks, func(w *world, a *admin) {
				retain := func() { w.complain(w.await(func(then func(error)) { a.retain(time.Minute, then) })) }
				retain()
				at := w.writeNow()
				w.runFor(5 * time.Second)
				if a.setClocks(c.jump); c.blackout {
					w.blackout()
					w.startAll()
				}
				w.runFor(15 * time.Second)
				w.requireHeld(at, metersEach)
				if !w.settled(pointsRange).order(func(r *replica.LedRange) bool { return strings.Contains(r.Stats.Problem, "put the clocks right") }) {
					w.failf("the status does not name the clocks")
				}
				retain() // by an admin whose clock is right
				w.runFor(5 * time.Second)
				w.requireHeld(at, metersEach)
				w.runFor(time.Minute)
				w.requireHeld(at, 0)
			})
		})
	}
}

func TestASeatThatMovesInAddsNoThirdFastClock(t *testing.T) {
	inRealTime(t, unlimitedClocks, func(w *world, a *admin) {
		w.holdDice(true)
		spare := w.spare()
		w.holdDice(true)
		w.complain(w.await(func(then func(error)) { a.retain(100*time.Second, then) }))
		at, r := w.writeNow(), w.settled(pointsRange)
		for _, m := range append(r.witnesses, spare) {
			a.skews[m] = int64(time.Hour)
		}
		w.runFor(3 * time.Second)
		w.weather.intercept = blockCopies // so that the move lasts
		w.insist(pointsRange, "a move begins", func(now *target) bool { return now.move(r.witnesses[0], spare, true) })
		w.runFor(5 * time.Second)
		w.weather.intercept = nil
		w.requireHeld(at, metersEach)
	})
}

func TestOtherNodesClocksStandInForSeatsThatAreSlow(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.holdDice(true)
		old, r := w.writeNow(), w.settled(pointsRange)
		for _, m := range append(r.witnesses, r.leader) {
			a.skews[m] = -int64(50 * time.Second)
		}
		w.runFor(30 * time.Second)
		recent := w.writeNow()
		setting := protocol.Retention{Version: recent, Until: recent, Period: 20 * time.Second}
		for _, left := range []int{metersEach, 0} {
			w.complain(w.finish(a.client, a.router.Erase(a.client, protocol.EraseRequest{Spans: allPoints.Spans, Retention: &setting}, queryPatience)))
			w.requireHeld(old, left)
			w.requireHeld(recent, metersEach)
			setting.Witnessed = true
		}
	})
}

func (a *admin) setClocks(ahead time.Duration) {
	for _, m := range a.w.machines {
		a.skews[m] = int64(ahead)
	}
}

func TestClocksThatGainUnderAnHourInABlackoutRemoveNothingEarly(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(time.Minute, then) }))
		at := w.writeNow()
		w.blackout()
		a.setClocks(20 * time.Minute)
		w.startAll()
		w.runFor(15 * time.Second)
		w.requireHeld(at, metersEach)
	})
}

func TestClocksThatJumpUnderAMinuteInARunningClusterRemoveNothingEarly(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(40*time.Second, then) }))
		at := w.writeNow()
		a.setClocks(45 * time.Second)
		w.runFor(15 * time.Second)
		w.requireHeld(at, metersEach)
		w.runFor(30 * time.Second)
		w.requireHeld(at, 0)
	})
}

func TestClocksThatCreepAheadRemoveNothingEarly(t *testing.T) {
	for name, blackouts := range map[string]bool{"running": false, "in many blackouts": true} {
		t.Run(name, func(t *testing.T) {
			inRealTime(t, usualClocks, func(w *world, a *admin) {
				w.complain(w.await(func(then func(error)) { a.retain(2*time.Minute, then) }))
				at := w.writeNow()
				for gains := range time.Duration(8) {
					if a.setClocks(gains * usualClocks.Slack / 3); blackouts {
						w.blackout()
						w.startAll()
					}
					w.runFor(5 * time.Second)
				}
				w.requireHeld(at, metersEach)
			})
		})
	}
}

func TestARangeThatCannotStepListsNamesWhileEachHasALaterPoint(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(10*time.Second, then) }))
		report := func() {
			w.newMirror().mustWrite(point{keys.Series{Feeder: "x", Meter: "m", Channel: loadChannel}, w.timeOfDay(w.now)})
		}
		report()
		a.settingIsDown = true
		w.runFor(30 * time.Second)
		r := w.settled(pointsRange)
		for _, live := range []bool{false, true} {
			if live {
				report()
			}
			for kind := digest.Feeders; kind <= digest.Channels; kind++ {
				frames, _ := r.leader.open(r, protocol.ScanRequest{Range: r.ID, Selection: keys.All(keys.Feeders("x", "x")), Digest: &digest.Spec{Kind: kind}, View: protocol.Listed})
				if parts, _ := frames.Next(false); strings.Contains(string(parts[0]), "expired points") == live || live && len(parts) == 1 {
					w.failf("with live meters %v, a listing of %s gets %q", live, kind, parts)
				}
				frames.Close()
			}
		}
	})
}

func TestARangeThatCannotStepServesNoExpiredPointAndRemovesNone(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(10*time.Second, then) }))
		at, r := w.writeNow(), w.settled(pointsRange)
		a.settingIsDown = true
		w.runFor(30 * time.Second)
		frames, _ := r.leader.openScan(r)
		if parts, _ := frames.Next(false); !strings.Contains(string(parts[0]), "expired points") {
			w.failf("a scan of expired points gets %q", parts)
		}
		frames.Close()
		a.settingIsDown, a.retention = false, protocol.Retention{Version: w.timeOfDay(w.now)}
		w.runFor(5 * time.Second)
		w.requireHeld(at, metersEach)
	})
}

// The points are then nine seconds overdue. To fail sooner would fail queries at each election in the first range.
func TestKnownBugAStuckStepServesExpiredPointsUnderAShortRetention(t *testing.T) {
	t.Parallel()
	const period = 10 * time.Second
	knownbug.Shows(t, symptomOf(t, func(w *world) {
		calm(w)
		w.shape.clockRates, w.shape.tuning.Clocks = []float64{1}, usualClocks
	}, func(w *world) error {
		w.shape.think = 5 * time.Minute
		w.runFor(time.Minute)
		a := w.hireAdmin()
		w.complain(w.await(func(then func(error)) { a.retain(period, then) }))
		at, r := w.writeNow(), w.settled(pointsRange)
		a.settingIsDown = true
		w.runFor(period + protocol.RetentionLag(period) + 9*time.Second)
		if points, _ := r.leader.held(r, at); points > 0 {
			return fmt.Errorf("%d expired points are served", points)
		}
		return nil
	}))
}

// An outage of over a minute looks like clocks that have jumped, and those must remove nothing.
func TestPointsExpireLateAfterEveryMachineWasOff(t *testing.T) {
	t.Parallel()
	_, err := play(1, nil, func(w *world) {
		w.stage(func(w *world) {
			calm(w)
			w.shape.clockRates, w.shape.tuning.Clocks = []float64{1}, usualClocks
		})
		w.shape.think = 5 * time.Minute
		w.runFor(time.Minute)
		w.complain(w.await(func(then func(error)) { w.hireAdmin().retain(50*time.Second, then) }))
		at := w.writeNow()
		w.blackout()
		w.runFor(90 * time.Second)
		w.startAll()
		w.runFor(12 * time.Second)
		r := w.settled(pointsRange)
		if points, _ := r.leader.held(r, at); points != metersEach {
			t.Errorf("%d of %d points are left, though only the clocks say that they have expired", points, metersEach)
		}
	})
	must(t, err)
}

// No step falls in this story, so the count can only have come from the other machines.
func TestARollingRestartLosesNoCountedTime(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(1000*time.Hour, then) }))
		for _, m := range w.machines {
			m.stop(true)
			m.start()
			w.runFor(5 * time.Second)
		}
		for _, m := range w.machines {
			if lost := time.Duration(w.timeOfDay(w.now) - m.node.Seats.Clock.Count(m.clock()).At); lost < 0 || lost > 3*time.Second {
				w.failf("%s has lost %v", m, lost)
			}
		}
	})
}

func TestARangeThatCannotStepAcknowledgesNoExpiredPoint(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(10*time.Second, then) }))
		for _, a.settingIsDown = range []bool{false, true} {
			points, refused := w.spread(), w.counts["writes too old"]
			for i := range points {
				points[i].time = w.timeOfDay(w.now)
			}
			w.runFor(30 * time.Second)
			if w.write(w.clients[0], points) == nil && w.counts["writes too old"] == refused {
				w.failf("%d points of three times the period's age are acknowledged", len(points))
			}
		}
		w.requireHeld(w.writeNow(), metersEach)
	})
}

func TestNoWriteAfterAnOutageIsAcknowledgedWithWhatExpiredInIt(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(2*time.Second, then) }))
		points, refused := w.spread(), w.counts["writes too old"]
		for i, at := 0, w.writeNow(); i < len(points); i++ {
			points[i].time = at + 1
		}
		w.blackout()
		w.runFor(10 * time.Second)
		a.settingIsDown = true // as if its range were the last to come back
		w.after(4*time.Second, func() { a.settingIsDown = false })
		w.startAll()
		if w.write(w.clients[0], points) == nil && w.counts["writes too old"] == refused {
			w.failf("%d points are acknowledged 8 s after they have expired", len(points))
		}
	})
}
