package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// holder is a step that needs all the rows of a group, or of its input, before it gives any.
type holder interface {
	take(*batch)
	// ripe reports whether it has enough to be worth giving, now that a stretch has ended.
	ripe() bool
	// give passes on the results for all that it has taken, and forgets it. It reports whether more are wanted.
	give(yield func(*batch) bool) bool
	close()
}

// hold runs a holder. streams says that its groups end with the input's stretches.
func (r *Run) hold(in batches, streams bool, start func() holder) batches {
	return func(yield func(*batch) bool) {
		h, stretch := start(), 0
		defer h.close()
		var out batch
		stamp := func(b *batch) bool {
			out, out.Stretch = *b, stretch
			r.Env.Budget.Step(8 * b.Len * len(b.Columns))
			return yield(&out)
		}
		for b := range in {
			if streams && b.Stretch != stretch && h.ripe() && !h.give(stamp) {
				return
			}
			stretch = b.Stretch
			h.take(b)
		}
		h.give(stamp)
	}
}

// ripeBytes is enough for the cost of giving to be shared by many small stretches.
const ripeBytes = 256 << 10

// account is the memory that one step holds.
type account struct {
	run *Run
	// widest is the part of bytes that is for the row which it is computing.
	bytes, widest int
}

func (a *account) add(bytes int) {
	a.bytes += bytes
	a.run.Env.Budget.Hold(bytes)
}

func (a *account) set(bytes int) { a.add(bytes - a.bytes) }

func (a *account) close() {
	a.set(0)
	a.widest = 0
}

const sliceBytes = 32

// keep returns a copy of a row.
func (a *account) keep(lent row) row {
	a.add(sliceBytes + value.Bytes(lent...))
	return slices.Clone(lent)
}

// store is rows that a step holds.
type store struct {
	vector.Buffer
	memory account
	// piece has the rows that it is taking or giving.
	piece vector.Buffer
}

func (r *Run) store() *store { return &store{memory: account{run: r}} }

func (s *store) add(b *batch) {
	// A column has spare room as it grows, and most steps number the rows.
	bytes := b.Bytes()
	s.memory.add(bytes + bytes/4 + 8*b.Len)
	s.memory.run.Env.Budget.Step(bytes)
	s.Extend(b)
}

func (s *store) addRows(b *batch, rows []int32) {
	for some := range slices.Chunk(rows, pieceRows(b)) {
		s.add(s.piece.Gather(b, some))
	}
}

// pieceRows keeps a batch of very many columns small.
func pieceRows(b *batch) int {
	return max(min(vector.MaxRows, 16*vector.MaxRows/max(len(b.Columns), 1)), 1)
}

// picker copies some rows of batches into memory that it keeps and pays for.
type picker struct {
	piece  vector.Buffer
	memory account
}

func (r *Run) picker() *picker { return &picker{memory: account{run: r}} }

// each lends the rows in pieces, and reports whether take has wanted all.
func (p *picker) each(b *batch, rows []int32, take func(*batch) bool) bool {
	for some := range slices.Chunk(rows, pieceRows(b)) {
		piece := p.piece.Gather(b, some)
		p.memory.set(max(p.memory.bytes, piece.OwnBytes()))
		if !take(piece) {
			return false
		}
	}
	return true
}

// keep drops all but some rows, and puts those in their order.
func (s *store) keep(rows []int32) {
	kept := s.memory.run.store()
	kept.addRows(&s.Batch, rows)
	s.memory.close()
	*s = *kept
}

// give lends some rows, in their order.
func (s *store) give(rows []int32, yield func(*batch) bool) bool {
	for some := range slices.Chunk(rows, pieceRows(&s.Batch)) {
		if !yield(s.piece.Gather(&s.Batch, some)) {
			return false
		}
	}
	return true
}

// empty keeps the memory of a small store, which the next stretch will likely need again.
func (s *store) empty() {
	if s.Len = 0; s.memory.bytes > partBytes {
		s.Buffer = vector.Buffer{}
	}
	s.memory.close()
}

// sorted returns its rows in an order, which keeps that of ties. It can be cancelled.
func (s *store) sorted(order vector.Order) []int32 {
	if s.Len == 0 {
		return nil
	}
	rows, budget, meanBytes := vector.Count(nil, s.Len), s.memory.run.Env.Budget, s.memory.bytes/s.Len
	order = order.Within(&s.Batch)
	slices.SortFunc(rows, func(i, j int32) int {
		budget.Step(meanBytes)
		if sign := order.Compare(&s.Batch, int(i), &s.Batch, int(j)); sign != 0 {
			return sign
		}
		return int(i - j)
	})
	return rows
}

func orderOf(keys algebra.Sort) vector.Order {
	return algebra.Map(keys, func(key algebra.SortKey) vector.Key {
		return vector.NewKey(key.Index, key.Type, key.Descending, key.NullsFirst)
	})
}

// numbering is a vector.Numbering whose memory is paid for.
type numbering struct {
	*vector.Numbering
	memory account
}

func (r *Run) numbering(types ...value.Type) *numbering {
	return &numbering{vector.NewNumbering(types), account{run: r}}
}

func (n *numbering) number(keys []*vector.Vector, rows int) *vector.Vector {
	numbers := n.Number(keys, rows)
	n.memory.run.Env.Budget.Step(8 * rows * len(keys))
	n.memory.set(n.Bytes())
	return numbers
}

func (n *numbering) empty() {
	n.Reset()
	n.memory.close()
}

func typesOf(list []*expr) []value.Type {
	return algebra.Map(list, func(e *expr) value.Type { return e.Type })
}
