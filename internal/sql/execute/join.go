package execute

import (
	"slices"

	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// A join holds its lighter side, and the other passes it. If they are joined by meter, and the passing side can be read
// by meter, the held side is taken a few meters at a time, and those are all that is read of the other. So neither is held whole.

// side is one of a join's.
type side struct {
	query *algebra.Query
	keys  []*expr
	// Its columns are width from offset on in the join's rows. used counts from there.
	offset, width int
	used          columns
	// kept says that its rows are given even if they are in no pair.
	kept bool
}

// joining is how a join is to be run.
type joining struct {
	run           *Run
	held, passing side
	residue       *expr
	// local says that neither side reads the cluster.
	local bool
	// ofMeters, if set, returns the passing side for some meters, which are the keys at meterKey.
	ofMeters func(meters []string) *algebra.Query
	meterKey int
}

func (r *Run) joining(join algebra.Join) *joining {
	left := side{query: join.Left, keys: join.LeftKeys, width: len(join.Left.Columns), kept: join.KeepsLeft}
	right := side{query: join.Right, keys: join.RightKeys, offset: left.width, width: len(join.Right.Columns), kept: join.KeepsRight}
	j := &joining{run: r, held: right, passing: left, residue: join.On}
	leftWeight, rightWeight := weightOf(join.Left), weightOf(join.Right)
	if j.local = max(leftWeight, rightWeight) == noReads; leftWeight < rightWeight {
		j.held, j.passing = left, right
	}
	if j.local && j.held.describesColumns() && !j.passing.describesColumns() {
		j.held, j.passing = j.passing, j.held // so that the tables are known first
	}
	if !j.findMeterKey() && min(leftWeight, rightWeight) >= eachMeter { // neither is likely to fit
		if j.held, j.passing = j.passing, j.held; !j.findMeterKey() {
			j.held, j.passing = j.passing, j.held
		}
	}
	return j
}

func (j *joining) findMeterKey() bool {
	for i, key := range j.passing.keys {
		if isColumn(key) && !j.passing.kept {
			if j.ofMeters, j.meterKey = narrower(j.passing.query, key.Index), i; j.ofMeters != nil {
				return true
			}
		}
	}
	return false
}

// weight is a guess at how many rows a query has.
type weight uint8

const (
	noReads weight = iota
	someRows
	someMeters
	eachMeter
	someFeeders
	allAttributes
	eachReading
)

func isOfReadings(w weight) bool { return w == someFeeders || w == eachReading }

func weightOf(q *algebra.Query) (w weight) {
	switch source := q.Source.(type) {
	case algebra.Remote:
		w = weightOfPlan(source.Plan)
	case algebra.Meters:
		if w = someMeters; len(source.Meters)+len(source.Where) == 0 {
			w = allAttributes
		}
	case algebra.Common:
		w = someRows
	case algebra.Join:
		w = max(weightOf(source.Left), weightOf(source.Right))
	case algebra.Append:
		w = slices.Max(algebra.Map(source, weightOf))
	}
	for i, step := range q.Steps {
		group, groups := step.(algebra.Group)
		if _, limited := algebra.Reach(q.Steps[i:]); limited || groups && len(group.Keys) == 0 {
			w = min(w, someRows)
		} else if groups {
			w = min(w, eachMeter)
		}
	}
	return w
}

func weightOfPlan(p *plan.Plan) weight {
	ofMeters := p.Source <= plan.Latest || p.Per == plan.PerMeter
	timed := p.Source != plan.Latest
	for _, g := range p.Groups {
		ofMeters, timed = ofMeters && g.By&plan.Meter != 0, timed && g.Bucket != plan.Bucket{}
	}
	switch {
	case p.Top.K > 0 || !ofMeters:
		return someRows
	case len(p.Select.Meters) > 0:
		return someMeters
	case !timed:
		return eachMeter
	case !p.Select.All:
		return someFeeders
	}
	return eachReading
}

// origins returns the columns of a query's source that one of its own is equal to, if selecting some values there just leaves out the others' rows.
func origins(q *algebra.Query, column int) columns {
	sources := only(column)
	for _, step := range slices.Backward(q.Steps) {
		sources = sourcesOf(step, sources)
		_, limits := step.(algebra.Limit)
		if keys, holds := keysOf(step); limits || holds && !keys.covers(sources) {
			return columns{}
		}
	}
	return sources
}

// narrower returns nil unless a column has its origin in the meter of the query's source.
func narrower(q *algebra.Query, column int) func(meters []string) *algebra.Query {
	sources := origins(q, column)
	from := func(source algebra.Source) *algebra.Query {
		narrowed := *q
		narrowed.Source = source
		return &narrowed
	}
	switch source := q.Source.(type) {
	case algebra.Remote:
		if sources.has(algebra.MeterColumn) && source.Plan.IsByMeter() && len(source.Plan.Select.Meters) == 0 {
			return func(meters []string) *algebra.Query { return from(algebra.Remote{Plan: source.Plan.OfMeters(meters)}) }
		}
	case algebra.Meters:
		if sources.has(algebra.MeterOfPeriod) && len(source.Meters) == 0 {
			return func(meters []string) *algebra.Query {
				source.Meters = meters
				return from(source)
			}
		}
	}
	return nil
}

// of returns those of a side's columns that are equal to some of the join's.
func (j *joining) of(s *side, c columns) columns {
	other, own := &j.held, c.within(s.offset, s.width)
	if s == other {
		other = &j.passing
	}
	for i, key := range s.keys {
		if twin := other.keys[i]; !s.kept && isColumn(key) && isColumn(twin) && c.has(other.offset+twin.Index) {
			own = own.and(only(key.Index))
		}
	}
	return own
}

func (r *Run) join(join algebra.Join, d demand) stream {
	j := r.joining(join)
	for _, s := range []*side{&j.held, &j.passing} {
		s.used = d.used.and(columnsIn(join.On)).within(s.offset, s.width)
	}
	if j.ofMeters != nil {
		return j.meterByMeter(d.apart)
	}
	wants := demand{j.passing.used.and(columnsIn(j.passing.keys...)), j.of(&j.passing, d.apart)}
	passing := r.open(j.passing.query, wants)
	out := stream{batches: func(yield func(*batch) bool) {
		p := j.pairing(yield)
		defer p.close()
		j.takeHeld(r.open(j.held.query, demand{used: j.held.used.and(columnsIn(j.held.keys...))}).batches, false, func(rows *store) bool {
			if p.hash(rows); rows.Len > 0 || j.passing.kept {
				in := passing
				if spared := j.passing.withoutAttributes(rows); spared != nil {
					in = r.open(spared, wants)
				}
				for b := range in.batches {
					if p.stretch = b.Stretch; !p.pass(b) {
						return false
					}
				}
			}
			return p.finish()
		})
	}}
	if !j.held.kept {
		out.cut = func(c columns) bool { return passing.isCutBy(j.of(&j.passing, c)) }
	}
	return out
}

// A look-up of meters is for about so many bytes of held rows.
const lookUpBytes = 8 << 20

// takeHeld lends the held side's rows behind their keys: all at once, or else several stretches at a time.
func (j *joining) takeHeld(in batches, inParts bool, use func(*store) bool) {
	keys, rows := j.run.computer(j.held.keys...), j.run.store()
	defer keys.close()
	defer rows.empty()
	var keyed, trimmed batch
	stretch, stretches, weight := 0, 0, weightOf(j.held.query)
	for b := range in {
		if inParts && b.Stretch != stretch {
			if stretch, stretches = b.Stretch, stretches+1; stretches > lotMeters || rows.memory.bytes > lookUpBytes || !isOfReadings(weight) && rows.Len >= metersPerRead {
				if !use(rows) {
					return
				}
				rows.empty()
				stretches = 1
			}
		}
		keys.each(b, func(part *batch, _ int, results []*vector.Vector) bool {
			keyed = batch{Len: part.Len, Columns: append(append(keyed.Columns[:0], results...), trim(&trimmed, part, j.held.used).Columns...)}
			rows.add(&keyed)
			return true
		})
	}
	use(rows)
}

// meterByMeter takes the held rows in lots. Those that are alike in the columns that a later step keeps apart, such as a transformer, are one stretch.
func (j *joining) meterByMeter(apart columns) stream {
	r, meter := j.run, plainColumns(j.held.keys[j.meterKey:][:1])
	by := j.of(&j.held, apart)
	if len(by.listed) == 0 || len(meter.listed) > 0 && by.covers(meter) {
		by = meter
	}
	byMeter := slices.Equal(by.listed, meter.listed)
	j.held.used = j.held.used.and(by)
	held := r.open(j.held.query, demand{j.held.used.and(columnsIn(j.held.keys...)), by})
	wants := demand{used: j.passing.used.and(columnsIn(j.passing.keys...))}
	// A lot of readings is small enough as it is.
	if byMeter && !isOfReadings(weightOf(j.held.query)) && len(j.of(&j.passing, apart).listed) > 0 {
		wants.apart = only(j.passing.keys[j.meterKey].Index)
	}
	return stream{
		cut: func(c columns) bool { return len(by.listed) > 0 && j.of(&j.held, c).covers(by) },
		batches: func(yield func(*batch) bool) {
			p := j.pairing(yield)
			defer p.close()
			j.takeHeld(held.batches, len(by.listed) > 0 && held.isCutBy(by), func(rows *store) bool {
				keys, types := []int{j.meterKey}, []value.Type{value.Text}
				if !byMeter {
					keys = algebra.Map(by.listed, func(i int) int { return len(j.held.keys) + i })
					types = algebra.Map(by.listed, func(i int) value.Type { return j.held.query.Columns[i].Type })
				}
				return p.lots(rows, keys, types, wants)
			})
		},
	}
}

// A lot ends between two kinds of row once it has lotMeters. So the groups of a month's quarters of an hour, by transformer, take a few MiB.
const lotMeters = 512

// lots reads the passing side for each lot of some held rows, whose kinds are by some of their columns.
func (p *pairing) lots(rows *store, columns []int, types []value.Type, wants demand) bool {
	kinds := p.run.numbering(types...)
	defer kinds.empty()
	numbers := make([]int32, 0, rows.Len)
	for part := range rows.Parts() {
		found := kinds.number(algebra.Map(columns, func(i int) *vector.Vector { return part.Columns[i] }), part.Len)
		for row := range part.Len {
			numbers = append(numbers, int32(found.Words[found.Entry(row)]))
		}
	}
	lists, meters := vector.NewLists(numbers, kinds.Len()), map[string]bool{}
	var lot []int32
	flush := func() bool {
		defer clear(meters)
		wanted := len(lot) == 0 || p.lot(rows, lot, meters, wants)
		lot = lot[:0]
		return wanted
	}
	p.stretch = p.run.newStretch()
	for kind := range kinds.Len() {
		last := ""
		for _, row := range lists.Of(int64(kind)) {
			if meter := rows.Columns[p.meterKey].At(int(row)).Text; meter != last {
				meters[meter], last = true, meter
			}
			if lot = append(lot, row); len(meters) > metersPerRead && !flush() {
				return false
			} else if len(lot) == 0 {
				last = ""
			}
		}
		if len(meters) >= lotMeters {
			if !flush() {
				return false
			}
			p.stretch = p.run.newStretch()
		}
	}
	return flush()
}

func (p *pairing) lot(all *store, rows []int32, meters map[string]bool, wants demand) bool {
	lot := all
	if len(rows) < all.Len {
		lot = p.run.store()
		defer lot.empty()
		lot.addRows(&all.Batch, rows)
	}
	p.hash(lot)
	if ids := plan.StorableMeters(meters); len(ids) > 0 {
		passing := p.run.open(p.ofMeters(ids), wants)
		finer := len(wants.apart.listed) > 0 && passing.isCutBy(wants.apart)
		ends := stretchEnds{pairing: p}
		for b := range passing.batches {
			if finer && !ends.goOn(b) || !p.pass(b) {
				return false
			}
		}
	}
	return p.finish()
}

// stretchEnds has a join's stretches follow the passing side's, which are by meter. A held row that is kept, and in no pair, goes with its meter's.
type stretchEnds struct {
	*pairing
	// rowsOf has the held rows of the meters that have yet to pass, and open those of the present stretch.
	rowsOf map[string][]int32
	open   []int32
}

// goOn comes before each passing batch.
func (e *stretchEnds) goOn(b *batch) bool {
	if b.Stretch != e.stretch {
		unmet := slices.DeleteFunc(e.open, func(row int32) bool { return e.heldMet[row] })
		for _, row := range unmet {
			e.heldMet[row] = true
		}
		if !e.giveAlone(&e.held, e.heldColumns(), unmet) {
			return false
		}
		e.stretch, e.open = b.Stretch, e.open[:0]
	}
	if !e.held.kept {
		return true
	}
	if e.rowsOf == nil {
		e.rowsOf = map[string][]int32{}
		for row := range e.rows.Len {
			if meter := e.rows.Columns[e.meterKey].At(row); !meter.Null {
				e.rowsOf[meter.Text] = append(e.rowsOf[meter.Text], int32(row))
			}
		}
	}
	meters := b.Columns[e.passing.keys[e.meterKey].Index]
	for row := 0; row < b.Len && (row == 0 || !meters.Constant); row++ {
		meter := meters.At(row).Text
		e.open = append(e.open, e.rowsOf[meter]...)
		delete(e.rowsOf, meter)
	}
	return true
}
