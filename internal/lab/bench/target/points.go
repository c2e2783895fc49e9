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

	"meterline/internal/decimal"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/meters"
)

// Points reads from /v1/points in one Format: csv, json or arrow.
type Points struct {
	HTTP   *HTTP
	Format string
}

// Query implements Reader.
func (p Points) Query(ctx context.Context, q workload.Query, sink workload.Sink) error {
	stamp := func(s meters.Slot) string { return time.Unix(0, s.Start()).UTC().Format(time.RFC3339) }
	path := fmt.Sprintf("/v1/points?%s=%d&from=%s&to=%s&format=%s", subject(q), q.ID, stamp(q.From), stamp(q.To), p.Format)
	body, err := p.HTTP.sendToAny(ctx, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	switch p.Format {
	case "arrow":
		return decodeArrow(body, sink)
	case "json":
		return jsonRows.decode(body, sink)
	}
	return csvRows.decode(body, sink)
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
		stamp, number, _ := bytes.Cut(line[len(s.raw):], []byte(x.before[4]))
		var at time.Time
		value, err := parseValue(bytes.TrimRight(number, x.after))
		if err != nil || at.UnmarshalText(stamp) != nil {
			return orBroken(garbled("row %q", line), s.in)
		}
		s.times, s.values = append(s.times, at.UnixNano()), append(s.values, value)
	}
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
