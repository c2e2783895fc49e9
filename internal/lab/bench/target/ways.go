package target

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// A Way is one form in which a store gives an answer.
type Way struct {
	Name string
	// Fetch takes the whole answer, and returns its rows or, over HTTP, its bytes, which it does not parse.
	Fetch func(context.Context, workload.Query) (size int64, err error)
}

// bucket is the length that a query is summarized by: a meter by hour, and a feeder's total by minute.
func bucket(q workload.Query) time.Duration {
	if q.ByFeeder {
		return time.Minute
	}
	return time.Hour
}

// Ways lists Meterline's, through the Go client and over HTTP.
func (c Client) Ways(gateways *HTTP) []Way {
	query := func(q workload.Query) client.Query {
		id, asked := strconv.Itoa(int(q.ID)), client.Query{From: time.Unix(0, q.From.Start()), To: time.Unix(0, q.To.Start())}
		if q.ByFeeder {
			asked.Feeders = []client.FeederSpan{client.Feeder(id)}
		} else {
			asked.Meters = []string{id}
		}
		return asked
	}
	selection := func(q workload.Query) string {
		stamp := func(s meters.Slot) string { return time.Unix(0, s.Start()).UTC().Format(time.RFC3339) }
		return fmt.Sprintf("%s=%d&from=%s&to=%s", subject(q), q.ID, stamp(q.From), stamp(q.To))
	}
	ways := []Way{{"client", func(ctx context.Context, q workload.Query) (points int64, _ error) {
		rows := c.Client.Query(ctx, query(q))
		for rows.Next() {
			points += int64(len(rows.Columns().Times))
		}
		return points, rows.Err()
	}}}
	for _, format := range []string{"arrow", "arrow-plain", "csv", "json"} {
		path := func(q workload.Query) string { return "/v1/points?format=" + format + "&" + selection(q) }
		if ways = append(ways, gateways.way(format, path)); format == "csv" || format == "json" {
			ways = append(ways, gateways.zipped().way(format+"-gzip", path))
		}
	}
	return append(ways,
		Way{"summary", func(ctx context.Context, q workload.Query) (rows int64, _ error) {
			answer := c.Client.Summarize(ctx, client.SummaryQuery{Query: query(q), Every: bucket(q), Total: q.ByFeeder})
			for answer.Next() {
				rows += int64(len(answer.Run().Summaries))
			}
			return rows, answer.Err()
		}},
		gateways.way("summary-csv", func(q workload.Query) string {
			return fmt.Sprintf("/v1/summary?every=%gs&total=%t&%s", bucket(q).Seconds(), q.ByFeeder, selection(q))
		}))
}

// Ways lists the peer's. Its summaries hold only the mean.
func (v Victoria) Ways() []Way {
	seconds := func(s meters.Slot) int64 { return s.Start() / int64(time.Second) }
	match := func(q workload.Query) string { return fmt.Sprintf(`{%s="%d"}`, subject(q), q.ID) }
	export := func(h *HTTP, name, path string) Way {
		return h.way(name, func(q workload.Query) string {
			return fmt.Sprintf("%smatch[]=%s&start=%d&end=%d", path, url.QueryEscape(match(q)), seconds(q.From), seconds(q.To))
		})
	}
	const csv, json = "/api/v1/export/csv?format=feeder,meter,__name__,__timestamp__:rfc3339,__value__&", "/api/v1/export?"
	return []Way{
		export(v.HTTP, "csv", csv), export(v.HTTP.zipped(), "csv-gzip", csv),
		export(v.HTTP, "json", json), export(v.HTTP.zipped(), "json-gzip", json),
		v.HTTP.way("summary", func(q workload.Query) string {
			step := int64(bucket(q).Seconds())
			means := fmt.Sprintf("avg_over_time(%s[%ds])", match(q), step)
			if q.ByFeeder {
				means = "sum(" + means + ")"
			}
			return fmt.Sprintf("/api/v1/query_range?query=%s&start=%d&end=%d&step=%d", url.QueryEscape(means), seconds(q.From)+step, seconds(q.To), step)
		}),
	}
}

func (h *HTTP) zipped() *HTTP {
	return &HTTP{gzip: true, addrs: h.addrs, scheme: h.scheme, token: h.token, client: h.client}
}

func (h *HTTP) way(name string, path func(workload.Query) string) Way {
	return Way{name, func(ctx context.Context, q workload.Query) (bytes int64, err error) {
		body, err := h.sendToAny(ctx, path(q), nil)
		if err != nil {
			return 0, err
		}
		defer body.Close()
		s := newScratch(body)
		defer scratches.Put(s)
		for err == nil {
			var n int
			n, err = s.in.Discard(1 << 30)
			bytes += int64(n)
		}
		if err == io.EOF { //nolint:errorlint // only the plain end means a whole answer
			err = nil
		}
		return bytes, err
	}}
}
