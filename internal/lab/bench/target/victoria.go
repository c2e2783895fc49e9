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

func (v Victoria) path(q workload.Query, how workload.Reduction) string {
	from, to, step := q.From.Start()/int64(time.Second), q.To.Start()/int64(time.Second), int64(how.Bucket().Seconds())
	match := fmt.Sprintf(`{%s="%d"}`, subject(q), q.ID)
	over := func(seconds int64) string { return fmt.Sprintf("(%s%s[%ds])", how.Channel(), match, seconds) }
	// The peer's windows include their ends and not their starts, so each ends a millisecond early.
	instant := func(query string) string {
		return fmt.Sprintf("/api/v1/query?time=%d.999&query=%s", to-1, url.QueryEscape(query))
	}
	buckets := func(query string) string {
		return fmt.Sprintf("/api/v1/query_range?start=%d.999&end=%d.999&step=%d&query=%s", (from/step+1)*step-1, (to+step-1)/step*step-1, step, url.QueryEscape(query))
	}
	switch how {
	case workload.HourlyMeans:
		return buckets("avg(avg_over_time" + over(step) + ")")
	case workload.Total:
		return buckets("sum(avg_over_time" + over(step) + ")")
	case workload.Increase:
		return buckets("sum(increase" + over(step) + ")")
	case workload.Latest:
		return instant("last_over_time" + over(to-from))
	case workload.FleetMax:
		match = ""
		return instant("max(max_over_time" + over(to-from) + ")")
	default:
		export := "/api/v1/export/native"
		if v.JSON {
			export = "/api/v1/export"
		}
		return fmt.Sprintf("%s?start=%d&end=%d&match[]=%s", export, from, to, url.QueryEscape(match))
	}
}

// Query implements Reader.
func (v Victoria) Query(ctx context.Context, q workload.Query, sink workload.Sink) error {
	decode := decodeNative
	if v.JSON {
		decode = decodeJSONLines
	}
	return v.HTTP.read(ctx, v.path(q, workload.Raw), func(body io.Reader) error {
		return decode(body, window{sink: sink, from: q.From.Start(), to: q.To.Start()})
	})
}

// Flush makes what the peer has buffered visible to queries.
func (v Victoria) Flush(ctx context.Context) error { return v.tell(ctx, "/internal/force_flush", nil) }

// ImportPower saves CSV rows of feeder, meter, channel, time and value, all as power.
func (v Victoria) ImportPower(ctx context.Context, rows []byte) error {
	return v.tell(ctx, "/api/v1/import/csv?format=1:label:feeder,2:label:meter,4:time:rfc3339,5:metric:power.kw", rows)
}

func (v Victoria) tell(ctx context.Context, path string, body []byte) error {
	answer, err := v.HTTP.sendToAny(ctx, path, body)
	if err != nil {
		return err
	}
	return answer.Close()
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
