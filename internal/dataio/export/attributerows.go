package export

import (
	"io"
	"iter"
	"time"

	"meterline/client"
)

// CopyAttributeRows writes the CSV that `meterline meters load` reads.
func CopyAttributeRows(out io.Writer, names []string, rows iter.Seq2[client.AttributeRow, error]) (err error) {
	w := newRowResult(out, CSV, append([]Field{{"meter", TextKind}, {"feeder", TextKind}, {"valid_from", InstantKind}}, textFields(names)...), time.UTC)
	for row, failure := range rows {
		if err = failure; err == nil {
			err = w.add(appendTextCells([]Cell{textCell(row.Meter), textCell(row.Feeder), {Null: row.From.IsZero(), Int: row.From.UnixMicro()}}, row.Values))
		}
		if err != nil {
			break
		}
	}
	return w.conclude(err)
}
