package target

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
)

type point struct {
	series workload.Series
	time   int64
	value  float64
}

type points []point

func (p *points) Add(series workload.Series, times []int64, values []float64) {
	for i := range times {
		*p = append(*p, point{series, times[i], values[i]})
	}
}

func serve(t *testing.T, handler http.HandlerFunc) *HTTP {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	h := NewHTTP([]string{server.Listener.Addr().String()}, "", nil)
	t.Cleanup(h.Close)
	return h
}

// exported returns an answer as the server writes it, and its points.
func exported(t testing.TB, format string, count int, slots meters.Slot) (body []byte, want points) {
	fleet, _ := meters.New(meters.Config{Meters: 100})
	var out bytes.Buffer
	w := export.NewWriter(&out, export.Format(format), false)
	for i := range count {
		m, channel := fleet.Meter(i), meters.Channel(i%meters.Channels)
		times, values := m.Append(nil, nil, channel, 179_000_000, 179_000_000+slots)
		want.Add(workload.Series{Feeder: 14, Meter: m.Number, Channel: channel}, times, values)
		if err := w.Write(keys.Series{Feeder: "14", Meter: m.Name(), Channel: channel.String()}, times, values); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Finish(nil); err != nil {
		t.Fatal(err)
	}
	return out.Bytes(), want
}

func TestEachFormatComesBackWholeOrFails(t *testing.T) {
	for _, format := range []string{"csv", "json", "arrow"} {
		for _, count := range []int{0, 20} {
			body, want := exported(t, format, count, 5000)
			var got points
			whole := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) })
			if err := (Points{whole, format}).Query(t.Context(), workload.Query{}, &got); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s: %d of %d points, %v", format, len(got), len(want), err)
			}
			broken := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				_, _ = w.Write(body[:len(body)/2])
				_, _ = w.Write([]byte("\nERROR: cut short\n"))
				w.(http.Flusher).Flush()
				panic(http.ErrAbortHandler)
			})
			if err := (Points{broken, format}).Query(t.Context(), workload.Query{}, &got); err == nil || errors.Is(err, ErrGarbled) {
				t.Errorf("%s: a broken connection gave %v, want a plain error", format, err)
			}
		}
	}
}

func TestForeignNamesAreGarbled(t *testing.T) {
	for _, row := range []string{"014,1,power.kw", "14,x,power.kw", "14,1,power.w", "14,,power.kw"} {
		err := csvRows.decode(strings.NewReader(csvRows.header+row+",2026-01-01T00:00:00Z,1\n"), new(points))
		if !errors.Is(err, ErrGarbled) {
			t.Errorf("%s gave %v", row, err)
		}
	}
}

func TestLineProtocol(t *testing.T) {
	requests := make(chan string, 1)
	batch := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests <- fmt.Sprint(r.URL, " ", string(body))
		w.WriteHeader(http.StatusServiceUnavailable)
	}).NewBatch()
	batch.Add(workload.Series{Feeder: 14, Meter: 8812}, []int64{1767225600250 * int64(time.Millisecond)}, []float64{0.45399999999999996})
	if err := batch.Send(t.Context()); err == nil || errors.Is(err, ErrRefused) {
		t.Errorf("a 503 gave %v, want an unknown outcome", err)
	}
	if got, want := <-requests, "/api/v2/write?precision=ms power,feeder=14,meter=8812 kw=0.45399999999999996 1767225600250\n"; got != want {
		t.Errorf("sent %q, want %q", got, want)
	}
}

// nativeSample has times 1, 11, 21, 32 s as second steps, and values 1.25, 1.2, 2.2, 2.2 as steps.
func nativeSample() []byte {
	varints := func(numbers ...int64) (b []byte) {
		for _, n := range numbers {
			b = binary.AppendVarint(b, n)
		}
		return b
	}
	times, values := varints(10_000, 0, 1000), varints(-5, 100, 0)
	block := slices.Concat(varints(1000, 32_000, 125), []byte{4}, varints(-2), []byte{secondSteps, plainSteps, 64},
		[]byte{byte(len(times))}, times, []byte{byte(len(values))}, values)
	body := make([]byte, 16)
	for _, record := range [][]byte{[]byte("power.kw\x01feeder\x0114\x01meter\x018812\x01"), block} {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(record))), record...)
	}
	return body
}

const jsonSample = `{"metric":{"__name__":"power.kw","feeder":"14","meter":"8812"},"values":[1.25,1.2,2.2,2.2],"timestamps":[1000,11000,21000,32000]}` + "\n"

func TestPeerAnswersAreTrimmedToTheWindow(t *testing.T) {
	series := workload.Series{Feeder: 14, Meter: 8812}
	want := points{{series, 11e9, 1.2}, {series, 21e9, 2.2}}
	for asJSON, body := range map[bool][]byte{false: nativeSample(), true: []byte(jsonSample)} {
		var got points
		h := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) })
		if err := (Victoria{h, asJSON}).Query(t.Context(), workload.Query{From: 1, To: 3}, &got); err != nil || !slices.Equal(got, want) {
			t.Errorf("JSON=%v: got %v, %v", asJSON, got, err)
		}
	}
}

type pairChecker struct{ *testing.T }

func (c pairChecker) Add(_ workload.Series, times []int64, values []float64) {
	if len(times) != len(values) {
		c.Fatalf("%d times and %d values", len(times), len(values))
	}
}

func FuzzDecoders(f *testing.F) {
	csv, _ := exported(f, "csv", 2, 3)
	json, _ := exported(f, "json", 2, 3)
	for _, seed := range [][]byte{csv, json, nativeSample(), []byte(jsonSample)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		w := window{sink: pairChecker{t}, to: 1 << 62}
		_ = csvRows.decode(bytes.NewReader(body), w.sink)
		_ = jsonRows.decode(bytes.NewReader(body), w.sink)
		_ = decodeNative(bytes.NewReader(body), w)
		_ = decodeJSONLines(bytes.NewReader(body), w)
	})
}

func TestForbiddenIsNotWorthRepeating(t *testing.T) {
	h := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	if err := h.NewBatch().Send(t.Context()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a 403 gave %v", err)
	}
}
