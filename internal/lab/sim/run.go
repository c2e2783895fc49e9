package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/route"
)

const (
	// healLimit bounds the return to full health after the last fault has ended.
	healLimit = 90 * time.Second
	// failoverLimit bounds the loss of service when two machines die.
	failoverLimit = 3 * time.Second
)

// Run simulates the cluster and the faults that a seed draws. trace may be nil.
func Run(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.found()
		w.storm()
		w.heal()
		w.requireService("after healing")
		w.loseTwo()
	})
}

func play(seed uint64, trace io.Writer, story func(*world)) (counts Counts, err error) {
	w := newWorld(seed, trace)
	defer func() {
		counts = w.counts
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
			m.node.Init(m.clock(), protocol.InitRequest{}, func(outcome protocol.Fault) {
				if outcome.Code == protocol.OK {
					successes++
				} else if outcome.Code == protocol.Unavailable {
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
	for range w.shape.clients {
		w.clients = append(w.clients, w.newClient())
	}
}

// underLoad runs a story while the clients work, and then lets them finish.
func (w *world) underLoad(story func()) {
	active := true
	for _, c := range w.clients {
		c.work(&active)
	}
	story()
	active = false
	if !w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.clients, func(c *client) bool { return c.busy }) }) {
		w.failf("a client's operation never ended")
	}
}

func (w *world) storm() {
	w.underLoad(func() {
		w.runFor(w.upTo(2 * time.Second))
		for end := w.now + w.shape.faultsFor; w.now < end && len(w.shape.faults) > 0; {
			w.after(w.upTo(100*time.Millisecond), func() { pick(w, w.shape.faults...)(w) })
			w.runFor(w.upTo(w.shape.faultGap) + 1)
			w.forgiveLosses()
		}
	})
}

func (w *world) heal() {
	w.logf("heal")
	w.weather = weather{}
	for _, m := range w.machines {
		m.disk.SetHook(nil)
		m.disk.SetCapacity(1 << 40)
		m.resume()
		m.start()
	}
	w.requireHealth()
}

// requireHealth waits for every range to be whole, and for leaving machines to have left.
func (w *world) requireHealth() {
	problem := ""
	healthy := func() bool {
		problem = w.trouble()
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
	w.counts["ranges"] += len(w.newestRoutes())
}

// requireService has one client write to all its meters, and a new one read everything both ways.
func (w *world) requireService(when string) {
	require := func(what string, start func(then func(error))) {
		var outcome error
		ended := false
		start(func(err error) { outcome, ended = err, true })
		if !w.runUntil(time.Minute, func() bool { return ended }) || outcome != nil {
			w.failf("no service %s: %s: %v", when, what, outcome)
		}
	}
	writer, reader := pick(w, w.clients...), w.newClient()
	var points []point
	for range 5 {
		points = append(points, writer.drawPoints()...)
	}
	require("write", func(then func(error)) { writer.write(points, then) })
	byFeeder := route.Request{From: keys.MinTime, To: keys.MaxTime, Spans: []keys.Span{keys.Space(keys.SpacePoints)}}
	require("read by feeder", func(then func(error)) { reader.query(byFeeder, then) })
	byMeter := route.Request{From: keys.MinTime, To: keys.MaxTime}
	for _, c := range w.clients {
		for i := range metersEach {
			meter, _ := c.meter(i)
			byMeter.Meters = append(byMeter.Meters, meter)
		}
	}
	require("read by meter", func(then func(error)) { reader.query(byMeter, then) })
}

// loseTwo kills or pauses two machines under load, perhaps in the middle of a move or split.
func (w *world) loseTwo() {
	// Damage that nobody has found yet is a third failure.
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.unscrubbed && !m.gone }) {
		return
	}
	w.underLoad(func() {
		stirRanges(w)
		w.runFor(w.upTo(500*time.Millisecond) + 1)
		w.after(w.upTo(100*time.Millisecond), func() {
			for range 2 {
				m := pick(w, w.running()...)
				if w.note("final loss", m); w.chance(0.5) {
					m.stop(true)
				} else {
					m.paused = true
				}
			}
		})
		w.runFor(failoverLimit)
	})
	w.requireService("with two machines lost")
}
