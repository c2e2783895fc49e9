package tickets

import (
	"maps"
	"slices"
	"sync"
	"time"

	"meterline/internal/caller/gather"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// maxSpares bounds the tickets that are kept for one span.
const maxSpares = 64

// A courier hands a spare ticket on for stockBeats. It must then have time to come back.
const stockBeats = 5

// spareLife is how long a spare ticket is used. An older one would have its wave compared with too many later writes.
func spareLife(pace time.Duration) time.Duration { return 8 * pace }

// spares keeps the tickets that have come with gatherers' answers. Each is used once.
type spares struct {
	mu sync.Mutex
	// Each list ends with the newest.
	kept    map[spot][]spare
	sweptAt time.Duration
}

// spot is a span at one gatherer.
type spot struct {
	span keys.Span
	addr string
}

type spare struct {
	ticket receipts.Ticket
	at     time.Duration
}

func (s *spares) keep(at spot, ticket receipts.Ticket, now time.Duration) {
	if ticket.Gatherer == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if longest := spareLife(protocol.MaxWavePace); s.kept == nil {
		s.kept = map[spot][]spare{}
	} else if now > s.sweptAt+longest {
		maps.DeleteFunc(s.kept, func(_ spot, list []spare) bool { return len(list) == 0 || now > list[len(list)-1].at+longest })
		s.sweptAt = now
	}
	list := s.kept[at]
	s.kept[at] = append(list[max(0, len(list)+1-maxSpares):], spare{ticket, now})
}

// takeOldest returns the first to have come since a time. So a stock that has once been enough for a busy beat is kept up.
// It is given the newest one's date, which knows of later entries, since a wave goes by the oldest of its members'.
func (s *spares) takeOldest(at spot, since time.Duration) receipts.Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := s.kept[at]
	first := slices.IndexFunc(list, func(s spare) bool { return s.at >= since })
	if first < 0 {
		return receipts.Ticket{}
	}
	s.kept[at] = list[first+1:]
	ticket, newest := list[first].ticket, list[len(list)-1].ticket
	if ticket.Gatherer == newest.Gatherer {
		ticket.Date = max(ticket.Date, newest.Date)
	}
	return ticket
}

// take returns the newest, unless it came before a time.
func (s *spares) take(at spot, since time.Duration) receipts.Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := s.kept[at]
	if len(list) == 0 || list[len(list)-1].at < since {
		return receipts.Ticket{}
	}
	s.kept[at] = list[:len(list)-1]
	return list[len(list)-1].ticket
}

// FromStock implements gather.FormerGatherer. A courier keeps the spare tickets for its next writes, since one sender has too few to have any in hand.
func (g *Gatherer) FromStock(now time.Duration, addr string, item *protocol.ParcelItem) *protocol.GatherReply {
	if len(item.Request.Batch) > 0 || item.Begun {
		return nil
	}
	if ticket := g.stock.takeOldest(spot{item.Request.Span, addr}, now-stockBeats*gather.TempoOf(&item.Request).Pace); ticket != noTicket {
		return &protocol.GatherReply{Spare: ticket}
	}
	return nil
}

// Stock implements gather.FormerGatherer.
func (g *Gatherer) Stock(addr string, span keys.Span, reply *protocol.GatherReply) {
	g.stock.keep(spot{span, addr}, reply.Spare, g.clock())
}
