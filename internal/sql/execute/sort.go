package execute

import (
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// slack is how many rows that are no longer wanted a step may hold, beyond as many as are.
const slack = 256

// sorting keeps only as many rows as the later steps reach.
type sorting struct {
	held    *store
	order   vector.Order
	reach   int
	limited bool
	// barred says that the held row at reach is one that enough others beat.
	barred bool
	rows   []int32
}

func (r *Run) sorting(keys algebra.Sort, later []algebra.Step) *sorting {
	s := &sorting{held: r.store(), order: orderOf(keys)}
	s.reach, s.limited = algebra.Reach(later)
	return s
}

func (s *sorting) take(b *batch) {
	if !s.limited {
		s.held.add(b)
		return
	}
	for from := 0; from < b.Len; {
		s.rows = s.rows[:0]
		for ; from < b.Len && len(s.rows) < slack; from++ {
			if !s.barred || s.order.Compare(b, from, &s.held.Batch, s.reach) < 0 {
				s.rows = append(s.rows, int32(from))
			}
		}
		if s.held.addRows(b, s.rows); s.held.Len > 2*s.reach+slack {
			s.held.keep(s.held.sorted(s.order)[:s.reach+1])
			s.barred = true
		}
	}
}

func (*sorting) ripe() bool { return false }

func (s *sorting) give(yield func(*batch) bool) bool {
	return s.held.give(s.held.sorted(s.order), yield)
}

func (s *sorting) close() { s.held.empty() }

// choosing is DISTINCT ON. It keeps only the first row so far of each kind.
type choosing struct {
	algebra.Unique
	held  *store
	kinds *numbering
	order vector.Order
	// best has each kind's place among the held rows.
	best []int32
	keys []*vector.Vector
}

func (r *Run) choosing(step algebra.Unique) *choosing {
	types := algebra.Map(step.Keys, func(key algebra.SortKey) value.Type { return key.Type })
	return &choosing{Unique: step, held: r.store(), kinds: r.numbering(types...), order: orderOf(step.Order), keys: make([]*vector.Vector, len(types))}
}

func (c *choosing) take(b *batch) {
	for i, key := range c.Keys {
		c.keys[i] = b.Columns[key.Index]
	}
	kinds := c.kinds.number(c.keys, b.Len)
	for to := 0; to < b.Len; {
		from := to
		kind := int(kinds.Words[kinds.Entry(from)])
		if to = from + 1; kinds.Constant {
			to = b.Len
		}
		for to < b.Len && int(kinds.Words[to]) == kind {
			to++
		}
		first := c.order.First(b, from, to)
		if kind == len(c.best) {
			c.best = append(c.best, 0)
		} else if c.order.Compare(b, first, &c.held.Batch, int(c.best[kind])) >= 0 {
			continue
		}
		c.best[kind] = int32(c.held.Len)
		if c.held.addRows(b, []int32{int32(first)}); c.held.Len > 2*len(c.best)+slack {
			c.held.keep(c.best)
			c.best = vector.Count(c.best, len(c.best))
		}
	}
}

func (c *choosing) ripe() bool { return c.held.memory.bytes > ripeBytes }

func (c *choosing) give(yield func(*batch) bool) bool {
	defer c.close()
	return c.held.give(c.best, yield)
}

func (c *choosing) close() {
	c.held.empty()
	c.kinds.empty()
	c.best = c.best[:0]
}
