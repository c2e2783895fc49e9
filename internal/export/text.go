package export

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"

	"meterline/client"
	"meterline/internal/decimal"
	"meterline/internal/keys"
	"meterline/internal/safetext"
)

// syntax is what sets CSV and JSON apart. Both write a row as a prefix that
// is the same for a whole series, the time, and the value.
type syntax interface {
	opening() string
	appendPrefix(dst []byte, series keys.Series) []byte
	// appendRows stops early if dst fills up, and returns how many rows it wrote.
	appendRows(dst, prefix []byte, clock *timeText, first bool, times []int64, values []float64) ([]byte, int)
	appendEnding(dst []byte, missing []client.Gap) []byte
	failure(reason error) []byte
}

type textWriter struct {
	out     *buffer
	syntax  syntax
	prefix  []byte
	clock   timeText
	hasRows bool
}

func newTextWriter(out io.Writer, s syntax) *textWriter {
	w := &textWriter{out: newBuffer(out), syntax: s}
	w.out.data = append(w.out.data, s.opening()...)
	return w
}

func (w *textWriter) Write(series keys.Series, times []int64, values []float64) error {
	w.prefix = w.syntax.appendPrefix(w.prefix[:0], series)
	for len(times) > 0 {
		var n int
		w.out.data, n = w.syntax.appendRows(w.out.data, w.prefix, &w.clock, !w.hasRows, times, values)
		times, values, w.hasRows = times[n:], values[n:], true
		if w.out.full() {
			if err := w.out.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *textWriter) Finish(missing []client.Gap) error {
	w.out.data = w.syntax.appendEnding(w.out.data, missing)
	return w.out.close()
}

func (w *textWriter) Fail(reason error) { w.out.spoil(w.syntax.failure(reason)) }

type csvSyntax struct{}

func (csvSyntax) opening() string { return "feeder,meter,channel,time,value\n" }

func (csvSyntax) appendPrefix(dst []byte, s keys.Series) []byte {
	for _, name := range [...]string{s.Feeder, s.Meter, s.Channel} {
		dst = append(appendCell(dst, name), ',')
	}
	return dst
}

// appendCell also quotes what some spreadsheets split at, and what could pass for a mark of ours.
func appendCell(dst []byte, text string) []byte {
	text = safetext.Cell(text)
	if !strings.ContainsAny(text, ",\"\r\n;\t#") {
		return append(dst, text...)
	}
	return append(append(append(dst, '"'), strings.ReplaceAll(text, `"`, `""`)...), '"')
}

func (csvSyntax) appendRows(dst, prefix []byte, clock *timeText, _ bool, times []int64, values []float64) ([]byte, int) {
	for i, at := range times {
		dst = append(clock.append(append(dst, prefix...), at), ',')
		if dst = append(decimal.Append(dst, values[i]), '\n'); len(dst) >= bufferBytes {
			return dst, i + 1
		}
	}
	return dst, len(times)
}

// appendEnding puts words in the time and value columns, so that a program
// which does not expect them fails to read either column as what it is.
func (csvSyntax) appendEnding(dst []byte, missing []client.Gap) []byte {
	for _, gap := range missing {
		dst = append(appendCell(append(dst, "# PARTIAL ANSWER,,,"...), safetext.Line("missing "+Interval(gap))), ',')
		dst = append(appendCell(dst, safetext.Line("unavailable: "+gap.Reason)), '\n')
	}
	return dst
}

// failure opens a quote and never closes it, which CSV readers refuse.
func (csvSyntax) failure(reason error) []byte {
	return fmt.Appendf(nil, "\"ERROR: this answer is cut short: %s\n", strings.ReplaceAll(safetext.Line(reason.Error()), `"`, "'"))
}

type jsonSyntax struct{}

func (jsonSyntax) opening() string { return `{"points":[` }

func (jsonSyntax) appendPrefix(dst []byte, s keys.Series) []byte {
	dst = appendJSON(append(dst, ",\n"+`{"feeder":`...), s.Feeder)
	dst = appendJSON(append(dst, `,"meter":`...), s.Meter)
	dst = appendJSON(append(dst, `,"channel":`...), s.Channel)
	return append(dst, `,"time":"`...)
}

func appendJSON[T string | []client.Gap](dst []byte, v T) []byte {
	encoded, _ := json.Marshal(v) // text always encodes
	return append(dst, encoded...)
}

func (jsonSyntax) appendRows(dst, prefix []byte, clock *timeText, first bool, times []int64, values []float64) ([]byte, int) {
	for i, at := range times {
		if first && i == 0 {
			dst = append(dst, prefix[len(","):]...)
		} else {
			dst = append(dst, prefix...)
		}
		dst = append(clock.append(dst, at), `","value":`...)
		if v := values[i]; math.Abs(v) <= math.MaxFloat64 {
			dst = decimal.Append(dst, v)
		} else {
			dst = append(decimal.Append(append(dst, '"'), v), '"')
		}
		if dst = append(dst, '}'); len(dst) >= bufferBytes {
			return dst, i + 1
		}
	}
	return dst, len(times)
}

func (jsonSyntax) appendEnding(dst []byte, missing []client.Gap) []byte {
	if len(missing) == 0 {
		return append(dst, "\n"+`],"partial":false}`+"\n"...)
	}
	return append(appendJSON(append(dst, "\n"+`],"partial":true,"missing":`...), missing), "}\n"...)
}

func (jsonSyntax) failure(reason error) []byte {
	return fmt.Appendf(nil, "\nERROR: this answer is cut short: %s\n", safetext.Line(reason.Error()))
}
