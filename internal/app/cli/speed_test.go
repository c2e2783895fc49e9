package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"meterline/client"
	"meterline/internal/app/demo"
)

// BenchmarkInterfaces times each way in and out of a five-node cluster, with 90 days of one meter.
func BenchmarkInterfaces(b *testing.B) {
	_, u := startCluster(b)
	c, err := client.New(client.Config{Addrs: []string{u.addr}})
	if err == nil {
		defer c.Close()
		_, err = demo.Load(b.Context(), c, b.TempDir())
	}
	if err != nil {
		b.Fatal(err)
	}
	const path = "/v1/points?meter=8812&channel=power.kw&format="
	query := client.Query{Meters: []string{"8812"}, Channels: []string{"power.kw"}}
	csv := strings.ReplaceAll(u.request(200, "GET", path+"csv", ""), "14,8812,", "99,1,")
	var lines strings.Builder
	points := 0
	for rows := c.Query(b.Context(), query); rows.Next(); {
		for i, at := range rows.Columns().Times {
			fmt.Fprintf(&lines, "power,feeder=99,meter=2 kw=%v %d\n", rows.Columns().Values[i], at/1e9)
			points++
		}
	}
	run := func(name string, once func(u user)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				once(user{b, u.addr})
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
		})
	}
	run("go-client", func(u user) {
		rows := c.Query(b.Context(), query)
		for rows.Next() {
			_ = rows.Columns()
		}
		if rows.Err() != nil {
			u.t.Fatal(rows.Err())
		}
	})
	run("go-client-kept", func(u user) {
		times, values := make([]int64, 0, points), make([]float64, 0, points)
		for rows := c.Query(b.Context(), query); rows.Next(); {
			times, values = append(times, rows.Columns().Times...), append(values, rows.Columns().Values...)
		}
		if len(times) < points || len(values) < points {
			u.t.Fatalf("%d of %d points", len(times), points)
		}
	})
	fetch := func(name, url string, read func(io.Reader) error) {
		run(name, func(u user) {
			response, err := http.Get(url)
			if err != nil {
				u.t.Fatal(err)
			}
			defer response.Body.Close()
			if err := read(response.Body); err != nil || response.StatusCode != 200 {
				u.t.Fatal(response.Status, err)
			}
		})
	}
	buffered := bufio.NewReaderSize(nil, 1<<20)
	discard := func(body io.Reader) error {
		buffered.Reset(body)
		if _, err := buffered.Discard(1 << 40); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}
	for _, format := range []string{"arrow", "csv", "json"} {
		fetch("http-"+format, "http://"+u.addr+path+format, discard)
	}
	fetch("http-arrow-decoded", "http://"+u.addr+path+"arrow", func(body io.Reader) error {
		stream, err := ipc.NewReader(body)
		for err == nil && stream.Next() {
			_ = stream.RecordBatch()
		}
		if err != nil {
			return err
		}
		return stream.Err()
	})
	// The floor for Arrow: as many bytes, ready made, from a server that does nothing else.
	ready := []byte(u.request(200, "GET", path+"arrow", ""))
	bare := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for piece := range slices.Chunk(ready, 256<<10) {
			_, _ = w.Write(piece)
		}
	}))
	defer bare.Close()
	fetch("http-bare", bare.URL, discard)
	run("import", func(u user) { u.run(0, csv, "import", "-") })
	run("write", func(u user) { u.run(0, lines.String(), "write", "--precision", "s") })
	run("http-write", func(u user) {
		for text := lines.String(); text != ""; {
			end := strings.LastIndexByte(text[:min(len(text), 256<<10)], '\n') + 1
			u.request(204, "POST", "/write?precision=s", text[:end])
			text = text[end:]
		}
	})
}
