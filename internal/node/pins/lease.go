package pins

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

func (t *Table) keep(request *protocol.PinRequest) {
	t.seats.EndHold(request.Query)
	t.drop(func(s *set) bool {
		if s.query != request.Query {
			return false
		}
		s.until = t.now + protocol.PinLease
		s.keepOnly(request.Spans)
		return len(s.pins) == 0
	})
}

func (t *Table) drop(ends func(*set) bool) {
	t.sets = slices.DeleteFunc(t.sets, func(s *set) bool {
		if s.ended = ends(s); s.ended {
			s.keepOnly(nil)
		}
		return s.ended
	})
}

func (s *set) keepOnly(spans keys.Spans) {
	s.pins = slices.DeleteFunc(s.pins, func(p pin) bool {
		gone := len(spans.Near(p.span)) == 0
		if gone && p.grant != nil {
			p.grant.Store.Unpin()
		}
		return gone
	})
}

// review ends the leases that have run out, and the pins that would keep erased points for too long.
func (t *Table) review() {
	t.drop(func(s *set) bool { return t.now >= s.until })
	for _, s := range t.sets {
		for i := range s.pins {
			p := &s.pins[i]
			if p.grant == nil {
				continue
			}
			if erasure := p.grant.Store.Delays(t.now); erasure != nil && t.now >= erasure.At+t.limits.Erasure {
				p.giveUp(t.describe(erasure))
			}
		}
	}
}

// GiveUpAll ends every pin. Their scans are told the reason.
func (t *Table) GiveUpAll(reason string) {
	for _, s := range t.sets {
		for i := range s.pins {
			if p := &s.pins[i]; p.grant != nil {
				p.giveUp(reason)
			}
		}
	}
}

func (p *pin) giveUp(reason string) {
	p.grant.Store.Unpin()
	p.grant, p.reason = nil, reason
}

func (t *Table) describe(erasure *store.Erasure) string {
	ago, deleted := (t.now - erasure.At).Round(time.Second), &erasure.Selection
	if deleted.Empty() {
		return fmt.Sprintf("has given up the query's pins, since it handed their keys to another node %s ago, and a delete would not reach them; ask again", ago)
	}
	times := ""
	if deleted.From != keys.MinTime || deleted.To != keys.MaxTime {
		times = fmt.Sprintf(", from %s to %s,", keys.TimeText(deleted.From), keys.TimeText(deleted.To))
	}
	return fmt.Sprintf("has given up the query's pins, since they kept the bytes that a delete of %s%s erased %s ago; ask again, or for less at a time", deleted.Span, times, ago)
}
