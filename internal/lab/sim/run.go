package sim

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"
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
		if err := w.await(start); err != nil {
			w.failf("no service %s: %s: %v", when, what, err)
		}
	}
	writer, reader := pick(w, w.clients...), w.newClient()
	var points []point
	for range 5 {
		points = append(points, writer.drawPoints()...)
	}
	write := func(then func(error)) { writer.write(points, then) }
	saved := w.await(write)
	// The tiny limits of some runs reach two stated refusals, neither of which may last.
	logFull := says(saved, "the log is full") && w.shape.tuning.MaxLogBytes < 1<<20 && w.shortOfKeepers()
	if says(saved, "not in the retry table") && w.shape.tuning.RetryWriters < len(w.clients)*2 {
		w.counts["evicted writers"]++
		saved = w.await(write)
	}
	if saved != nil && !logFull {
		w.failf("no service %s: write: %v", when, saved)
	}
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
	if logFull {
		w.counts["full logs"]++
		w.heal()
		w.runFor(failoverLimit)
		require("write once three keepers are whole", write)
	}
}

func (w *world) await(start func(then func(error))) error {
	outcome, ended := errors.New("it never ended"), false
	start(func(err error) { outcome, ended = err, true })
	w.runUntil(time.Minute, func() bool { return ended })
	return outcome
}

func says(err error, words string) bool { return err != nil && strings.Contains(err.Error(), words) }

// shortOfKeepers reports whether a running leader cannot raise its floor.
func (w *world) shortOfKeepers() bool {
	for _, m := range w.running() {
		for _, r := range m.node.Seats.Led(m.clock()) {
			if !m.paused && r.LogFill > 1 && (r.Stats.UnderReplicated || !r.Settled) {
				return true
			}
		}
	}
	return false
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
