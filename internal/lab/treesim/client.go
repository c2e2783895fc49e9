package treesim

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// client drives the product's search. The cluster stands still during a search,
// and a machine that is off never answers, which is the costly way to be down.
type client struct {
	world  *world
	router *caller.Caller
	now    time.Duration
	calls  []*route.Call
	// asked is the machines that the last search called.
	asked []*machine
}

func (w *world) newClient(seeds ...*machine) *client {
	config := route.Config{Rand: w.newRand(), MaxRoutes: w.Ranges}
	for _, m := range seeds {
		config.Seeds = append(config.Seeds, m.node.Addr)
	}
	return &client{world: w, router: caller.New(config)}
}

func (c *client) Open(call *route.Call) route.Stream { return stream{c, call} }

func (c *client) Wake() {}

// stream is a call that is answered at the next step.
type stream struct {
	client *client
	call   *route.Call
}

func (s stream) Send()                   { s.client.calls = append(s.client.calls, s.call) }
func (s stream) SendAfter(time.Duration) { s.Send() }
func (stream) Withdraw() bool            { return false }
func (stream) Release([]byte)            {}
func (stream) Close()                    {}

// find searches for a key in s, and reports whether a seat of s answered for it.
// Every call is a hop: the first, the last, and those to machines that are off.
func (c *client) find(s *span) (hops int, ok bool) {
	c.asked = c.asked[:0]
	op := c.router.Find(c, s.Span.Start.Next())
	for op.Step(c.now); !op.Done(); op.Step(c.now) {
		wake := max(op.Wake(), c.now+latency)
		for _, call := range c.calls {
			if c.answer(call) {
				wake = c.now + latency
			}
		}
		c.calls, c.now = c.calls[:0], wake
	}
	if err := op.Err(); !errors.Is(err, route.ErrUnavailable) {
		must(err)
	}
	return op.Trace().Hops, op.Found().Confirmed && op.Found().Route.ID == s.ID
}

func (c *client) answer(call *route.Call) bool {
	m := c.world.byAddr[call.Addr]
	if !slices.Contains(c.asked, m) {
		c.asked = append(c.asked, m)
	}
	if m.tree == nil || m.side != 0 {
		return false
	}
	var request protocol.LocateRequest
	_, err := request.UnmarshalMsg(call.Request)
	must(err)
	reply := m.tree.Locate(request.Key)
	frame, err := reply.MarshalMsg(nil)
	must(err)
	call.Deliver(c.now+latency, frame)
	return true
}

// Searches sums up many searches.
type Searches struct {
	Hops Spread `json:"hops"`
	// Failed counts those that no seat of the right range answered.
	Failed int `json:"failed"`
	// Avoidable counts those that went on although their first hop was to a running seat of the range.
	Avoidable int `json:"avoidable"`
	// OneHop and Busiest are shares of all searches: those that took one hop,
	// and those seen by the machine that saw most.
	OneHop  float64 `json:"one_hop"`
	Busiest float64 `json:"busiest"`
}

type tally struct {
	hops              []float64
	failed, avoidable int
	seen              map[*machine]int
}

func (t *tally) add(hops int, ok bool, asked []*machine) {
	if t.seen == nil {
		t.seen = map[*machine]int{}
	}
	t.hops = append(t.hops, float64(hops))
	if !ok {
		t.failed++
	}
	for _, m := range asked {
		t.seen[m]++
	}
}

func (t *tally) search(c *client, s *span) {
	hops, ok := c.find(s)
	t.add(hops, ok, c.asked)
	if hops > 1 && c.asked[0].tree != nil && slices.Contains(s.on, c.asked[0]) {
		t.avoidable++
	}
}

func (t *tally) result() Searches {
	r := Searches{Hops: spreadOf(t.hops), Failed: t.failed, Avoidable: t.avoidable}
	n := float64(len(t.hops))
	for _, hops := range t.hops {
		if hops == 1 {
			r.OneHop++
		}
	}
	for _, seen := range t.seen {
		r.Busiest = max(r.Busiest, float64(seen)/n)
	}
	r.OneHop /= max(n, 1)
	return r
}

// coldSearches has a new client look for each target, starting at a random machine.
func (w *world) coldSearches(t *tally, targets []*span) *tally {
	for _, s := range targets {
		seed := w.anyRunning()
		for seed.side != 0 {
			seed = w.anyRunning()
		}
		t.search(w.newClient(seed), s)
	}
	return t
}

// sample draws n ranges that have a running seat.
func (w *world) sample(n int) []*span {
	var drawn []*span
	for len(drawn) < n {
		if s := w.spans[w.rand.IntN(len(w.spans))]; s != nil && !dead(s) {
			drawn = append(drawn, s)
		}
	}
	return drawn
}

// Spread describes a set of measurements.
type Spread struct {
	Mean float64 `json:"mean"`
	P99  float64 `json:"p99"`
	Max  float64 `json:"max"`
}

func spreadOf(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return Spread{Mean: sum / float64(len(values)), P99: values[len(values)*99/100], Max: values[len(values)-1]}
}
