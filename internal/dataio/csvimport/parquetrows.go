package csvimport

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/parquet-go/parquet-go"
)

const (
	// A block has about blockCells, which a draft has room for.
	blockCells, leastBlockRows = 24 << 10, 16
	// maxDecoders columns are decoded at once.
	maxDecoders = 8
)

// parquetRows is one pass through a file.
type parquetRows struct {
	columnUse
	decoders []decoder
	// nextGroup follows once left rows have been read. passed counts those of all groups.
	nextGroup    int
	left, passed int
}

// columnUse is what a pass does with a file's columns.
type columnUse struct {
	*parquetFile
	// needed are decoded. isNumber marks those of them whose readings are stored as numbers.
	needed   []int
	isNumber []bool
	// nanosColumn, if any, has the exact times of timeColumn.
	timeColumn, nanosColumn int
	// timeUnit is in nanoseconds. It is zero unless rows can be sequels.
	timeUnit int64
}

// newRows gives the cells that a layout has use for or, with none, spells all.
func (f *parquetFile) newRows(l *layout) *parquetRows {
	u := columnUse{parquetFile: f, isNumber: make([]bool, len(f.columns)), timeColumn: none, nanosColumn: none}
	for i := range f.columns {
		switch {
		case f.columns[i].kind == otherCells:
			continue
		case l == nil, i == f.markColumn, i >= len(l.roles):
		case l.roles[i] == holdsValue:
			u.isNumber[i] = f.columns[i].isNumeric()
		case l.stored[i].use == appendix && f.timesOf(i) == l.timeColumn:
			u.nanosColumn = i
		case l.roles[i] == leftOut && !slices.Contains(l.copies, i) && !slices.ContainsFunc(l.sides, func(s sideColumn) bool { return s.index == i }):
			continue
		}
		u.needed = append(u.needed, i)
	}
	if l != nil {
		u.timeColumn = l.timeColumn
		u.timeUnit = u.sequelUnit(l)
	}
	r := &parquetRows{columnUse: u, decoders: make([]decoder, min(len(u.needed), maxDecoders))}
	for i, column := range u.needed {
		d := &r.decoders[i%maxDecoders]
		d.columns = append(d.columns, column)
	}
	return r
}

// times returns the cells that give the rows' times most exactly, and how to read them.
func (u *columnUse) times(s *storedRows) (parquetColumn, []parquet.Value) {
	c := u.columns[u.timeColumn]
	if u.nanosColumn == none {
		return c, s.columns[u.timeColumn]
	}
	c.stored, c.unit = parquet.Int64, 1
	return c, s.columns[u.nanosColumn]
}

func (r *parquetRows) blocks(prepare func(*block)) iter.Seq[*block] {
	return readBlocks(func(b *block) {
		s := &b.stored
		if b.draft.end, b.err = nil, r.next(s); b.err != nil {
			return
		}
		// Each decoder takes the blocks in turn, and waits for no other.
		decoded := make([]chan error, len(r.decoders))
		for i := range r.decoders {
			d, done := &r.decoders[i], make(chan struct{})
			previous := d.done
			d.done, decoded[i] = done, make(chan error, 1)
			go func() {
				defer close(done)
				if previous != nil {
					<-previous
				}
				decoded[i] <- d.decode(s)
			}()
		}
		b.prepared.Go(func() {
			for _, result := range decoded {
				s.err = cmp.Or(s.err, <-result)
			}
			if s.err == nil {
				s.err = r.heedAppendices(s)
			}
			if s.err == nil {
				s.prepare()
				prepare(b)
			}
		})
	})
}

// visit ends at an error, which the real reading will meet and report.
func (r *parquetRows) visit(visit func(row) (more bool)) (stopped bool) {
	for b := range r.blocks(func(*block) {}) {
		for row, err := range b.all {
			if err != nil || !row.blank() && !visit(*row) {
				return err == nil
			}
		}
	}
	return false
}

// next says which rows a block is to have, or returns io.EOF.
func (r *parquetRows) next(s *storedRows) error {
	for s.count, s.err = 0, nil; r.left <= 0; r.nextGroup++ {
		if r.nextGroup == len(r.RowGroups()) || len(r.needed) == 0 {
			return io.EOF
		}
		r.left = int(r.RowGroups()[r.nextGroup].NumRows())
	}
	s.use, s.group, s.line, s.count = &r.columnUse, r.nextGroup-1, r.passed, min(r.left, max(blockCells/len(r.columns), leastBlockRows))
	r.left, r.passed, s.columns = r.left-s.count, r.passed+s.count, resized(s.columns, len(r.columns))
	return nil
}

// decoder reads some of the columns.
type decoder struct {
	columns []int
	// readers has one for each, in this group. After an error they have lost their places.
	readers []chunkReader
	group   int
	err     error
	// done is closed when it has read the last block that it was given.
	done chan struct{}
}

func (d *decoder) decode(s *storedRows) error {
	isNew := d.readers == nil || d.group != s.group
	d.group, d.readers = s.group, resized(d.readers, len(d.columns))
	for i, column := range d.columns {
		if d.err != nil {
			break
		}
		s.columns[column] = resized(s.columns[column], s.count)
		if err := guarded(func() error {
			if isNew {
				d.readers[i].close()
				d.readers[i] = s.use.openChunk(s.group, &s.use.columns[column])
			}
			return d.readers[i].read(s.columns[column])
		}); err != nil {
			d.err = fmt.Errorf("column %.40q is damaged at or after row %d: %w", s.use.names[column], s.line+1, err)
		}
	}
	return d.err
}

// heedAppendices checks what an export adds to its five columns.
func (r *parquetRows) heedAppendices(s *storedRows) error {
	if r.markColumn != none && slices.ContainsFunc(s.columns[r.markColumn], func(cell parquet.Value) bool { return !cell.IsNull() }) {
		return errPartialExport
	}
	if r.nanosColumn == none {
		return nil
	}
	for i, exact := range s.columns[r.nanosColumn] {
		cell := &s.columns[r.timeColumn][i]
		seconds, nanos := r.columns[r.timeColumn].instant(cell)
		if cell.IsNull() != exact.IsNull() || !cell.IsNull() && uint64(exact.Int64()-seconds*1e9-nanos) >= 1000 {
			return fmt.Errorf("row %d: columns %.40q and %.40q disagree; pass --ignore-column for the one that is wrong", s.line+i+1, r.names[r.timeColumn], r.names[r.nanosColumn])
		}
	}
	return nil
}
