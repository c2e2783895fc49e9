package export

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"

	"meterline/client"
	"meterline/internal/base/decimal"
	"meterline/internal/base/safetext"
	"meterline/internal/points/keys"
)

// syntax is what sets CSV and JSON apart. Both write a row as a prefix that
// is the same for a whole series, the time, and the value.
type syntax interface {
	opening() string
	punctuation() punctuation
	// seemsMerged says that the feeder is empty just as a spreadsheet's merged cells would leave it.
	appendPrefix(dst []byte, series keys.Series, seemsMerged bool) []byte
	appendEnding(dst []byte, missing []client.Gap) []byte
	failure(reason error) []byte
}

// punctuation is the text of a row, apart from its prefix.
type punctuation struct {
	// separator is the start of the prefix, which the first row leaves out.
	separator, beforeValue string
	// quote goes round a value that is not finite.
	quote string
	// end has at most 8 bytes.
	end string
}

type textWriter struct {
	out    *buffer
	syntax syntax
	punctuation
	series  keys.Series
	prefix  []byte
	clock   timeText
	hasRows bool
	// unmerged says that the rows so far have shown that no feeder stands in a merged cell.
	unmerged bool
}

func newTextWriter(out io.Writer, s syntax) *textWriter {
	w := &textWriter{out: newBuffer(out), syntax: s, punctuation: s.punctuation()}
	w.out.data = append(w.out.data, s.opening()...)
	return w
}

func (w *textWriter) Write(series keys.Series, times []int64, values []float64) error {
	if len(times) == 0 {
		return nil
	}
	seemsMerged := !w.unmerged && series.Feeder == "" && w.series.Feeder != ""
	w.unmerged = w.unmerged || seemsMerged || series.Feeder != "" && (len(times) > 1 || series.Feeder == w.series.Feeder)
	if series != w.series || w.prefix == nil {
		w.series, w.prefix = series, w.syntax.appendPrefix(w.prefix[:0], series, seemsMerged)
	}
	for len(times) > 0 {
		n := w.usualRows(times, values)
		if n == 0 {
			n = 1
			w.anyRow(times[0], values[0])
		}
		times, values = times[n:], values[n:]
		if w.out.full() {
			if err := w.out.flushRows(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *textWriter) anyRow(at int64, value float64) {
	prefix := w.prefix
	if !w.hasRows {
		prefix, w.hasRows = prefix[len(w.separator):], true
	}
	row := append(w.clock.append(append(w.out.data, prefix...), at), w.beforeValue...)
	w.out.data = append(w.appendValue(row, value), w.end...)
}

func (w *textWriter) appendValue(row []byte, value float64) []byte {
	if math.Abs(value) <= math.MaxFloat64 {
		return decimal.Append(row, value)
	}
	return append(decimal.Append(append(row, w.quote...), value), w.quote...)
}

// usualLead bounds the prefix and hour of the rows that usualRows writes.
const usualLead = 96

// usualRows writes as anyRow would, for as long as the times are whole milliseconds in the hour of
// the row before, and returns how many rows that was. Each part of a row is one store of a fixed
// size, whose excess the next part overwrites.
func (w *textWriter) usualRows(times []int64, values []float64) int {
	hourStart, ok := w.clock.hourNanos()
	if !ok || len(w.prefix)+len(hourLayout) > usualLead {
		return 0
	}
	var lead [usualLead]byte
	var middle [16]byte
	leadSize := uint8(copy(lead[:], w.prefix) + copy(lead[len(w.prefix):], w.clock.hour[:len(hourLayout)]))
	middle[0] = 'Z'
	var end [8]byte
	middleSize, endSize := uint8(1+copy(middle[1:], w.beforeValue)), copy(end[:], w.end)
	texts := spareValueTexts.Get().(*valueTexts)
	defer spareValueTexts.Put(texts)
	memory, size, i := w.out.memory, len(w.out.data), 0
	for values = values[:len(times)]; i < len(times) && size < bufferBytes; i++ {
		nanos := uint64(times[i] - hourStart)
		millis := nanos / 1e6
		if millis >= 3600e3 || millis*1e6 != nanos || times[i] < hourStart {
			break
		}
		// A row is under 256 bytes, so positions of one byte need no bounds checks.
		row := (*[256 + len(valueText{}.text)]byte)(memory[size:])
		*(*[usualLead]byte)(row[:]) = lead
		at, fraction := leadSize, decimal.Fraction(uint32(millis)%1000)
		binary.LittleEndian.PutUint64(row[at:], minutesAndSeconds[millis/1000])
		at += uint8(len("04:05"))
		binary.LittleEndian.PutUint64(row[at:], fraction)
		at += uint8(fraction >> 56)
		*(*[len(middle)]byte)(row[at:]) = middle
		at += middleSize
		known := texts.entry(values[i])
		if known.bits != math.Float64bits(values[i]) || known.size == 0 {
			at += uint8(w.learn(known, row[at:at], values[i]))
		} else {
			*(*[len(known.text)]byte)(row[at:]) = known.text
			at += known.size
		}
		*(*[len(end)]byte)(row[at:]) = end
		size += int(at) + endSize
	}
	w.out.data = memory[:size]
	return i
}

// valueTexts remembers the text of finite values, as readings repeat.
type valueTexts [1 << valueTextBits]valueText

const valueTextBits = 12

type valueText struct {
	bits uint64
	text [23]byte
	size uint8
}

var spareValueTexts = sync.Pool{New: func() any { return new(valueTexts) }}

func (t *valueTexts) entry(value float64) *valueText {
	return &t[math.Float64bits(value)*0x9e3779b97f4a7c15>>(64-valueTextBits)]
}

func (w *textWriter) learn(known *valueText, room []byte, value float64) int {
	text := w.appendValue(room, value)
	if len(text) <= len(known.text) && math.Abs(value) <= math.MaxFloat64 {
		*known = valueText{math.Float64bits(value), [len(known.text)]byte(text[:len(known.text)]), uint8(len(text))}
	}
	return len(text)
}

func (w *textWriter) Finish(missing []client.Gap) error {
	w.out.data = w.syntax.appendEnding(w.out.data, missing)
	return w.out.close()
}

func (w *textWriter) Fail(reason error) { w.out.spoil(w.syntax.failure(reason)) }

type csvSyntax struct{}

func (csvSyntax) opening() string { return "feeder,meter,channel,time,value\n" }

// appendPrefix quotes both ids if one looks spoilt. A program that had spoilt it would not, so import can tell.
func (csvSyntax) appendPrefix(dst []byte, s keys.Series, seemsMerged bool) []byte {
	appendID := appendCell
	if seemsMerged || looksSpoilt(s.Feeder) || looksSpoilt(s.Meter) {
		appendID = appendQuotedCell
	}
	dst = append(appendID(dst, s.Feeder), ',')
	dst = append(appendID(dst, s.Meter), ',')
	return append(appendCell(dst, s.Channel), ',')
}

func looksSpoilt(id string) bool { return safetext.LooksReformatted(id) || safetext.LooksMissing(id) }

// appendCell also quotes what some spreadsheets split at, what could pass for a mark of ours, and spaces that import would trim.
func appendCell(dst []byte, text string) []byte {
	if cell := safetext.Cell(text); !strings.ContainsAny(cell, ",\"\r\n;\t#") && len(strings.TrimSpace(cell)) == len(cell) {
		return append(dst, cell...)
	}
	return appendQuotedCell(dst, text)
}

func appendQuotedCell(dst []byte, text string) []byte {
	return append(append(append(dst, '"'), strings.ReplaceAll(safetext.Cell(text), `"`, `""`)...), '"')
}

func (csvSyntax) punctuation() punctuation { return punctuation{beforeValue: ",", end: "\n"} }

// appendEnding puts words in the time and value columns, so that a program
// which does not expect them fails to read either column as what it is.
func (csvSyntax) appendEnding(dst []byte, missing []client.Gap) []byte {
	for _, gap := range missing {
		dst = append(appendCell(append(dst, "# PARTIAL ANSWER,,,"...), safetext.Line("missing "+Interval(gap))), ',')
		dst = append(appendCell(dst, safetext.Line("unavailable: "+gap.Reason)), '\n')
	}
	return dst
}

func (c csvSyntax) failure(reason error) []byte {
	return failedCSV(reason, strings.Count(c.opening(), ",")+1)
}

// failedCSV has a fault for each kind of reader. A row has a cell too many, text after a closing quote for those that parse
// only chosen columns, and another line end for those that guess the format. Then a quote never closes, on a cell
// too long for Python's csv module. The words come on both sides of that, for whoever looks at either end.
func failedCSV(reason error, columns int) []byte {
	const pythonCellLimit = 128 << 10
	row := cutShort + strings.Repeat(`,"ERROR"!`, columns) + "\r\n"
	words := cutShort + ": " + strings.ReplaceAll(safetext.Line(reason.Error()), `"`, "'")
	return []byte(row + `"` + words + strings.Repeat(" ", pythonCellLimit) + words + "\n")
}

type jsonSyntax struct{ ahead bool }

func (jsonSyntax) opening() string { return `{"points":[` }

func (jsonSyntax) appendPrefix(dst []byte, s keys.Series, _ bool) []byte {
	dst = appendString(append(dst, ",\n"+`{"feeder":`...), s.Feeder)
	dst = appendString(append(dst, `,"meter":`...), s.Meter)
	dst = appendString(append(dst, `,"channel":`...), s.Channel)
	return append(dst, `,"time":"`...)
}

// appendString spares most names the trip through encoding/json, which costs as much as ten rows.
func appendString(dst []byte, text string) []byte {
	if strings.ContainsFunc(text, mayBeEscaped) {
		return appendJSON(dst, text)
	}
	return append(append(append(dst, '"'), text...), '"')
}

func mayBeEscaped(c rune) bool {
	return c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&'
}

func appendJSON[T string | []client.Gap](dst []byte, v T) []byte {
	encoded, _ := json.Marshal(v) // text always encodes
	return append(dst, encoded...)
}

func (jsonSyntax) punctuation() punctuation {
	return punctuation{separator: ",", beforeValue: `","value":`, quote: `"`, end: "}"}
}

func (s jsonSyntax) appendEnding(dst []byte, missing []client.Gap) []byte {
	if dst = append(dst, "\n],"...); s.ahead {
		dst = append(dst, `"ahead":true,`...)
	}
	if len(missing) == 0 {
		return append(dst, `"partial":false}`+"\n"...)
	}
	return append(appendJSON(append(dst, `"partial":true,"missing":`...), missing), "}\n"...)
}

func (jsonSyntax) failure(reason error) []byte {
	return fmt.Appendf(nil, "\nERROR: this answer is cut short: %s\n", safetext.Line(reason.Error()))
}
