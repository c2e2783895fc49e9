package head

import (
	"slices"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

const (
	// maxBriefHeads is how many heads in a row may be too short to tell whether a table's series are live.
	maxBriefHeads = 8
	// maxCopiedLeaves bounds the time for which a split holds up the writer.
	maxCopiedLeaves = 8192
)

// Successor returns the head that takes writes after h, which takes no more.
// It knows h's series, unless most of those have fallen silent.
func (h *Head) Successor() *Head {
	busy := 2*h.Series() > h.table.count
	// Checkpoints can come faster than meters report.
	brief := h.points > 0 && h.points < int64(h.table.count) && h.briefHeads < maxBriefHeads
	if !busy && !brief || !h.table.reusable() {
		return h.family.New()
	}
	next := h.family.over(h.table)
	if !busy {
		next.briefHeads = h.briefHeads + 1
	}
	return next
}

// Inherited returns the memory of the series that h knew when it began, which Bytes leaves out.
func (h *Head) Inherited() int64 { return h.inherited }

// reusable is false for directory entries, each of which is written once.
func (t *table) reusable() bool { return t.count > 0 && t.name(0)[0] != keys.SpaceDirectory }

// SuccessorIn is Successor for one half of a split. Unless they are very many, it
// knows all of h's series that the span meets: copying them is far cheaper than meeting them again.
func (h *Head) SuccessorIn(span keys.Span) *Head {
	t := h.table
	if !t.reusable() {
		return h.family.New()
	}
	from, to := t.seek([]byte(span.Start.Series)), t.seek([]byte(span.End.Series+"\x00"))
	if to.leaf-from.leaf > maxCopiedLeaves {
		return h.family.New()
	}
	return h.family.over(t.between(from, to))
}

// between copies a stretch of the order. Its series keep their order of arrival and their hashes.
func (t *table) between(from, to place) *table {
	part := &table{lineage: t.lineage, seed: t.seed, salts: t.salts}
	renamed := make([]id, t.count) // the new id plus one, or zero
	for i := from.leaf; i <= to.leaf; i++ {
		entries := t.order.leaves[i].entries
		if i == to.leaf {
			entries = entries[:to.at]
		}
		if i == from.leaf {
			entries = entries[min(from.at, len(entries)):]
		}
		for _, e := range entries {
			renamed[e.id] = 1
		}
		if len(entries) > 0 {
			part.order.leaves = append(part.order.leaves, &leaf{slices.Clone(entries)})
		}
	}
	for i, kept := range renamed {
		if kept == 0 {
			continue
		}
		r := part.addRow()
		if *r, renamed[i] = *t.row(id(i)), id(part.count); r.key[batch.MaxShortKey] == longMark {
			part.setLongName(r, t.name(id(i)))
		}
	}
	for i := range id(part.count) {
		if r := part.row(i); r.next != none {
			r.next = renamed[r.next] - 1
		}
	}
	part.resizeSlots(nil)
	for _, slot := range t.slots {
		if slot != 0 && renamed[id(slot)-1] != 0 {
			part.addSlot(slot>>32<<32 | uint64(renamed[id(slot)-1]))
		}
	}
	for _, l := range part.order.leaves {
		for i := range l.entries {
			l.entries[i].id = renamed[l.entries[i].id] - 1
		}
		part.order.firsts, part.order.finger = append(part.order.firsts, l.entries[0]), place{0, 1}
	}
	return part
}
