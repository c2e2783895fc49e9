package execute

import (
	"slices"

	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// pairing is a hash join at work. It has some rows of the held side, and takes the other side's batches past them.
type pairing struct {
	*joining
	yield func(*batch) bool
	// rows has the held side's keys, and then its columns.
	rows   *store
	kinds  *numbering
	ofKind vector.Lists
	keys   *computer
	on     sieve
	// heldMet and met say which held rows, and which of the passing batch, have been in a pair.
	heldMet, met []bool

	// heldRows and passingRows are the pairs that are waiting to be tried.
	heldRows, passingRows      []int32
	heldPart, passingPart, out vector.Buffer
	passed                     *picker
	trimmed, pairs             batch
	constants                  []vector.Vector
	stretch                    int
}

func (j *joining) pairing(yield func(*batch) bool) *pairing {
	r := j.run
	return &pairing{
		joining: j, yield: yield, passed: r.picker(), kinds: r.numbering(typesOf(j.held.keys)...), keys: r.computer(j.passing.keys...), on: sieve{computer: r.computer(j.residue)},
		constants: make([]vector.Vector, j.held.width+j.passing.width),
	}
}

func (p *pairing) close() {
	p.kinds.empty()
	p.keys.close()
	p.on.close()
	p.passed.memory.close()
}

// hash makes some rows the held ones. One with a NULL key is of no kind, as it equals nothing.
func (p *pairing) hash(rows *store) {
	p.kinds.empty()
	kinds := make([]int32, 0, rows.Len)
	for part := range rows.Parts() {
		keys := part.Columns[:len(p.held.keys)]
		numbers := p.kinds.number(keys, part.Len)
		for row := range part.Len {
			kinds = append(kinds, int32(numbers.Words[numbers.Entry(row)]))
		}
		for _, key := range keys {
			for row := 0; len(key.Nulls) > 0 && row < part.Len; row++ {
				if key.IsNull(row) {
					kinds[len(kinds)-part.Len+row] = vector.Missing
				}
			}
		}
	}
	p.rows, p.ofKind, p.heldMet = rows, vector.NewLists(kinds, p.kinds.Len()), make([]bool, rows.Len)
}

func (p *pairing) heldColumns() *batch {
	return &batch{Len: p.rows.Len, Columns: p.rows.Columns[len(p.held.keys):]}
}

// pass reports whether more rows are wanted, as do the methods below.
func (p *pairing) pass(b *batch) bool {
	return p.keys.each(b, func(part *batch, _ int, keys []*vector.Vector) bool {
		kinds := p.kinds.Find(keys, part.Len)
		p.run.Env.Budget.Step(8 * part.Len)
		if part = trim(&p.trimmed, part, p.passing.used); p.passing.kept {
			p.met = vector.Sized(p.met, part.Len)
			clear(p.met)
		}
		if kinds.Constant && len(p.ofKind.Of(kinds.Words[0])) <= part.Len {
			for _, row := range p.ofKind.Of(kinds.Words[0]) {
				if !p.tryRow(part, row) {
					return false
				}
			}
		} else if !p.tryEach(part, kinds) {
			return false
		}
		return !p.passing.kept || p.giveUnmet(&p.passing, part, p.met)
	})
}

// tryRow pairs all of a batch with one held row, whose columns are then constants. That is the usual way for a meter's readings.
func (p *pairing) tryRow(part *batch, row int32) bool {
	p.heldRows = append(p.heldRows[:0], row)
	held := p.heldPart.Gather(p.heldColumns(), p.heldRows)
	for _, column := range held.Columns {
		if column != nil {
			column.Constant = true
		}
	}
	return p.try(held, part, func(pair int) (int32, int32) { return row, int32(pair) })
}

func (p *pairing) tryEach(part *batch, kinds *vector.Vector) bool {
	most := max(pieceRows(part)/2, 1)
	if p.rows.Len > 0 {
		most = min(most, pieceRows(&p.rows.Batch))
	}
	flush := func() bool {
		wanted := len(p.heldRows) == 0 || p.try(p.heldPart.Gather(p.heldColumns(), p.heldRows), p.passingPart.Gather(part, p.passingRows),
			func(pair int) (int32, int32) { return p.heldRows[pair], p.passingRows[pair] })
		p.heldRows, p.passingRows = p.heldRows[:0], p.passingRows[:0]
		return wanted
	}
	p.heldRows = p.heldRows[:0]
	for row := range part.Len {
		for _, held := range p.ofKind.Of(kinds.Words[kinds.Entry(row)]) {
			p.heldRows, p.passingRows = append(p.heldRows, held), append(p.passingRows, int32(row))
			if len(p.heldRows) == most && !flush() {
				return false
			}
		}
	}
	return flush()
}

// try gives those of some pairs that pass the rest of the condition.
func (p *pairing) try(held, passing *batch, rowsOf func(pair int) (held, passing int32)) bool {
	if p.run.Env.Budget.Step(8 * passing.Len); p.local {
		p.run.countMade(passing.Len)
	}
	p.pairs = batch{Len: passing.Len, Columns: vector.Sized(p.pairs.Columns, len(p.constants)), Stretch: p.stretch}
	copy(p.pairs.Columns[p.held.offset:], held.Columns)
	copy(p.pairs.Columns[p.passing.offset:], passing.Columns)
	return p.on.each(&p.pairs, func(part *batch, from int, rows []int32) bool {
		count := part.Len
		if rows != nil {
			count = len(rows)
		}
		for i := 0; (p.held.kept || p.passing.kept) && i < count; i++ {
			pair := from + i
			if rows != nil {
				pair = from + int(rows[i])
			}
			held, passing := rowsOf(pair)
			if p.heldMet[held] = true; p.passing.kept {
				p.met[passing] = true
			}
		}
		if rows != nil {
			return p.passed.each(part, rows, p.yield)
		}
		return p.yield(part)
	})
}

// finish follows the last batch that passes the held rows.
func (p *pairing) finish() bool {
	return !p.held.kept || p.rows.Len == 0 || p.giveUnmet(&p.held, p.heldColumns(), p.heldMet)
}

// giveUnmet gives the rows of one side that have been in no pair.
func (p *pairing) giveUnmet(s *side, all *batch, met []bool) bool {
	var unmet []int32
	for row, was := range met {
		if !was {
			unmet = append(unmet, int32(row))
		}
	}
	return p.giveAlone(s, all, unmet)
}

// giveAlone gives some rows of one side, with NULL for the other.
func (p *pairing) giveAlone(s *side, all *batch, unmet []int32) bool {
	if len(unmet) == 0 {
		return true
	}
	p.pairs = batch{Columns: vector.Sized(p.pairs.Columns, len(p.constants)), Stretch: p.stretch}
	for _, each := range []*side{&p.held, &p.passing} {
		for i, column := range each.query.Columns {
			if p.pairs.Columns[each.offset+i] = nil; each.used.has(i) {
				p.pairs.Columns[each.offset+i] = p.constants[each.offset+i].Set(vector.FormOf(column.Type), value.Null)
			}
		}
	}
	for some := range slices.Chunk(unmet, pieceRows(all)) {
		p.pairs.Len = len(some)
		copy(p.pairs.Columns[s.offset:], p.out.Gather(all, some).Columns)
		if p.run.Env.Budget.Step(8 * len(some)); !p.yield(&p.pairs) {
			return false
		}
	}
	return true
}
