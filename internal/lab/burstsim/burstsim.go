// Package burstsim simulates an outage's queries on hundreds of machines, on which every message has a price.
// Clients, read checks and overload control are the real ones. Ranges only answer, and writes are a steady
// load with a few timed pieces. So it says what a burst costs and how long it waits, and nothing of whether answers are right.
package burstsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
)

// Config is a fleet and its load.
type Config struct {
	Seed                                       uint64
	Servers, ServerCores, Clients, ClientCores int
	// Writing is the cores that writes and upkeep take on a usual server.
	Writing float64
	// Rate is the calm queries a second. The outage adds Burst times as many, after one step.
	Rate, Burst float64
	Step        time.Duration
	Steps       int
}

// Step has the outcomes of the queries that began in it, and the calls that were made in it.
type Step struct {
	Queries, Served, OnTime, Followed int
	// Checks counts envelopes of questions.
	Follows, Scans, Refusals, Hellos, Checks int
	// These are sorted. Pieces has the waits of writes for one range each.
	Waits, Pieces []time.Duration
	// These are sorted too, and have a figure for each machine.
	ServerMessages           []int
	ServersBusy, ClientsBusy []time.Duration

	length time.Duration
}

type world struct {
	Config
	rand    *rand.Rand
	now     time.Duration
	agenda  agenda
	planned int
	servers []*server
	byAddr  map[string]*server
	clients []*client
	ranges  []cluster.Route
	frames  map[int][]byte
	steps   []*Step
}

func (w *world) step() *Step { return w.steps[len(w.steps)-1] }

// Run returns a calm step, and then those of the outage.
func Run(config Config) []*Step {
	w := &world{Config: config, rand: rand.New(rand.NewPCG(config.Seed, 0)), now: time.Second, byAddr: map[string]*server{}, frames: map[int][]byte{}}
	for i := range w.Servers {
		s := w.newServer(i)
		w.servers, w.byAddr[s.addr] = append(w.servers, s), s
	}
	w.cutRanges()
	for range w.Clients {
		c := w.newClient()
		for i := 0; i < len(w.ranges); i += siblings {
			c.start(func(network route.Network) route.Operation { return c.router.Find(network, w.ranges[i].Span.Start) })
		}
		w.clients = append(w.clients, c)
	}
	w.measure(time.Second)
	w.offer(daily, w.Rate)
	w.often(float64(2*w.Servers), w.timePiece)
	w.measure(time.Second)
	first := len(w.steps)
	w.measure(w.Step)
	w.offer(outage, w.Rate*w.Burst)
	for range w.Steps {
		w.measure(w.Step)
	}
	steps := slices.Clone(w.steps[first:])
	for last := w.step(); len(last.Waits) < last.Queries; {
		w.measure(time.Second / 4)
	}
	for _, s := range steps {
		slices.Sort(s.Waits)
		slices.Sort(s.Pieces)
	}
	return steps
}

func (w *world) offer(mix []kind, rate float64) {
	w.often(rate, func() {
		k, request := w.draw(mix)
		s, began := w.step(), w.now
		s.Queries++
		w.clients[w.rand.IntN(w.Clients)].query(request, k.reading, func(q *read.Query) {
			if s.Waits = append(s.Waits, w.now-began); q.Err() != nil {
				return
			}
			if s.Served++; w.now-began <= k.allowed() {
				s.OnTime++
			}
			if q.Trace().Followed {
				s.Followed++
			}
		})
	})
}

func (w *world) timePiece() {
	s, began := w.step(), w.now
	at := len(s.Pieces)
	s.Pieces = append(s.Pieces, timeout)
	w.servers[w.rand.IntN(w.Servers)/4*4].write(&w.ranges[w.rand.IntN(len(w.ranges))], 0, func() { s.Pieces[at] = w.now - began })
}

func (w *world) measure(length time.Duration) {
	s := &Step{length: length}
	w.steps = append(w.steps, s)
	for _, m := range w.servers {
		s.ServerMessages, s.ServersBusy = append(s.ServerMessages, -m.messages), append(s.ServersBusy, -m.busy)
	}
	for _, m := range w.clients {
		s.ClientsBusy = append(s.ClientsBusy, -m.busy)
	}
	w.pass(length)
	for i, m := range w.servers {
		s.ServerMessages[i], s.ServersBusy[i] = s.ServerMessages[i]+m.messages, s.ServersBusy[i]+m.busy
	}
	for i, m := range w.clients {
		s.ClientsBusy[i] += m.busy
	}
	slices.Sort(s.ServerMessages)
	slices.Sort(s.ServersBusy)
	slices.Sort(s.ClientsBusy)
}

// Percentile takes sorted figures.
func Percentile[T any](of []T, percent int) T { return of[(len(of)-1)*percent/100] }

// String gives counts for a second, and pairs of the median and the most.
func (s *Step) String() string {
	share := func(n int) float64 { return 100 * float64(n) / float64(s.Queries) }
	rate := func(n int) int { return int(float64(n) / s.length.Seconds()) }
	busy := func(of []time.Duration) string {
		return fmt.Sprintf("%d/%d%%", 100*Percentile(of, 50)/s.length, 100*Percentile(of, 100)/s.length)
	}
	return fmt.Sprintf("served %5.1f%%, on time %5.1f%%, copies %2.0f%%, p50 %d p99 %d ms; piece p99 %d ms; follows %d scans %d refusals %d hellos %d checks %d; messages %d/%d; servers %s clients %s",
		share(s.Served), share(s.OnTime), share(s.Followed), Percentile(s.Waits, 50).Milliseconds(), Percentile(s.Waits, 99).Milliseconds(), Percentile(s.Pieces, 99).Milliseconds(),
		rate(s.Follows), rate(s.Scans), rate(s.Refusals), rate(s.Hellos), rate(s.Checks),
		rate(Percentile(s.ServerMessages, 50)), rate(Percentile(s.ServerMessages, 100)), busy(s.ServersBusy), busy(s.ClientsBusy))
}
