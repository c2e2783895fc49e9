package export

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"math"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
)

// CopyAttributes is Copy for periods whose values go with some names. Those of a pull have a last column that tells its deletions.
func CopyAttributes(out io.Writer, format Format, zone *time.Location, names []string, periods iter.Seq2[client.AttributePeriod, error], pulled bool) (rows int64, err error) {
	fields := append([]Field{{"meter", TextKind}, {"feeder", TextKind}, {"valid_from", InstantKind}, {"valid_to", InstantKind}}, textFields(names)...)
	if pulled {
		fields = append(fields, Field{"deleted", BoolKind})
	}
	w, cells := newRowResult(out, format, fields, zone), make([]Cell, 0, len(fields))
	for p, failure := range periods {
		if err = failure; err != nil {
			break
		}
		cells = append(cells[:0], textCell(p.Meter), textCell(p.Feeder), Cell{Null: p.From == keys.MinTime, Int: p.From / 1000}, Cell{Null: p.To == keys.MaxTime, Int: p.To / 1000})
		cells = appendTextCells(cells, p.Values)
		if pulled && p.Values == nil {
			cells = append(appendTextCells(cells, make([]string, len(names))), Cell{Int: 1})
		} else if pulled {
			cells = append(cells, Cell{})
		}
		if rows, err = rows+1, w.add(cells); err != nil {
			break
		}
	}
	return rows, w.conclude(err)
}

func textFields(names []string) (fields []Field) {
	for _, name := range names {
		fields = append(fields, Field{name, TextKind})
	}
	return fields
}

func textCell(text string) Cell { return Cell{Null: text == "", Text: text} }

func appendTextCells(cells []Cell, texts []string) []Cell {
	for _, text := range texts {
		cells = append(cells, textCell(text))
	}
	return cells
}

// rowResult gives a Result its rows some at a time.
type rowResult struct {
	Result
	binary  bool
	columns []Column
	rows    int
}

func newRowResult(out io.Writer, format Format, fields []Field, zone *time.Location) *rowResult {
	return &rowResult{Result: NewResult(out, format, fields, zone), binary: format.Binary(), columns: make([]Column, len(fields))}
}

func (w *rowResult) add(cells []Cell) error {
	const rowsAtOnce = 256
	for i, cell := range cells {
		c, n := &w.columns[i], w.rows
		c.Nulls, c.Ints, c.Floats, c.Texts = append(c.Nulls[:n], cell.Null), append(c.Ints[:n], cell.Int), append(c.Floats[:n], cell.Float), append(c.Texts[:n], cell.Text)
	}
	if w.rows++; w.rows < rowsAtOnce {
		return nil
	}
	w.rows = 0
	return w.Write(rowsAtOnce, w.columns)
}

// conclude fails a partial answer in a format that has no column to mark it.
func (w *rowResult) conclude(err error) error {
	partial, isPartial := errors.AsType[*client.PartialError](err)
	if isPartial && w.binary {
		err = errors.New("with attributes, only CSV, JSON and a table can mark a " + partial.Error())
	} else if w.rows > 0 && (err == nil || isPartial) {
		err = cmp.Or(w.Write(w.rows, w.columns), err)
	}
	return conclude(w, err)
}

// copyAttributedColumns writes a total by some attributes in a binary format.
func copyAttributedColumns(out io.Writer, format Format, by []string, answer Summaries) (rows int64, err error) {
	fields := textFields(nameColumns[:])
	for _, c := range totalLayout.numbers {
		fields = append(fields, Field{c.name, [...]Kind{timeKind: InstantKind, integerKind: IntegerKind, floatKind: FloatKind}[c.kind]})
	}
	w := newRowResult(out, format, append(fields, textFields(by)...), time.UTC)
	var cells []Cell
	for err == nil && answer.Next() {
		run := answer.Run()
		for i := 0; i < len(run.Summaries) && err == nil; i++ {
			s := &run.Summaries[i]
			cells = append(cells[:0], Cell{Text: run.Feeder}, Cell{}, Cell{Text: run.Channel}, Cell{Int: s.Time / 1000}, Cell{Int: s.Count},
				Cell{Float: s.Min}, Cell{Float: s.Max}, Cell{Float: s.Sum}, Cell{Float: s.Mean()}, Cell{Float: math.NaN()}, Cell{Float: math.NaN()}, Cell{Int: s.Estimated}, Cell{Float: s.Covered})
			rows, err = rows+1, w.add(appendTextCells(cells, run.Attributes))
		}
	}
	return rows, w.conclude(cmp.Or(err, answer.Err()))
}
