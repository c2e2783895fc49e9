// Package callertest runs a client's operations against the model cluster of package routetest.
package callertest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// World runs operations against a model cluster on a simulated network and clock.
type World struct {
	T       testing.TB
	Rand    *rand.Rand
	Cluster *routetest.Cluster
	Caller  *caller.Caller
	Addrs   []string
	Time    time.Duration
	Events  []event
	// A dead node refuses connections, and a paused one takes calls and never answers.
	Dead, Paused map[string]bool
	// Serve, if set, answers in the cluster's place. A reply that lacks its last frame stalls.
	Serve func(call *route.Call) Reply
	// Delay is one network leg.
	Delay func(addr string) time.Duration
	Calls []*route.Call
	// OpenCalls counts unclosed calls, and Held unreleased frames. MostHeld is the most that heldBytes has been.
	OpenCalls, Held, heldBytes, MostHeld int
	running                              int
}

// Reply is what a node does with a call.
type Reply struct {
	Frames [][]byte
	// Cut breaks the connection after the frames.
	Cut bool
	// Busy, unless zero, refuses the call for so long.
	Busy   time.Duration
	Report flow.Report
	// Takes is how long the node works on it.
	Takes time.Duration
}

type event struct {
	At time.Duration
	do func()
}

// NewWorld has a client, and so many nodes with no points.
func NewWorld(t testing.TB, seed uint64, nodes int) *World {
	w := &World{T: t, Rand: rand.New(rand.NewPCG(seed, 2)), Dead: map[string]bool{}, Paused: map[string]bool{}}
	for i := range nodes {
		w.Addrs = append(w.Addrs, fmt.Sprintf("host%d:1", i))
	}
	w.Cluster = routetest.New(seed, w.Addrs)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 7, 200
	w.Delay = func(string) time.Duration { return 100 * time.Microsecond }
	w.RestartClient(route.Config{})
	t.Cleanup(func() {
		if w.OpenCalls != 0 || w.Held != 0 || len(w.Cluster.Faults()) > 0 {
			t.Errorf("%d calls left open, %d frames not released, protocol faults %q", w.OpenCalls, w.Held, w.Cluster.Faults())
		}
	})
	return w
}

// RestartClient replaces the client by one that knows nothing.
func (w *World) RestartClient(config route.Config) {
	config.Rand = rand.New(rand.NewPCG(w.Rand.Uint64(), 3))
	if config.Seeds == nil {
		config.Seeds = w.Addrs[:2]
	}
	w.Caller = caller.New(config)
}

// After schedules an event.
func (w *World) After(delay time.Duration, do func()) {
	at := w.Time + max(delay, 0)
	i, _ := slices.BinarySearchFunc(w.Events, at+1, func(e event, at time.Duration) int { return int(e.At - at) })
	w.Events = slices.Insert(w.Events, i, event{at, do})
}

// RunWhile runs events for as long as busy holds.
func (w *World) RunWhile(busy func() bool) {
	for steps := 0; len(w.Events) > 0 && busy(); steps++ {
		if steps > 5e6 {
			w.T.Fatalf("still busy at %s", w.Time)
		}
		next := w.Events[0]
		w.Events, w.Time = w.Events[1:], next.At
		next.do()
	}
}

// Run goes on until all operations have ended.
func (w *World) Run() { w.RunWhile(func() bool { return w.running > 0 }) }

// Sleep lets some time pass.
func (w *World) Sleep(d time.Duration) {
	awake := false
	w.After(d, func() { awake = true })
	w.RunWhile(func() bool { return !awake })
}

// Honest returns the cluster's own reply.
func (w *World) Honest(call *route.Call) Reply {
	return Reply{Frames: w.Cluster.Handle(call.Addr, call.Method, call.Request)}
}

// Count returns how many calls have gone to a node, or to any if addr is empty.
func (w *World) Count(method protocol.Method, addr string) (n int) {
	for _, call := range w.Calls {
		if call.Method == method && (addr == "" || call.Addr == addr) {
			n++
		}
	}
	return n
}

// Probe is answered at once, unless the node is far.
func (w *World) Probe(addr string) {
	router, took := w.Caller, 2*w.Delay(addr)
	if reached := func() { router.Reached(w.Time, addr, !w.Dead[addr] && !w.Paused[addr]) }; took < time.Second {
		reached()
	} else {
		w.After(took, reached)
	}
}

// Task drives one operation.
type Task struct {
	*World
	Op route.Operation
	// Read consumes what it can, and reports false if the reader is busy elsewhere.
	Read        func() bool
	alarm       int
	Began, Took time.Duration
	Ended       bool
	Rows        []routetest.Row
}

// Begin starts to drive an operation.
func (k *Task) Begin(op route.Operation) *Task {
	k.Op, k.Began = op, k.Time
	k.running++
	k.After(0, k.Step)
	return k
}

// Step steps the operation, and schedules the next step.
func (k *Task) Step() {
	if k.Ended || k.Read != nil && !k.Read() {
		return
	}
	k.Op.Step(k.Time)
	if k.Read != nil && !k.Read() {
		return
	}
	for _, addr := range k.Caller.Probes() {
		k.Probe(addr)
	}
	if k.Ended = k.Op.Done(); k.Ended {
		k.running--
		k.Took = k.Time - k.Began
		return
	}
	k.alarm++
	alarm := k.alarm
	k.After(k.Op.Wake()-k.Time, func() {
		if alarm == k.alarm {
			k.Step()
		}
	})
}

// stream delivers a reply whole, whatever its reader is doing.
type stream struct {
	task *Task
	call *route.Call
	Reply
	sent, withdrawn, closed bool
}

// Open implements route.Network.
func (k *Task) Open(call *route.Call) route.Stream {
	k.OpenCalls++
	return &stream{task: k, call: call}
}

// Wake implements route.Network.
func (k *Task) Wake() { k.After(0, k.Step) }

func (s *stream) Send() {
	k, call := s.task, s.call
	if s.withdrawn {
		return
	}
	s.sent, k.Calls = true, append(k.Calls, call)
	k.After(k.Delay(call.Addr), func() {
		switch {
		case k.Dead[call.Addr]:
			call.Fail(route.NotSent, errors.New("connection refused"))
			k.Step()
			return
		case k.Paused[call.Addr]:
		case k.Serve != nil:
			s.Reply = k.Serve(call)
		default:
			s.Reply = k.Honest(call)
		}
		k.After(s.Takes+k.Delay(call.Addr), s.deliver)
	})
}

func (s *stream) SendAfter(pause time.Duration) {
	s.sent = false
	s.task.After(pause, s.Send)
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
	case s.Busy > 0:
		if s.call.Busy(k.Time, s.Busy) {
			return
		}
		s.call.Fail(route.Busy, errors.New("busy"))
	case len(s.Frames) > 0:
		k.Held, k.heldBytes = k.Held+1, k.heldBytes+len(s.Frames[0])
		k.MostHeld = max(k.MostHeld, k.heldBytes)
		s.call.Heard(k.Time, s.Report)
		s.call.Deliver(k.Time, slices.Clone(s.Frames[0]))
		s.Frames = s.Frames[1:]
		k.After(10*time.Microsecond, s.deliver)
	case s.Cut:
		s.Cut = false
		s.call.Fail(route.Broken, errors.New("connection reset"))
	default:
		return
	}
	k.Step()
}

func (s *stream) Release(frame []byte) {
	clear(frame) // so that any later use shows
	s.task.Held, s.task.heldBytes = s.task.Held-1, s.task.heldBytes-len(frame)
}

func (s *stream) Close() {
	if s.closed {
		s.task.T.Error("a call was closed twice")
	}
	s.closed, s.withdrawn = true, true
	s.task.OpenCalls--
}

// StartQuery begins one whose rows the task collects.
func (w *World) StartQuery(request read.Request) *Task {
	k := &Task{World: w}
	query := w.Caller.Query(k, request)
	k.Read = func() bool {
		for query.Next() {
			k.Rows = routetest.AppendRows(k.Rows, query.Columns())
		}
		return true
	}
	return k.Begin(query)
}

// Query returns the task's operation, which must be one.
func (k *Task) Query() *read.Query { return k.Op.(*read.Query) }

// Expect runs a query, which must give the whole answer.
func (w *World) Expect(request read.Request) *Task {
	w.T.Helper()
	k := w.StartQuery(request)
	w.Run()
	k.Check(routetest.Answer(w.Cluster.Rows(), request))
	return k
}

// Check fails the test unless the query has given just those rows. A partial one may have gaps.
func (k *Task) Check(want []routetest.Row) {
	k.T.Helper()
	if _, err := k.Query().Outcome(); err != nil {
		k.T.Fatal(err)
	}
	if !slices.Equal(k.Rows, want) {
		i := 0
		for i < min(len(k.Rows), len(want)) && k.Rows[i] == want[i] {
			i++
		}
		k.T.Fatalf("got %d rows, want %d; from row %d got %v, want %v", len(k.Rows), len(want), i,
			k.Rows[i:min(i+3, len(k.Rows))], want[i:min(i+3, len(want))])
	}
}

// StartWrite begins a write of some rows.
func (w *World) StartWrite(rows []routetest.Row, timeout time.Duration) *Task {
	points := new(batch.Builder)
	for _, row := range rows {
		points.Add([]byte(row.Key()), row.Time, row.Value)
	}
	k := &Task{World: w}
	return k.Begin(w.Caller.Write(k, points, timeout))
}

func (w *World) Write(rows ...routetest.Row) *Task {
	k := w.StartWrite(rows, 4*time.Second)
	w.Run()
	return k
}

// Load gives each of the feeders 0 to n-1 three meters with 40 points, and a range of its own on random nodes.
func (w *World) Load(feeders int) {
	times, values := make([]int64, 40), make([]float64, 40)
	for f := range feeders {
		for m := range 3 {
			for i := range times {
				times[i], values[i] = int64(10*i), -float64(w.Rand.IntN(1000))
			}
			w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(f), Meter: fmt.Sprint(10*f + m), Channel: "kw"}, times, values)
		}
		w.Cluster.Split(FeederKey(f))
		w.Cluster.Move(FeederKey(f))
	}
}

// FeederKey returns a feeder's first key.
func FeederKey(feeder int) keys.Key { return Feeders(feeder, feeder).Spans[0].Start }

// Feeders asks for all points of some.
func Feeders(first, last int) read.Request {
	return read.Request{Spans: []keys.Span{keys.Feeders(fmt.Sprint(first), fmt.Sprint(last))}, From: keys.MinTime, To: keys.MaxTime}
}

// Meters asks for all points of some.
func Meters(names ...string) read.Request {
	return read.Request{Meters: names, From: keys.MinTime, To: keys.MaxTime}
}

// Row returns a point of channel kw.
func Row(feeder, meter int, time int64, value float64) routetest.Row {
	return routetest.Row{Series: keys.Series{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: "kw"}, Time: time, Value: value}
}

// WantError fails the test unless an error is of a kind, and has some words.
func WantError(t *testing.T, err, kind error, words ...string) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got %v, want %v", err, kind)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			t.Errorf("%q does not mention %q", err, word)
		}
	}
}

// Kill has some nodes refuse connections.
func (w *World) Kill(nodes ...int) {
	for _, node := range nodes {
		w.Dead[w.Addrs[node]] = true
	}
}

// WarmWorld has four feeders, each a range, on ten nodes. Feeder 2 is alone on
// nodes 5 to 9, and the client knows the way to all.
func WarmWorld(t *testing.T) *World {
	w := NewWorld(t, 1, 10)
	w.Load(4)
	for f := range 4 {
		w.Cluster.Move(FeederKey(f), 0, 1, 2, 3, 4)
	}
	w.Cluster.Move(FeederKey(2), 5, 6, 7, 8, 9)
	w.Expect(Feeders(0, 3))
	for range 100 { // so that the hedging delay settles
		w.StartQuery(read.Request{Spans: Feeders(0, 3).Spans, From: -2, To: -1})
		w.Run()
	}
	w.Calls = nil
	return w
}

// WantSavedOnce fails the test unless the write has saved each row once.
func (k *Task) WantSavedOnce(rows ...routetest.Row) {
	k.T.Helper()
	if err := k.Op.Err(); err != nil {
		k.T.Fatal(err)
	}
	for _, row := range rows {
		if saves := k.Cluster.Saves(row.Value); saves != 1 {
			k.T.Fatalf("%v was saved %d times", row, saves)
		}
	}
}
