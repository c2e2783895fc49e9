package target

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"meterline/internal/base/decimal"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// Points reads from /v1/points in one Format: csv, json or arrow.
type Points struct {
	HTTP   *HTTP
	Format string
}

func (p Points) path(q workload.Query, how workload.Reduction) string {
	stamp := func(s meters.Slot) string { return time.Unix(0, s.Start()).UTC().Format(time.RFC3339) }
	selection := fmt.Sprintf("%s=%d", subject(q), q.ID)
	if how == workload.FleetMax {
		selection = "all=true"
	} else if q.More > 0 {
		selection += fmt.Sprint("..", int(q.ID)+q.More)
	}
	selection += "&from=" + stamp(q.From) + "&to=" + stamp(q.To) + "&format=" + p.Format
	switch how {
	case workload.Raw:
		return "/v1/points?" + selection
	case workload.Latest:
		return fmt.Sprintf("/v1/points?%s&channel=%s&latest=true", selection, how.Channel())
	default:
		return fmt.Sprintf("/v1/summary?%s&channel=%s&every=%gs&total=%t&increase=%t", selection, how.Channel(), how.Bucket().Seconds(), how.AddsMeters(), how == workload.Increase)
	}
}

// Query implements Reader.
func (p Points) Query(ctx context.Context, q workload.Query, sink workload.Sink) error {
	return p.HTTP.read(ctx, p.path(q, workload.Raw), func(body io.Reader) error {
		switch p.Format {
		case "arrow", "arrow-plain":
			return decodeArrow(body, sink)
		case "json":
			return jsonRows.decode(body, sink)
		}
		return csvRows.decode(body, sink)
	})
}

func subject(q workload.Query) string {
	if q.ByFeeder {
		return "feeder"
	}
	return "meter"
}

// scratch is the memory for decoding one answer.
type scratch struct {
	in            *bufio.Reader
	raw, unzipped []byte
	times, ints   []int64
	values        []float64
}

var scratches = sync.Pool{New: func() any { return &scratch{in: bufio.NewReaderSize(nil, 128<<10)} }}

func newScratch(body io.Reader) *scratch {
	s := scratches.Get().(*scratch)
	s.in.Reset(body)
	s.raw, s.times, s.values = s.raw[:0], s.times[:0], s.values[:0]
	return s
}

// rowSyntax is a text format with a point on each line. A general CSV or JSON
// parser would be most of the wait, and hide the server behind the driver.
type rowSyntax struct {
	// header and footer are whole lines. A format with no footer ends with the body.
	header, footer string
	// before holds what precedes feeder, meter, channel, time and value; after, what may follow.
	before [5]string
	after  string
}

var (
	csvRows  = rowSyntax{header: "feeder,meter,channel,time,value\n", before: [5]string{"", ",", ",", ",", ","}, after: "\n"}
	jsonRows = rowSyntax{
		header: `{"points":[` + "\n", footer: `],"partial":false}` + "\n",
		before: [5]string{`{"feeder":"`, `","meter":"`, `","channel":"`, `","time":"`, `","value":`}, after: "},\n",
	}
)

// rowsAtOnce keeps decoded rows within a core's cache.
const rowsAtOnce = 4096

func (x *rowSyntax) decode(body io.Reader, sink workload.Sink) error {
	s := newScratch(body)
	defer scratches.Put(s)
	if line, err := s.in.ReadSlice('\n'); err != nil {
		return err
	} else if string(line) != x.header {
		return orBroken(garbled("the first line is %q", line), s.in)
	}
	var series workload.Series
	var clock hourClock
	var ends [256]bool
	for i := range len(x.after) {
		ends[x.after[i]] = true
	}
	beforeValue := []byte(x.before[4])
	flush := func() {
		sink.Add(series, s.times, s.values)
		s.times, s.values = s.times[:0], s.values[:0]
	}
	for {
		line, err := s.in.ReadSlice('\n')
		switch {
		case len(line) == 0 && errors.Is(err, io.EOF) && x.footer == "", err == nil && string(line) == x.footer:
			flush()
			return drain(s.in)
		case err != nil:
			return err
		}
		// s.raw is the previous row up to its time.
		if len(s.raw) == 0 || !bytes.HasPrefix(line, s.raw) || len(s.times) == rowsAtOnce {
			flush()
			var size int
			if series, size, err = x.parseNames(line); err != nil {
				return orBroken(err, s.in)
			}
			s.raw = append(s.raw[:0], line[:size]...)
		}
		at, rest, timely := clock.cut(line[len(s.raw):])
		number, joined := bytes.CutPrefix(rest, beforeValue)
		for len(number) > 0 && ends[number[len(number)-1]] {
			number = number[:len(number)-1]
		}
		value, err := parseValue(number)
		if err != nil || !timely || !joined {
			return orBroken(garbled("row %q", line), s.in)
		}
		s.times, s.values = append(s.times, at), append(s.values, value)
	}
}

// hourClock reads RFC 3339 times in UTC, and their date only when the hour changes.
type hourClock struct {
	hour  [len("2006-01-02T15:")]byte
	start int64
}

func (c *hourClock) cut(text []byte) (nanos int64, rest []byte, ok bool) {
	if len(text) < len(c.hour)+len("04:05Z") {
		return 0, nil, false
	}
	if hour := [len(c.hour)]byte(text); hour != c.hour {
		start, err := time.Parse("2006-01-02T15:", string(text[:len(hour)]))
		if err != nil {
			return 0, nil, false
		}
		c.hour, c.start = hour, start.UnixNano()
	}
	t := text[len(c.hour):]
	ok = t[0]-'0' < 6 && t[1]-'0' < 10 && t[2] == ':' && t[3]-'0' < 6 && t[4]-'0' < 10
	nanos, rest = c.start+(600*int64(t[0]-'0')+60*int64(t[1]-'0')+10*int64(t[3]-'0')+int64(t[4]-'0'))*1e9, t[5:]
	if rest[0] == '.' {
		rest = rest[1:]
		for unit := int64(1e8); unit > 0 && len(rest) > 1 && rest[0]-'0' < 10; unit, rest = unit/10, rest[1:] {
			nanos += unit * int64(rest[0]-'0')
		}
	}
	if !ok || len(rest) == 0 || rest[0] != 'Z' {
		return 0, nil, false
	}
	return nanos, rest[1:], true
}

func (x *rowSyntax) parseNames(line []byte) (series workload.Series, size int, err error) {
	var names [3][]byte
	rest, ok := bytes.CutPrefix(line, []byte(x.before[0]))
	for i := 0; i < len(names) && ok; i++ {
		names[i], rest, ok = bytes.Cut(rest, []byte(x.before[i+1]))
	}
	if !ok {
		return series, 0, garbled("row %q", line)
	}
	series, err = parseSeries(names[0], names[1], names[2])
	return series, len(line) - len(rest), err
}

func parseValue(text []byte) (float64, error) {
	if value, ok := decimal.ParseShort(text, '.'); ok {
		return value, nil
	}
	return strconv.ParseFloat(string(text), 64)
}

// drain reads to the end, which tells a whole body from a cut one and frees the connection.
func drain(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}

// orBroken tells nonsense in a whole answer from the note with which a server breaks one off.
func orBroken(nonsense error, rest io.Reader) error {
	if err := drain(rest); err != nil {
		return fmt.Errorf("%w, after %s", err, nonsense.Error())
	}
	return nonsense
}
