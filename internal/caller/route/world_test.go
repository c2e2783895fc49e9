package route_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const ms = time.Millisecond

// world runs operations against a model cluster on a simulated network and clock.
type world struct {
	t       testing.TB
	rand    *rand.Rand
	cluster *routetest.Cluster
	router  *route.Router
	addrs   []string
	now     time.Duration
	events  []event
	// A dead node refuses connections, and a paused one takes calls and never answers.
	dead, paused map[string]bool
	// serve, if set, answers in the cluster's place. A reply that lacks its last frame stalls.
	serve func(call *route.Call) reply
	// delay is one network leg.
	delay func(addr string) time.Duration
	calls []*route.Call
	// open counts unclosed calls, and held unreleased frames. mostHeld is the most that heldBytes has been.
	open, held, heldBytes, mostHeld int
	running                         int
}

type reply struct {
	frames [][]byte
	// cut breaks the connection after the frames.
	cut bool
	// busy, unless zero, refuses the call for so long.
	busy   time.Duration
	report flow.Report
	// takes is how long the node works on it.
	takes time.Duration
}

type event struct {
	at time.Duration
	do func()
}

func newWorld(t testing.TB, seed uint64, nodes int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 2)), dead: map[string]bool{}, paused: map[string]bool{}}
	for i := range nodes {
		w.addrs = append(w.addrs, fmt.Sprintf("host%d:1", i))
	}
	w.cluster = routetest.New(seed, w.addrs)
	w.cluster.BlockPoints, w.cluster.FrameBytes = 7, 200
	w.delay = func(string) time.Duration { return 100 * time.Microsecond }
	w.restartClient(route.Config{})
	t.Cleanup(func() {
		if w.open != 0 || w.held != 0 || len(w.cluster.Faults()) > 0 {
			t.Errorf("%d calls left open, %d frames not released, protocol faults %q", w.open, w.held, w.cluster.Faults())
		}
	})
	return w
}

func (w *world) restartClient(config route.Config) {
	config.Rand = rand.New(rand.NewPCG(w.rand.Uint64(), 3))
	if config.Seeds == nil {
		config.Seeds = w.addrs[:2]
	}
	config.Cluster = format.V5{}
	w.router = route.New(config)
}

func (w *world) after(delay time.Duration, do func()) {
	at := w.now + max(delay, 0)
	i, _ := slices.BinarySearchFunc(w.events, at+1, func(e event, at time.Duration) int { return int(e.at - at) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

func (w *world) runWhile(busy func() bool) {
	for steps := 0; len(w.events) > 0 && busy(); steps++ {
		if steps > 5e6 {
			w.t.Fatalf("still busy at %s", w.now)
		}
		next := w.events[0]
		w.events, w.now = w.events[1:], next.at
		next.do()
	}
}

// run goes on until all operations have ended.
func (w *world) run() { w.runWhile(func() bool { return w.running > 0 }) }

func (w *world) sleep(d time.Duration) {
	awake := false
	w.after(d, func() { awake = true })
	w.runWhile(func() bool { return !awake })
}

func (w *world) honest(call *route.Call) reply {
	return reply{frames: w.cluster.Handle(call.Addr, call.Method, call.Request)}
}

func (w *world) count(method protocol.Method, addr string) (n int) {
	for _, call := range w.calls {
		if call.Method == method && (addr == "" || call.Addr == addr) {
			n++
		}
	}
	return n
}

// probe is answered at once, unless the node is far.
func (w *world) probe(addr string) {
	router, took := w.router, 2*w.delay(addr)
	if reached := func() { router.Reached(w.now, addr, !w.dead[addr] && !w.paused[addr]) }; took < time.Second {
		reached()
	} else {
		w.after(took, reached)
	}
}

// task drives one operation.
type task struct {
	*world
	op route.Operation
	// read consumes what it can, and reports false if the reader is busy elsewhere.
	read        func() bool
	alarm       int
	began, took time.Duration
	ended       bool
	rows        []routetest.Row
}

func (k *task) begin(op route.Operation) *task {
	k.op, k.began = op, k.now
	k.running++
	k.after(0, k.step)
	return k
}

func (k *task) step() {
	if k.ended || k.read != nil && !k.read() {
		return
	}
	k.op.Step(k.now)
	if k.read != nil && !k.read() {
		return
	}
	for _, addr := range k.router.Probes() {
		k.probe(addr)
	}
	if k.ended = k.op.Done(); k.ended {
		k.running--
		k.took = k.now - k.began
		return
	}
	k.alarm++
	alarm := k.alarm
	k.after(k.op.Wake()-k.now, func() {
		if alarm == k.alarm {
			k.step()
		}
	})
}

// stream delivers a reply whole, whatever its reader is doing.
type stream struct {
	task *task
	call *route.Call
	reply
	sent, withdrawn, closed bool
}

func (k *task) Open(call *route.Call) route.Stream {
	k.open++
	return &stream{task: k, call: call}
}

func (k *task) Wake() { k.after(0, k.step) }

func (s *stream) Send() {
	k, call := s.task, s.call
	if s.withdrawn {
		return
	}
	s.sent, k.calls = true, append(k.calls, call)
	k.after(k.delay(call.Addr), func() {
		switch {
		case k.dead[call.Addr]:
			call.Fail(route.NotSent, errors.New("connection refused"))
			k.step()
			return
		case k.paused[call.Addr]:
		case k.serve != nil:
			s.reply = k.serve(call)
		default:
			s.reply = k.honest(call)
		}
		k.after(s.takes+k.delay(call.Addr), s.deliver)
	})
}

func (s *stream) SendAfter(pause time.Duration) {
	s.sent = false
	s.task.after(pause, s.Send)
}

func (s *stream) Withdraw() (unsent bool) {
	s.withdrawn = true
	return !s.sent
}

func (s *stream) deliver() {
	k := s.task
	switch {
	case s.closed:
		return
	case s.busy > 0:
		if s.call.Busy(k.now, s.busy) {
			return
		}
		s.call.Fail(route.Busy, errors.New("busy"))
	case len(s.frames) > 0:
		k.held, k.heldBytes = k.held+1, k.heldBytes+len(s.frames[0])
		k.mostHeld = max(k.mostHeld, k.heldBytes)
		s.call.Heard(k.now, s.report)
		s.call.Deliver(k.now, slices.Clone(s.frames[0]))
		s.frames = s.frames[1:]
		k.after(10*time.Microsecond, s.deliver)
	case s.cut:
		s.cut = false
		s.call.Fail(route.Broken, errors.New("connection reset"))
	default:
		return
	}
	k.step()
}

func (s *stream) Release(frame []byte) {
	clear(frame) // so that any later use shows
	s.task.held, s.task.heldBytes = s.task.held-1, s.task.heldBytes-len(frame)
}

func (s *stream) Close() {
	if s.closed {
		s.task.t.Error("a call was closed twice")
	}
	s.closed, s.withdrawn = true, true
	s.task.open--
}

func (w *world) startQuery(request route.Request) *task {
	k := &task{world: w}
	query := w.router.Query(k, request)
	k.read = func() bool {
		for query.Next() {
			k.rows = routetest.AppendRows(k.rows, query.Columns())
		}
		return true
	}
	return k.begin(query)
}

func (k *task) query() *route.Query { return k.op.(*route.Query) }

// expect runs a query, which must give the whole answer.
func (w *world) expect(request route.Request) *task {
	w.t.Helper()
	k := w.startQuery(request)
	w.run()
	k.check(routetest.Answer(w.cluster.Rows(), request))
	return k
}

func (k *task) check(want []routetest.Row) {
	k.t.Helper()
	if err := k.op.Err(); err != nil {
		k.t.Fatal(err)
	}
	if !slices.Equal(k.rows, want) {
		i := 0
		for i < min(len(k.rows), len(want)) && k.rows[i] == want[i] {
			i++
		}
		k.t.Fatalf("got %d rows, want %d; from row %d got %v, want %v", len(k.rows), len(want), i,
			k.rows[i:min(i+3, len(k.rows))], want[i:min(i+3, len(want))])
	}
}

func (w *world) startWrite(rows []routetest.Row, timeout time.Duration) *task {
	points := new(batch.Builder)
	for _, row := range rows {
		points.Add([]byte(row.Key()), row.Time, row.Value)
	}
	k := &task{world: w}
	return k.begin(w.router.Write(k, points, timeout))
}

func (w *world) write(rows ...routetest.Row) *task {
	k := w.startWrite(rows, 4*time.Second)
	w.run()
	return k
}

// load gives each of the feeders 0 to n-1 three meters with 40 points, and a range of its own on random nodes.
func (w *world) load(feeders int) {
	times, values := make([]int64, 40), make([]float64, 40)
	for f := range feeders {
		for m := range 3 {
			for i := range times {
				times[i], values[i] = int64(10*i), -float64(w.rand.IntN(1000))
			}
			w.cluster.Load(keys.Series{Feeder: fmt.Sprint(f), Meter: fmt.Sprint(10*f + m), Channel: "kw"}, times, values)
		}
		w.cluster.Split(feederKey(f))
		w.cluster.Move(feederKey(f))
	}
}

func feederKey(feeder int) keys.Key { return feeders(feeder, feeder).Spans[0].Start }

func feeders(first, last int) route.Request {
	return route.Request{Spans: []keys.Span{keys.Feeders(fmt.Sprint(first), fmt.Sprint(last))}, From: keys.MinTime, To: keys.MaxTime}
}

func meters(names ...string) route.Request {
	return route.Request{Meters: names, From: keys.MinTime, To: keys.MaxTime}
}

func row(feeder, meter int, time int64, value float64) routetest.Row {
	return routetest.Row{Series: keys.Series{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: "kw"}, Time: time, Value: value}
}
