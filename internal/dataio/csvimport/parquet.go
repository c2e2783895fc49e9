package csvimport

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// A Parquet file is only another source of rows. Its cells are spelt as CSV would have them, and so meet the same layout and the same checks.

const parquetMagic = "PAR1"

// IsParquet reports whether a file begins as Parquet does. No header of CSV goes on with such a byte.
func IsParquet(start []byte) bool {
	return len(start) > len(parquetMagic) && string(start[:len(parquetMagic)]) == parquetMagic && start[len(parquetMagic)] < ' '
}

// ReadParquet is Read for a Parquet file.
func ReadParquet(in io.ReaderAt, size int64, o Options, sink Sink) (Report, error) {
	if err := o.checkForParquet(); err != nil {
		return Report{}, err
	}
	f, err := openParquet(in, size)
	if err != nil || f.isExport && f.NumRows() == 0 {
		return Report{}, err
	}
	o.WholeFile, o.countsRows = true, true // a cut file has no footer
	return read(f, o, sink)
}

// checkForParquet refuses the flags that are about lines of text.
func (o *Options) checkForParquet() error {
	for _, flag := range []struct {
		name  string
		given bool
	}{
		{"--header-line", o.HeaderLine != 0}, {"--separator", o.Separator != 0}, {"--encoding", o.Encoding != ""},
		{"--no-blank-cells", o.NoBlankCells}, {"--whole-file", o.WholeFile},
	} {
		if flag.given {
			return fmt.Errorf("%s is not for Parquet files", flag.name)
		}
	}
	return nil
}

// parquetFile is a source.
type parquetFile struct {
	*parquet.File
	origin
	in      io.ReaderAt
	names   []string
	columns []parquetColumn
	// markColumn says what a partial export lacks.
	markColumn int
	// exactNames means that it is an export which no other program has written again.
	exactNames bool
}

func openParquet(in io.ReaderAt, size int64) (*parquetFile, error) {
	f := &parquetFile{in: in, markColumn: none}
	if err := guarded(func() (err error) {
		f.File, err = parquet.OpenFile(in, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10))
		return err
	}); err != nil {
		return nil, fmt.Errorf("it begins as a Parquet file, but is cut short or damaged: %w", err)
	}
	if _, partial := f.Lookup("meterline.partial"); partial {
		return nil, errPartialExport
	}
	_, bySpark := f.Lookup("org.apache.spark.sql.parquet.row.metadata")
	for _, column := range f.Root().Columns() {
		f.names, f.columns = append(f.names, strings.TrimSpace(column.Name())), append(f.columns, parquetColumnOf(column, bySpark))
	}
	if err := f.heedFrameTypes(); err != nil {
		return nil, err
	}
	long := strings.Split(exportHeader, ",")
	if len(f.names) < len(long) || !slices.Equal(f.names[:len(long)], long) {
		return f, nil
	}
	if slices.Contains(f.names, "end_time") {
		return nil, errors.New("it is from `meterline changes`, whose deletions an import would leave out")
	}
	f.markColumn = slices.Index(f.names, "missing")
	f.hasExportHeader = !slices.ContainsFunc(f.names[len(long):], func(name string) bool { return name != "missing" && name != "time_ns" })
	times := &f.columns[exportNames]
	f.isExport = f.hasExportHeader && times.kind == timeCells && !times.local
	f.exactNames = f.isExport && strings.Contains(f.Metadata().CreatedBy, "parquet-go")
	return f, nil
}

// guarded turns a panic into an error, as the library trusts some of a file's bytes.
func guarded(read func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is damaged: %v", cause)
		}
	}()
	return read()
}

// sampleCells is about what the head of a text file has.
const sampleCells = 32 << 10

var frameIndexName = regexp.MustCompile(`^__index_level_\d+__$`)

func (f *parquetFile) findTable(o *Options) (table, error) {
	t := table{header: f.names, firstLine: 1, stored: make([]storedColumn, len(f.columns))}
	if o.ColumnNames != nil && len(o.ColumnNames) != len(f.names) {
		return t, fmt.Errorf("--columns has %d names, and the file has %d columns", len(o.ColumnNames), len(f.names))
	}
	for i := range f.columns {
		switch c, stored := &f.columns[i], &t.stored[i]; {
		case c.kind == otherCells:
			stored.use = unreadable
		case frameIndexName.MatchString(f.names[i]) && c.kind == integerCells:
			stored.use = frameIndex
		case i == f.markColumn || f.timesOf(i) != none:
			stored.use = appendix
		default:
			stored.numeric, stored.clock, stored.duration = c.isNumeric(), c.kind == clockCells, c.duration
		}
	}
	rows := f.newRows(nil)
	for b := range rows.blocks(func(*block) {}) {
		for r, err := range b.all {
			if err != nil {
				return t, err
			} else if !r.blank() {
				t.sample = append(t.sample, row{line: r.line, cells: slices.Clone(r.cells), idsQuoted: r.idsQuoted})
			}
		}
		if len(t.sample) >= max(sampleCells/max(len(f.columns), 1), leastBlockRows) {
			break
		}
	}
	if len(t.sample) == 0 {
		return t, errors.New("the file has no rows")
	}
	t.dropStrayRows()
	return t, nil
}

// timesOf returns the column of timestamps whose nanoseconds another has, as time_ns has those of an export's time.
func (f *parquetFile) timesOf(column int) int {
	name, suffixed := strings.CutSuffix(f.names[column], "_ns")
	if at := slices.Index(f.names, name); suffixed && at >= 0 && f.columns[at].kind == timeCells && f.columns[column].stored == parquet.Int64 && f.columns[column].kind == integerCells {
		return at
	}
	return none
}

func (f *parquetFile) writer() origin { return f.origin }

func (f *parquetFile) keep() error { return nil }

func (f *parquetFile) lookAhead(_ rune, visit func(row) (more bool)) { f.newRows(nil).visit(visit) }

func (f *parquetFile) reread(l *layout) rowStream { return f.newRows(l) }

func (f *parquetFile) lastRead(l *layout) rowStream { return f.newRows(l) }
