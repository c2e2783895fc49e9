package export

import (
	"io"
	"time"

	"meterline/internal/points/keys"
)

// timeWidth fits any time, since nanoseconds may first appear long after the heading.
const timeWidth = len("2006-01-02T15:04:05.000000000Z")

// tableWriter streams points in aligned columns for people.
type tableWriter struct {
	*sheet
	names []byte
	clock timeText
	zone  *time.Location
}

func newTableWriter(out io.Writer, zone *time.Location) *tableWriter {
	times := column{"time", timeWidth}
	if zone != time.UTC {
		times.width = len(time.RFC3339Nano)
	}
	return &tableWriter{sheet: newSheet(out, Table, "points", withNames(times, column{"value", 0})), zone: zone}
}

func (w *tableWriter) appendTime(row []byte, t int64) []byte {
	if w.zone == time.UTC {
		return w.clock.append(row, t)
	}
	return time.Unix(0, t).In(w.zone).AppendFormat(row, time.RFC3339Nano)
}

func (w *tableWriter) Write(s keys.Series, times []int64, values []float64) (err error) {
	w.names = append(w.appendNames(w.names[:0], s.Feeder, s.Meter, s.Channel), w.before[timeColumn]...)
	for i := 0; i < len(times) && err == nil; i++ {
		row := append(w.beginRow(), w.names...)
		row = w.pad(w.appendTime(row, times[i]), timeColumn, len(row))
		err = w.endRow(w.appendNumber(row, timeColumn+1, values[i]))
	}
	return err
}
