package gather

import (
	"sync"
	"time"

	"meterline/internal/wire/protocol"
)

const (
	// GaugeEvery is about how often Gauge is to be called.
	GaugeEvery = 250 * time.Millisecond
	// A node is short of time with under shortIdle of its cores idle, or if its timers are shortStall late on average. One pause is not enough for that.
	shortIdle, shortStall = 0.1, GaugeEvery / 6
	// With under busyIdle it could take on no other's span.
	busyIdle = 0.2
)

// shortage is a node's judgement of whether it has the time to carry and gather. Any goroutine may use it.
type shortage struct {
	mu sync.Mutex
	// These are moving averages, over about half a second and two seconds.
	busy  float64
	stall time.Duration
}

// Gauge takes the share of the machine's cores that has lately been idle, and how late the call is.
func (g *Gatherer) Gauge(idle float64, late time.Duration) {
	s := &g.shortage
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy += (1 - idle - s.busy) / 2
	s.stall += (min(max(late, 0), GaugeEvery) - s.stall) / 8
}

// tellShortage keeps senders from trying other couriers in an overload, which would only add their first calls to it.
func (g *Gatherer) tellShortage(frame *protocol.ParcelReply) {
	own := g.shortage.get()
	if own.IsDire() && !g.standings.haveRoom(g.clock()) {
		own = protocol.AllShort
	}
	if own != 0 {
		_ = frame.Short.Set(atVersion7, own)
	}
}

// get returns zero if the node has time.
func (s *shortage) get() protocol.Shortage {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.busy > 1-shortIdle:
		return protocol.FullCores
	case s.stall > shortStall:
		return protocol.Stalls
	case s.busy > 1-busyIdle:
		return protocol.BusyCores
	}
	return 0
}
