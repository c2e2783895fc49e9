package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"meterline/internal/wire/protocol"
)

// healLimit bounds the return to full health after the last fault has ended.
const healLimit = 90 * time.Second

// Run simulates the cluster and the faults that a seed draws. trace may be nil.
func Run(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, (*world).rideOutStorm)
}

func (w *world) rideOutStorm() {
	w.scaleIndexLife()
	w.found()
	for range pick(w, 0, 1, 1, 2) {
		w.addWatcher()
	}
	// A tiny retry table would turn back most late calls by itself.
	dismiss := func() {}
	if w.shape.tuning.RetryWriters > maxLateCalls {
		dismiss = w.hireCorrector()
	}
	w.storm()
	dismiss()
	w.heal()
	w.requireService("after healing")
	w.counts["ranges"] += len(w.newestRoutes())
	w.loseTwo()
}

func play(seed uint64, trace io.Writer, story func(*world)) (counts Counts, err error) {
	w := newWorld(seed, trace)
	defer w.endErrands()
	defer func() {
		counts = w.counts
		w.logValue("the counts", counts)
		switch value := recover().(type) {
		case nil:
		case violation:
			w.describe()
			err = fmt.Errorf("at %v: %s", w.now, value)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, value, debug.Stack())
		}
	}()
	story(w)
	return w.counts, nil
}

func (w *world) found() {
	for range w.shape.machines {
		w.addMachine()
	}
	for _, m := range w.machines {
		m.start()
	}
	// Two operators run init at once, on different nodes, until one succeeds.
	successes := 0
	var attempt func(m *machine)
	attempt = func(m *machine) {
		m.after(w.upTo(500*time.Millisecond), func() {
			m.node.Init(m.clock(), protocol.InitRequest{SkipsDirectory: w.skipping}, func(outcome protocol.Fault) {
				switch outcome.Code {
				case protocol.OK:
					successes++
				case protocol.Unavailable:
					attempt(m)
				}
			})
		})
	}
	attempt(w.machines[0])
	attempt(pick(w, w.machines...))
	joined := func() bool {
		return successes > 0 && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.node.Settings() != w.machines[0].node.Settings() })
	}
	if !w.runUntil(healLimit, joined) || successes > 1 {
		w.failf("%d inits succeeded, and the nodes do not all belong to one cluster", successes)
	}
	if w.wide {
		w.spreadOut()
	}
	for range w.shape.clients {
		w.clients = append(w.clients, w.newClient())
	}
}

// underLoad runs a story while the clients work, and then lets them finish.
func (w *world) underLoad(story func()) {
	for _, c := range w.clients {
		c.active = true
		c.workAfter(0)
	}
	story()
	for _, c := range w.clients {
		c.active = false
	}
	if !w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.clients, func(c *client) bool { return c.busy }) }) {
		w.failf("a client's operation never ended")
	}
}

func (w *world) storm() {
	rage := func(length time.Duration) {
		for end := w.now + length; w.now < end && len(w.shape.faults) > 0; {
			w.strike(pick(w.schedule, w.shape.faults...))
			w.runFor(w.schedule.upTo(w.shape.faultGap) + 1)
			w.forgiveLosses()
			if m := pick(w.schedule, w.machines...); w.schedule.chance(0.1) {
				m.after(0, m.doubtRecords)
			}
		}
	}
	beforeLull := w.schedule.upTo(w.shape.faultsFor)
	w.underLoad(func() {
		w.runFor(w.schedule.upTo(2 * time.Second))
		rage(beforeLull)
		w.runFor(100 * time.Millisecond)
		w.lull = true
	})
	w.requireServiceInLull()
	w.lull = false
	w.underLoad(func() {
		rage(w.shape.faultsFor - beforeLull)
		w.runFor(100 * time.Millisecond) // for the last strike to land
	})
}

// strike begins a fault at about the moment that some clients begin operations.
func (w *world) strike(fault func(*world)) {
	begin, lag, own := w.schedule.upTo(50*time.Millisecond), w.schedule.upTo(rouseWithin+w.shape.slowDisk), w.newStream("fault")
	w.after(begin, func() {
		w.rouse()
		w.later(lag, func() {
			w.random = own
			fault(w)
		})
	})
}

func (w *world) heal() {
	w.logf("heal")
	w.weather = weather{cut: links{}, jammed: links{}}
	w.heals, w.lull = w.heals+1, false
	for _, m := range w.machines {
		m.disk.SetHook(nil)
		m.makeRoom()
		m.resume()
		if m.start(); m.process != nil {
			m.failing, m.trap = false, nil
		}
	}
	w.requireHealth()
	for _, m := range w.machines {
		m.mistaken = false
	}
}

// requireHealth waits for every range to be whole, and for leaving machines to have left.
func (w *world) requireHealth() {
	problem := ""
	healthy := func() bool {
		if problem = w.trouble(); w.now <= w.orderedUntil {
			problem = "an order to forget a node is on its way"
		}
		for _, m := range w.machines {
			if !m.gone && (m.process == nil || m.leaving || m.stalledUntil > w.now) {
				problem = fmt.Sprintf("%s is down (%t), yet to leave (%t) or stalled", m, m.process == nil, m.leaving)
			}
		}
		return problem == ""
	}
	if !w.runUntil(healLimit, healthy) {
		w.failf("the cluster did not heal: %s", problem)
	}
}
