package export

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
)

// Changes is to a *client.Changes what Rows is to points.
type Changes interface {
	Rows
	Deletion() *client.Deletion
	Cursor() string
}

// extentColumns follow a point's columns, which for a deletion are where it begins.
var extentColumns = []numberColumn{{"end_feeder", textKind}, {"end_meter", textKind}, {"end_channel", textKind}, {"end_time", timeKind}, {"only_channel", textKind}}

// The positions of a deletion's columns, after the names and timeColumn.
const (
	valueColumn = iota + timeColumn + 1
	endFeederColumn
	endMeterColumn
	endChannelColumn
	endTimeColumn
	onlyChannelColumn
	changeColumns
)

const cursorColumn = "cursor"

// A changeWriter is a Writer that takes deletions too.
type changeWriter interface {
	Writer
	// delete takes changeColumns cells, with times in nanoseconds.
	delete(row []Cell) error
	// handOut comes last before Finish, if at all.
	handOut(cursor string) error
}

// CopyChanges is Copy for changes. If withCursor is set, an answer that is whole ends with its cursor.
func CopyChanges(out io.Writer, format Format, changes Changes, withCursor bool) (rows int64, err error) {
	defer changes.Close()
	more := changes.Next() // a query that waits for its first rows holds no buffers
	w := newChangeWriter(out, format, withCursor)
	for ; more; more = err == nil && changes.Next() {
		if d := changes.Deletion(); d != nil {
			for _, row := range deletionRows(d) {
				err, rows = cmp.Or(err, w.delete(row)), rows+1
			}
			continue
		}
		c := changes.Columns()
		err = w.Write(keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}, c.Times, c.Values)
		rows += int64(len(c.Times))
	}
	if err = cmp.Or(err, changes.Err()); err == nil && withCursor {
		err = w.handOut(changes.Cursor())
	}
	if err != nil {
		w.Fail(err)
		return rows, err
	}
	return rows, w.Finish(nil)
}

// deletionRows returns one row, or one for each channel that the deletion lists.
func deletionRows(d *client.Deletion) (rows [][]Cell) {
	first, some := keys.Bound(d.Span.Start.Series)
	end, closed := keys.Bound(d.Span.End.Series)
	// An end before every series would read as an open one.
	if !some || closed && end.Feeder == "" && end.Meter == "" {
		return nil
	}
	row := []Cell{
		{Text: first.Feeder}, {Text: first.Meter}, {Text: first.Channel}, {Int: d.From, Null: d.From == keys.MinTime}, {Null: true},
		{Text: end.Feeder}, {Text: end.Meter}, {Text: end.Channel}, {Int: d.To, Null: d.To == keys.MaxTime}, {Null: true},
	}
	if len(d.Channels) == 0 {
		return [][]Cell{row}
	}
	for _, channel := range d.Channels {
		row[onlyChannelColumn] = Cell{Text: channel}
		rows = append(rows, slices.Clone(row))
	}
	return rows
}

// cursorRow is a deletion whose window is empty, so a program that applies it like any other does no harm.
func cursorRow() []Cell {
	row := make([]Cell, changeColumns)
	row[valueColumn].Null, row[onlyChannelColumn].Null = true, true
	return row
}

func newChangeWriter(out io.Writer, format Format, withCursor bool) changeWriter {
	l := pointLayout
	if l.rare = slices.Clone(extentColumns); format == Parquet {
		l.rare = append(l.rare, numberColumn{"end_" + nanosColumn, integerKind})
	}
	if withCursor {
		l.rare = append(l.rare, numberColumn{cursorColumn, textKind})
	}
	if format.Binary() {
		return &binaryChanges{pointColumns: pointColumns{columnWriter: newColumnWriter(out, format, l, false)}, format: format, withCursor: withCursor}
	}
	columns := withNames(column{"time", timeWidth}, column{"value", 19})
	for _, c := range l.rare {
		columns = append(columns, column{name: c.name})
	}
	columns[endTimeColumn].width = timeWidth
	w := &textChanges{sheet: newSheet(out, format, "changes", columns)}
	switch format {
	case Table:
		w.points = &tableWriter{sheet: w.sheet, zone: time.UTC}
	case JSON:
		w.points = &textWriter{out: w.out, syntax: jsonSyntax{}, punctuation: jsonSyntax{}.punctuation()}
	default:
		w.points = &textWriter{out: w.out, syntax: csvSyntax{}, punctuation: punctuation{beforeValue: ",", end: strings.Repeat(",", len(l.rare)) + "\n"}}
	}
	return w
}

// textChanges is a sheet whose points are written, into the same buffer, as those of a query are.
type textChanges struct {
	*sheet
	points Writer
	clock  timeText
	// cursor is kept for the ending of JSON.
	cursor string
}

func (w *textChanges) Write(series keys.Series, times []int64, values []float64) error {
	if text, apart := w.points.(*textWriter); apart {
		text.hasRows, w.rows = w.rows > 0, w.rows+int64(len(times))
	}
	return w.points.Write(series, times, values)
}

func (w *textChanges) delete(cells []Cell) error {
	row := w.beginRow()
	for i := range w.columns {
		switch isTime := i == timeColumn || i == endTimeColumn; {
		case i == len(cells) && w.format == JSON:
		case i == len(cells) || cells[i].Null:
			row = w.appendNothing(row, i)
		case isTime:
			row = w.appendName(row, i, string(w.clock.append(nil, cells[i].Int)))
		default:
			row = w.appendName(row, i, cells[i].Text)
		}
	}
	return w.endRow(row)
}

func (w *textChanges) handOut(cursor string) error {
	if w.format == JSON {
		w.cursor = cursor
		return nil
	}
	return w.delete(append(cursorRow(), Cell{Text: cursor}))
}

func (w *textChanges) Finish([]client.Gap) error {
	if w.cursor == "" {
		return w.sheet.Finish(nil)
	}
	w.out.data = append(appendString(append(w.out.data, "\n"+`],"partial":false,"cursor":`...), w.cursor), "}\n"...)
	return w.out.close()
}

// deletionBatch is how many rows of deletions are written at a time.
const deletionBatch = 1024

type binaryChanges struct {
	pointColumns
	format     Format
	withCursor bool
	pending    [][]Cell
}

func (w *binaryChanges) delete(row []Cell) error { return w.add(row, Cell{Null: true}) }

func (w *binaryChanges) handOut(cursor string) error { return w.add(cursorRow(), Cell{Text: cursor}) }

func (w *binaryChanges) add(row []Cell, cursor Cell) error {
	if w.format == Parquet {
		row = append(row, row[endTimeColumn])
	}
	if w.withCursor {
		row = append(row, cursor)
	}
	if w.pending = append(w.pending, row); len(w.pending) < deletionBatch {
		return nil
	}
	return w.flush()
}

func (w *binaryChanges) flush() (err error) {
	if len(w.pending) > 0 {
		err, w.pending = w.writeRows(w.pending), w.pending[:0]
	}
	return err
}

func (w *binaryChanges) Write(series keys.Series, times []int64, values []float64) error {
	return cmp.Or(w.flush(), w.pointColumns.Write(series, times, values))
}

func (w *binaryChanges) Finish([]client.Gap) error {
	if err := w.flush(); err != nil {
		w.Fail(err)
		return err
	}
	return w.pointColumns.Finish(nil)
}
