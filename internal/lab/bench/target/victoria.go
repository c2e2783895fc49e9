package target

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"time"

	"meterline/internal/lab/bench/workload"
)

// Victoria reads from a one-node VictoriaMetrics, by its native export or as JSON.
// The peer must join measurement and field with a dot, as Meterline does.
type Victoria struct {
	HTTP *HTTP
	JSON bool
}

// Query implements Reader.
func (v Victoria) Query(ctx context.Context, q workload.Query, sink workload.Sink) error {
	path, decode := "/api/v1/export/native?", decodeNative
	if v.JSON {
		path, decode = "/api/v1/export?", decodeJSONLines
	}
	w := window{sink: sink, from: q.From.Start(), to: q.To.Start()}
	body, err := v.HTTP.sendToAny(ctx, path+url.Values{
		"match[]": {fmt.Sprintf(`{%s="%d"}`, subject(q), q.ID)},
		"start":   {fmt.Sprint(w.from / int64(time.Second))},
		"end":     {fmt.Sprint(w.to / int64(time.Second))},
	}.Encode(), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	return decode(body, w)
}

// Flush makes what the peer has buffered visible to queries.
func (v Victoria) Flush(ctx context.Context) error {
	body, err := v.HTTP.sendToAny(ctx, "/internal/force_flush", nil)
	if err != nil {
		return err
	}
	return body.Close()
}

// window drops what lies outside a query: the peer sends whole blocks, and includes the end.
type window struct {
	sink     workload.Sink
	from, to int64
}

// addMillis takes times in milliseconds, and overwrites them.
func (w window) addMillis(series workload.Series, times []int64, values []float64) {
	const milli = int64(time.Millisecond)
	first, _ := slices.BinarySearch(times, w.from/milli)
	end, _ := slices.BinarySearch(times, w.to/milli)
	end = max(first, end)
	times = times[first:end]
	for i := range times {
		times[i] *= milli
	}
	w.sink.Add(series, times, values[first:end])
}

// decodeJSONLines reads lines of {"metric":{...},"values":[...],"timestamps":[...]}.
func decodeJSONLines(body io.Reader, w window) error {
	s := newScratch(body)
	defer scratches.Put(s)
	for {
		part, err := s.in.ReadSlice('\n')
		s.raw = append(s.raw, part...)
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			continue
		case errors.Is(err, io.EOF) && len(s.raw) == 0:
			return nil
		case err != nil:
			return err
		}
		series, err := s.parseJSONLine(s.raw)
		if err != nil {
			return err
		}
		w.addMillis(series, s.times, s.values)
		s.raw = s.raw[:0]
	}
}

func (s *scratch) parseJSONLine(line []byte) (workload.Series, error) {
	labels, rest, _ := bytes.Cut(bytes.TrimPrefix(line, []byte(`{"metric":`)), []byte(`,"values":[`))
	values, times, _ := bytes.Cut(bytes.TrimSuffix(rest, []byte("]}\n")), []byte(`],"timestamps":[`))
	var names struct {
		Channel string `json:"__name__"`
		Feeder  string `json:"feeder"`
		Meter   string `json:"meter"`
	}
	err := json.Unmarshal(labels, &names)
	s.times, s.values = s.times[:0], s.values[:0]
	for err == nil && len(values)+len(times) > 0 {
		var valueText, timeText []byte
		var value, millis float64
		valueText, values, _ = bytes.Cut(values, []byte(","))
		timeText, times, _ = bytes.Cut(times, []byte(","))
		if value, err = parseValue(valueText); err == nil {
			millis, err = parseValue(timeText)
		}
		s.times, s.values = append(s.times, int64(millis)), append(s.values, value)
	}
	if err != nil {
		return workload.Series{}, garbled("line %.80q: %v", line, err)
	}
	return parseSeries(names.Feeder, names.Meter, names.Channel)
}
