package treesim

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/tree"
)

// Idle is what a machine sends when nothing happens.
type Idle struct {
	// Messages and Bytes are a second.
	Messages Spread `json:"messages"`
	Bytes    Spread `json:"bytes"`
	// Peers is the machines other than partners that it exchanged anything with, over idleTime.
	Peers Spread `json:"peers"`
	// Routes is the size of its table.
	Routes Spread `json:"routes"`
}

const idleTime = 30 * time.Second

func (w *world) measureIdle() Idle {
	messages, bytes, peers := map[*machine]float64{}, map[*machine]float64{}, peerSets{}
	w.watch = func(p packet) {
		messages[p.from] += 1 / idleTime.Seconds()
		bytes[p.from] += float64(len(encode(p.message))) / idleTime.Seconds()
		peers.meet(p.from, p.to)
	}
	w.run(idleTime)
	w.watch = nil
	each := func(value func(*machine) float64) Spread {
		var values []float64
		for _, m := range w.running() {
			values = append(values, value(m))
		}
		return spreadOf(values)
	}
	return Idle{
		Messages: each(func(m *machine) float64 { return messages[m] }),
		Bytes:    each(func(m *machine) float64 { return bytes[m] }),
		Peers:    peers.spread(w.running()),
		Routes:   each(func(m *machine) float64 { return float64(m.tree.Known()) }),
	}
}

// Join is the cost for a new machine to find its place, up to its first offer to a heavy range.
type Join struct {
	// Hops counts the machines it asked; Messages, the questions, answers and the offer.
	Hops     Spread `json:"hops"`
	Messages Spread `json:"messages"`
	Seconds  Spread `json:"seconds"`
	Failed   int    `json:"failed"`
}

func (w *world) measureJoins(n int) Join {
	type progress struct {
		hops, messages float64
		offeredAfter   time.Duration
	}
	start := w.now
	joiners := map[*machine]*progress{}
	var order []*machine
	for range n {
		m := w.join(w.rand.IntN(len(w.ring)))
		joiners[m], order = &progress{}, append(order, m)
	}
	waiting := n
	w.watch = func(p packet) {
		j, m := joiners[p.from], p.message
		if j == nil || j.offeredAfter > 0 {
			return
		}
		if m.Query != nil || m.Report != nil && m.Report.Summary == nil {
			j.hops++
			j.messages += 2
		} else if m.Offer != nil {
			j.messages++
			j.offeredAfter = w.now - start
			waiting--
		}
	}
	w.runUntil(30*time.Second, tickEvery, func() bool { return waiting == 0 })
	w.watch = nil
	var hops, messages, seconds []float64
	for _, m := range order {
		j := joiners[m]
		hops, messages, seconds = append(hops, j.hops), append(messages, j.messages), append(seconds, j.offeredAfter.Seconds())
		w.switchOff(m, false)
	}
	return Join{Hops: spreadOf(hops), Messages: spreadOf(messages), Seconds: spreadOf(seconds), Failed: waiting}
}

// Handover is the tree's cost when a machine's seats all go to another, which
// is the bulk of both a leave and a join.
type Handover struct {
	Seats int `json:"seats"`
	// Messages counts those that mention a moved range, and Machines their receivers.
	Messages int `json:"messages"`
	Machines int `json:"machines"`
	// Hops is the longest chain of messages by which the news reached a machine.
	Hops int `json:"hops"`
}

func (w *world) measureHandover() Handover {
	old := w.anyRunning()
	h := Handover{Seats: len(old.held)}
	// distance is how many hops from a moved range each machine has heard of it.
	distance := map[cluster.RangeID]map[*machine]int{}
	for _, s := range old.held {
		distance[s.ID] = map[*machine]int{}
	}
	reached := map[*machine]bool{}
	w.watch = func(p packet) {
		mentioned := false
		for _, id := range mentions(p.message) {
			if d := distance[id]; d != nil {
				mentioned = true
				_, heard := d[p.to]
				if !heard && !slices.ContainsFunc(p.to.held, func(s *span) bool { return s.ID == id }) {
					d[p.to] = d[p.from] + 1
					h.Hops = max(h.Hops, d[p.to])
				}
			}
		}
		if mentioned {
			h.Messages++
			reached[p.to] = true
		}
	}
	w.replace(old, false, 2*time.Second)
	w.run(5 * time.Second)
	w.watch = nil
	h.Machines = len(reached)
	return h
}

func mentions(m *tree.Message) []cluster.RangeID {
	var ids []cluster.RangeID
	for _, n := range m.Notes {
		ids = append(ids, n.From, n.To)
		for _, r := range n.Links {
			ids = append(ids, r.ID)
		}
	}
	return ids
}
