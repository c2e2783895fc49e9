package treesim

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// shape is the true tree, worked out from the levels with none of the product's code.
type shape struct {
	spans  []*span // those that exist, in key order
	parent []int   // -1 for the root
	height int
}

func (w *world) shape() shape {
	var sh shape
	var chain []int // the last range and its ancestors
	for _, s := range w.spans {
		if s == nil {
			continue
		}
		for len(chain) > 0 && sh.spans[chain[len(chain)-1]].Level <= s.Level {
			chain = chain[:len(chain)-1]
		}
		parent := -1
		if len(chain) > 0 {
			parent = chain[len(chain)-1]
		}
		chain = append(chain, len(sh.spans))
		sh.spans, sh.parent = append(sh.spans, s), append(sh.parent, parent)
		sh.height = max(sh.height, len(chain))
	}
	return sh
}

// edges visits each range with its parent and with the range before it.
func (sh shape) edges(visit func(a, b *span)) {
	for i := 1; i < len(sh.spans); i++ {
		visit(sh.spans[i], sh.spans[sh.parent[i]])
		visit(sh.spans[i], sh.spans[i-1])
	}
}

// badLinks counts the parent, child and adjacent links that a running seat
// lacks, or holds with fewer than three of the right machines.
func (w *world) badLinks() int {
	bad := 0
	check := func(holder, linked *span) {
		for _, m := range holder.on {
			if m.tree != nil && !knows(m, linked) {
				bad++
			}
		}
	}
	w.shape().edges(func(a, b *span) {
		check(a, b)
		check(b, a)
	})
	return bad
}

func knows(m *machine, s *span) bool {
	route := m.tree.RouteAt(s.Span.Start)
	if route == nil {
		return false
	}
	right := 0
	for _, m := range s.on {
		if _, seated := route.SeatOn(m.node.Name); seated {
			right++
		}
	}
	return right >= cluster.Quorum
}

// trueStatus is what status should say on one side of a partition.
func (w *world) trueStatus(side int) protocol.Status {
	here := func(m *machine) bool { return m.tree != nil && m.side == side }
	status := protocol.Status{Ranges: w.count}
	for _, m := range w.machines {
		if here(m) {
			status.Nodes++
		}
	}
	for _, s := range w.spans {
		if s == nil {
			continue
		}
		if !slices.ContainsFunc(s.on, func(m *machine) bool { return here(m) && quorate(s, m) }) {
			status.RangesUnavailable++
		}
		if slices.ContainsFunc(s.on, func(m *machine) bool { return !here(m) }) {
			status.RangesUnderReplicated++
		}
	}
	return status
}

// statusRight returns a test of whether every running machine on a side has the
// right counts, for as long as the truth stays what it is now.
func (w *world) statusRight(side int) func() bool {
	want := w.trueStatus(side)
	return func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool {
			if m.tree == nil || m.side != side {
				return false
			}
			got, _ := m.tree.Status()
			return got.Nodes != want.Nodes || got.Ranges != want.Ranges ||
				got.RangesUnavailable != want.RangesUnavailable || got.RangesUnderReplicated != want.RangesUnderReplicated
		})
	}
}

func dead(s *span) bool {
	return !slices.ContainsFunc(s.on, func(m *machine) bool { return m.tree != nil })
}
