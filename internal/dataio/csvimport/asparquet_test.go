package csvimport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"meterline/internal/base/safetext"
)

// A cellType stores the cells that it can spell again.
type cellType struct {
	node  parquet.Node
	value func(cell string) (parquet.Value, bool)
}

func timeType(node parquet.Node, value func(time.Time) parquet.Value, forms ...string) cellType {
	return cellType{node, func(cell string) (parquet.Value, bool) {
		for _, form := range forms {
			if at, err := time.Parse(form, cell); err == nil && at.Year() < 2260 && (at.Year() > 1680 || at.Year() == 0) {
				return value(at), true
			}
		}
		return parquet.Value{}, false
	}}
}

func asNanos(at time.Time) parquet.Value { return parquet.Int64Value(at.UnixNano()) }

// cellTypes end with text, which takes any.
var cellTypes = []cellType{
	{parquet.Int(64), func(cell string) (parquet.Value, bool) {
		n, _ := strconv.ParseInt(cell, 10, 64)
		return parquet.Int64Value(n), fmt.Sprint(n) == cell
	}},
	{parquet.Leaf(parquet.DoubleType), func(cell string) (parquet.Value, bool) {
		value, _ := strconv.ParseFloat(cell, 64)
		return parquet.DoubleValue(value), string(appendFloat(nil, value)) == cell
	}},
	timeType(parquet.Timestamp(parquet.Nanosecond), asNanos, "2006-01-02T15:04:05Z"),
	timeType(parquet.TimestampAdjusted(parquet.Nanosecond, false), asNanos, "2006-01-02 15:04", time.DateTime, "2006-01-02T15:04", "2006-01-02T15:04:05"),
	timeType(parquet.Date(), func(at time.Time) parquet.Value { return parquet.Int32Value(int32(at.Unix() / daySeconds)) }, time.DateOnly),
	timeType(parquet.Time(parquet.Millisecond), func(at time.Time) parquet.Value {
		return parquet.Int32Value(int32(at.Sub(time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC)).Milliseconds()))
	}, "15:04", time.TimeOnly),
	{parquet.String(), func(cell string) (parquet.Value, bool) {
		return parquet.ByteArrayValue([]byte(safetext.FromCell(cell))), true
	}},
}

// namedFields keeps columns in their order, under any names.
type namedFields struct {
	parquet.Group
	names []string
}

type namedField struct {
	parquet.Field
	name string
}

func (f namedField) Name() string { return f.name }

func (g namedFields) Fields() (fields []parquet.Field) {
	for i, field := range g.Group.Fields() {
		fields = append(fields, namedField{field, g.names[i]})
	}
	return fields
}

// parquetTable gives each column the first of some types that holds all its cells. An empty cell is null.
func parquetTable(t testing.TB, names []string, cells [][]string, types []cellType) []byte {
	group, rows := parquet.Group{}, make([]parquet.Row, len(cells))
	for column := range names {
		kind := types[slices.IndexFunc(types, func(kind cellType) bool {
			return !slices.ContainsFunc(cells, func(row []string) bool {
				_, ok := kind.value(row[column])
				return !ok && row[column] != ""
			})
		})]
		group[fmt.Sprintf("%05d", column)] = parquet.Optional(kind.node)
		for i, row := range cells {
			if value, _ := kind.value(row[column]); row[column] == "" {
				rows[i] = append(rows[i], parquet.NullValue().Level(0, 0, column))
			} else {
				rows[i] = append(rows[i], value.Level(0, 1, column))
			}
		}
	}
	var out bytes.Buffer
	w := parquet.NewWriter(&out, parquet.NewSchema("row", namedFields{group, names}), parquet.MaxRowsPerRowGroup(int64(max(2, len(rows)/3))), parquet.CreatedBy("a test", "", ""))
	if _, err := w.WriteRows(rows); errors.Join(err, w.Close()) != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

// cellsOfText reports false for what has no one table: a file with titles or no header, rows of several widths, broken quotes, or only spaces to part its cells.
func cellsOfText(text string, o Options) (names []string, cells [][]string, ok bool) {
	f, err := openFile(strings.NewReader(text), o.Encoding)
	if err != nil {
		return nil, nil, false
	}
	table, err := f.findTable(&o)
	if names = table.header; names == nil {
		names = o.ColumnNames
	}
	if err != nil || names == nil || table.titles != nil || table.separator == ' ' || len(slices.Compact(slices.Sorted(slices.Values(names)))) < len(names) ||
		o.ColumnNames != nil && len(o.ColumnNames) != len(names) {
		return nil, nil, false
	}
	for rows := f.split(f.again(), table.separator); ; {
		r, err := rows.next()
		switch {
		case errors.Is(err, io.EOF):
			return names, cells, true
		case err == nil && (r.line < table.firstLine || r.blank()):
		case err != nil || len(r.cells) != len(names) || r.idsQuoted:
			return nil, nil, false
		default:
			cells = append(cells, slices.Clone(r.cells))
		}
	}
}

// ofText matches the refusals that Parquet can have no cause for.
var ofText = regexp.MustCompile(`cut short|fraction or thousands`)

// checkAsParquet writes a file's table as Parquet, once with types and once as text. Each must give the same points, or be refused as well.
func checkAsParquet(t testing.TB, text string, o Options) {
	t.Helper()
	o.Note, o.Flush = nil, nil
	names, cells, ok := cellsOfText(text, o)
	if !ok {
		return
	}
	want, refusal := listPoints(func(sink Sink) (Report, error) { return Read(strings.NewReader(text), o, sink) })
	if refusal != nil && ofText.MatchString(refusal.Error()) {
		return
	}
	o.HeaderLine, o.Separator, o.Encoding, o.NoBlankCells, o.WholeFile = 0, 0, "", false, false
	for _, types := range [][]cellType{cellTypes, cellTypes[len(cellTypes)-1:]} {
		file := parquetTable(t, names, cells, types)
		read := func() (string, error) {
			return listPoints(func(sink Sink) (Report, error) { return ReadParquet(bytes.NewReader(file), int64(len(file)), o, sink) })
		}
		got, err := read()
		// A number such as 1.234 that is stored as text has no commas beside it to vouch for its point, as between semicolons.
		if err != nil && strings.Contains(err.Error(), "fraction or thousands") && o.Decimal == 0 {
			o.Decimal = '.'
			got, err = read()
		}
		if (err == nil) != (refusal == nil) || err == nil && got != want {
			t.Errorf("%.200q, as Parquet with %d types:\n got %.300s, %v\nwant %.300s, %v", text, len(types), got, err, want, refusal)
		}
	}
	t.Logf("compared as Parquet")
}
