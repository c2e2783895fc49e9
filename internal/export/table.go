package export

import (
	"fmt"
	"unicode/utf8"

	"meterline/client"
	"meterline/internal/decimal"
	"meterline/internal/keys"
	"meterline/internal/safetext"
)

// tableWriter streams aligned columns for people. It cannot look ahead, so a
// name wider than its column widens it from there on.
type tableWriter struct {
	out    *buffer
	widths [3]int
	prefix []byte
	clock  timeText
	points int
}

// timeWidth fits any time, since nanoseconds may first appear long after the heading.
const timeWidth = len("2006-01-02T15:04:05.000000000Z")

func (w *tableWriter) Write(s keys.Series, times []int64, values []float64) error {
	names := [3]string{safetext.Line(s.Feeder), safetext.Line(s.Meter), safetext.Line(s.Channel)}
	for i, least := range [3]int{6, 8, 12} {
		w.widths[i] = max(w.widths[i], least, utf8.RuneCountInString(names[i]))
	}
	if w.points == 0 && len(times) > 0 {
		w.out.data = w.appendNames(w.out.data, [3]string{"FEEDER", "METER", "CHANNEL"})
		w.out.data = fmt.Appendf(w.out.data, "%-*s  VALUE\n", timeWidth, "TIME")
	}
	w.prefix = w.appendNames(w.prefix[:0], names)
	w.points += len(times)
	for i, at := range times {
		row := append(w.out.data, w.prefix...)
		end := len(row) + timeWidth
		for row = w.clock.append(row, at); len(row) < end; {
			row = append(row, ' ')
		}
		w.out.data = append(decimal.Append(append(row, "  "...), values[i]), '\n')
		if w.out.full() && w.out.flush() != nil {
			break
		}
	}
	return w.out.err
}

func (w *tableWriter) appendNames(dst []byte, names [3]string) []byte {
	for i, name := range names {
		dst = fmt.Appendf(dst, "%-*s  ", w.widths[i], name)
	}
	return dst
}

func (w *tableWriter) Finish(missing []client.Gap) error {
	w.out.data = appendTableEnding(w.out.data, "points", w.points == 0, missing)
	return w.out.close()
}

func appendTableEnding(dst []byte, subject string, empty bool, missing []client.Gap) []byte {
	if empty && len(missing) == 0 {
		return fmt.Appendf(dst, "no %s\n", subject)
	}
	for _, gap := range missing {
		dst = fmt.Appendf(dst, "PARTIAL ANSWER: %s\n", safetext.Line(describe(gap)))
	}
	return dst
}

const tableFailure = "ERROR: this answer is cut short\n"

func (w *tableWriter) Fail(error) { w.out.spoil([]byte(tableFailure)) }
