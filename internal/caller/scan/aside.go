package scan

import (
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

// Aside is a scan that an operation makes beside its main work. It is never let in by itself, and is its own Sink.
type Aside struct {
	Group
	Scan *Scan
	// Strict means that a gap dooms it. Otherwise it goes on, and lists them in Gaps.
	Strict bool
	Gaps   []Gap
	// Losses, if not nil, collects those that the gaps come from. One gap may cover several.
	Losses map[LossID]bool
	// times spare it the gaps of others. The zero value spares none.
	times keys.Selection
}

// NewAside returns one with no scan yet.
func NewAside(router *route.Router, net route.Network) *Aside {
	a := &Aside{Group: Group{Env: route.Env{Router: router, Net: net}}}
	a.Sink = a
	return a
}

// Aside returns one that asks as e does, but for the settled view.
func (e *Group) Aside() *Aside {
	a := NewAside(e.Router, e.Net)
	a.Outages, a.Background, a.AheadOf = e.Outages, e.Background, e.AheadOf
	return a
}

// Inquire makes it the scan of an inquiry about some times and channels.
func (a *Aside) Inquire(within keys.Selection, inquiry *Inquiry) *Aside {
	a.times = within
	a.Scan, _ = a.NewInquiry(within, inquiry)
	return a
}

// Read takes a step of the operation that it is beside, and calls each at every block or record that has come, until that returns false.
func (a *Aside) Read(parent *route.Env, each func() (goOn bool)) Progress {
	a.Begin(parent.Now)
	a.Scan.Step()
	state := a.Scan.Next()
	for ; state == Ready; state = a.Scan.Next() {
		if !each() {
			return Ready
		}
	}
	parent.WakeAt = min(parent.WakeAt, a.WakeAt)
	return state
}

// Unread returns the first gap that is no loss, or nil.
func (a *Aside) Unread() *Gap {
	if at := slices.IndexFunc(a.Gaps, func(gap Gap) bool { return !gap.Lost }); at >= 0 {
		return &a.Gaps[at]
	}
	return nil
}

// Skip implements Sink.
func (a *Aside) Skip(gap Gap) bool {
	if gap.Spares(a.times) {
		return true
	}
	if a.Strict {
		a.Doom(gap.AsError())
		return false
	}
	if a.Losses != nil {
		a.Losses[gap.Loss] = true
	}
	a.Gaps = AddGap(a.Gaps, gap, false)
	return true
}

// Open implements Sink.
func (a *Aside) Open(*Frame) {}

// TakeEntries implements Sink.
func (a *Aside) TakeEntries([]byte) {}

// UnnamedFirst implements Sink.
func (a *Aside) UnnamedFirst() bool { return false }
