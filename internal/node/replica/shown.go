package replica

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// DebtPatience is how long a scan waits for a debt. One that has stood for longer is overdue, and scans that meet it are refused.
const DebtPatience = time.Second

// shown is the part of a seat's state that open scans look at, on other goroutines. It never changes.
type shown struct {
	turns  *turns.Record
	expiry protocol.Expiry
	span   keys.Span
	epoch  uint64
	// replaced is closed once the seat shows another.
	replaced chan struct{}
}

// arrival is when a seat first saw a debt.
type arrival struct {
	index uint64
	at    time.Duration
}

func (s *seat) showToScans() {
	held, d := s.state.Erased.Retention, &s.state.Descriptor
	now, old := shown{turns: s.state.Turns, expiry: protocol.Expiry{Version: held.Version, Oldest: held.Oldest()}, span: d.Span, epoch: d.Epoch}, s.shown.Load()
	if old != nil {
		if now.replaced = old.replaced; now == *old {
			return
		}
		defer close(old.replaced)
	}
	now.replaced = make(chan struct{})
	s.shown.Store(new(now))

	unpaid := now.turns.Unpaid()
	s.debtsSeen = slices.DeleteFunc(s.debtsSeen, func(seen arrival) bool { return !slices.Contains(unpaid, seen.index) })
	for _, index := range unpaid {
		if len(s.debtsSeen) == 0 || s.debtsSeen[len(s.debtsSeen)-1].index < index {
			s.debtsSeen = append(s.debtsSeen, arrival{index, s.host.now})
		}
	}
}

// overdue returns the index of the latest debt that is, or zero.
func (s *seat) overdue() (index uint64) {
	for _, seen := range s.debtsSeen {
		if s.host.now-seen.at >= DebtPatience {
			index = seen.index
		}
	}
	return index
}

// frozen returns a grant whose seat seems never to change, and so never to pay a debt.
func (g ReadGrant) frozen() *ReadGrant {
	last := g.shown.Load()
	g.shown, g.Overdue = new(atomic.Pointer[shown]), math.MaxUint64
	g.shown.Store(last)
	return &g
}

// Expiry is like Turns, for the retention.
func (g *ReadGrant) Expiry() protocol.Expiry { return g.shown.Load().expiry }

// Turns returns the range's record, for use with a scan that is open. It is no older than any point that the scan has read so far.
func (g *ReadGrant) Turns() *turns.Record { return g.shown.Load().turns }

// Paid reports whether some debts are known to be paid within a span. If they may yet be, it returns a channel that is closed when there is news.
func (g *ReadGrant) Paid(debts []uint64, span keys.Span) (paid bool, news <-chan struct{}) {
	now := g.shown.Load()
	switch {
	case now.epoch != g.Route.Epoch || !now.span.Covers(span): // each half of a split pays its own part
		return false, nil
	case !slices.ContainsFunc(now.turns.Debts, func(d turns.Debt) bool { return slices.Contains(debts, d.Index) }):
		return true, nil
	case debts[0] <= g.Overdue:
		return false, nil
	}
	return false, now.replaced
}
