package sim

import (
	"strconv"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
)

const (
	floodClients = 4
	// A flood's write has one reading of each meter in one group.
	floodGroups, floodGroupMeters = 24, 8
)

// flood is writes and queries that come on a schedule, however the earlier ones fare.
type flood struct {
	random
	w       *world
	clients []*client
	// rate is operations a second, of which readShare are queries.
	rate, readShare float64
	running         bool
	calls           []*floodCall
}

type floodCall struct {
	began, ended time.Duration
	err          error
}

// setRate starts, changes or, at zero, ends the flood.
func (f *flood) setRate(rate float64) {
	if f.rand == nil {
		f.random = f.w.newStream("flood")
	}
	for len(f.clients) < floodClients {
		f.clients = append(f.clients, f.w.newClientOf(f.random))
	}
	if f.rate = rate; !f.running {
		f.next()
	}
}

func (f *flood) next() {
	w := f.w
	if f.running = f.rate > 0; !f.running {
		return
	}
	w.after(f.upTo(time.Duration(2*float64(time.Second)/f.rate)), f.next)
	call := &floodCall{began: w.now}
	f.calls = append(f.calls, call)
	end := func(err error) { call.ended, call.err = w.now, err }
	// Each operation has a client to itself, on a shared router. No key is written twice, so their order is no matter.
	c, group := &client{w: w, number: -1, router: pick(f, f.clients...).router}, f.rand.IntN(floodGroups)
	feeder := "flood" + strconv.Itoa(10+group)
	if f.chance(f.readShare) {
		c.query(read.Request{From: int64(w.now - time.Second), To: keys.MaxTime, Spans: []keys.Span{keys.Feeders(feeder, feeder)}}, end)
		return
	}
	w.floodTime = max(w.floodTime+1, int64(w.now))
	points := make([]point, floodGroupMeters)
	for i := range points {
		points[i] = point{keys.Series{Feeder: feeder, Meter: strconv.Itoa(1000 + group*floodGroupMeters + i), Channel: "kw"}, w.floodTime}
	}
	c.write(points, end)
}

// briefly runs a fault of speed for a while. A lull ends it, as healing does, so the check of service shows that it leaves no trace.
func (w *world) briefly(length time.Duration, set func(on bool)) {
	end, heals := w.now+length, w.heals
	var watch func()
	watch = func() {
		on := w.now < end && !w.lull && w.heals == heals
		if set(on); on {
			w.after(50*time.Millisecond, watch)
		}
	}
	watch()
}

// slowMachine leaves a machine a hundredth to a thousandth of a core, so that even light load queues.
func slowMachine(w *world) {
	if m := w.victim(); m != nil {
		w.note("slow machine", m)
		w.slowDown(w.outage(), pick(w, 100.0, 300, 1000), m)
	}
}

func (w *world) slowDown(length time.Duration, times float64, machines ...*machine) {
	w.briefly(length, func(on bool) {
		for _, m := range machines {
			if m.slowdown = 1; on {
				m.slowdown = times
			}
		}
	})
}

func steadyDelay(w *world) {
	w.note("steady delay")
	delay := pick(w, 50*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond)
	w.briefly(w.outage(), func(on bool) {
		if w.weather.delay = 0; on {
			w.weather.delay = delay
		}
	})
}

// overload slows every machine, so that a flood which costs little to simulate is more than they can serve.
func overload(w *world) {
	w.note("overload")
	length, f := w.upTo(time.Second), &flood{w: w, readShare: pick(w, 0, 0.5)}
	w.slowDown(length+w.upTo(time.Second), 200, w.machines...)
	w.briefly(length, func(on bool) {
		if on {
			f.setRate(100)
		} else {
			f.setRate(0)
		}
	})
}
