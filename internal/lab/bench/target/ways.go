package target

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"math/rand/v2"
	"strings"

	"meterline/client"
	"meterline/internal/lab/bench/workload"
)

// A Way is one form in which a store gives answers.
type Way interface {
	Reader
	// Take receives a whole answer and returns its rows or, over HTTP, its bytes, which it does not parse.
	Take(context.Context, workload.Query, workload.Reduction) (size int64, err error)
	Reducer
}

// A Reducer has the store work figures out.
type Reducer interface {
	Figures(context.Context, workload.Query, workload.Reduction) (workload.Figures, error)
}

// Figures implements Reducer, if each of the readers does.
func (r Readers) Figures(ctx context.Context, q workload.Query, how workload.Reduction) (workload.Figures, error) {
	return r[rand.IntN(len(r))].(Reducer).Figures(ctx, q, how)
}

// Take implements Way.
func (c Client) Take(ctx context.Context, q workload.Query, how workload.Reduction) (int64, error) {
	if how != workload.Raw {
		figures, err := c.Figures(ctx, q, how)
		return int64(len(figures.Main)), err
	}
	var points Count
	err := c.Query(ctx, q, &points)
	return int64(points), err
}

// Figures implements Way.
func (c Client) Figures(ctx context.Context, q workload.Query, how workload.Reduction) (figures workload.Figures, err error) {
	request := clientQuery(q)
	request.Channels = []string{how.Channel().String()}
	if request.All = how == workload.FleetMax; request.All {
		request.Feeders, request.Meters = nil, nil
	}
	if request.Latest = how == workload.Latest; request.Latest {
		rows := c.Client.Query(ctx, request)
		for rows.Next() {
			figures.Main = append(figures.Main, rows.Columns().Values...)
		}
		return figures, rows.Err()
	}
	rows := c.Client.Summarize(ctx, client.SummaryQuery{Query: request, Every: how.Bucket(), Total: how.AddsMeters(), Increase: how == workload.Increase})
	for column := mainColumn(how); rows.Next(); {
		for _, row := range rows.Run().Summaries {
			figures.Estimated = append(figures.Estimated, float64(row.Estimated))
			switch column {
			case "mean":
				figures.Main = append(figures.Main, row.Mean())
			case "max":
				figures.Main = append(figures.Main, row.Max)
			default:
				figures.Main = append(figures.Main, row.Sum)
			}
		}
	}
	return figures, rows.Err()
}

func mainColumn(how workload.Reduction) string {
	return [...]string{workload.HourlyMeans: "mean", workload.Total: "sum", workload.Increase: "sum", workload.Latest: "value", workload.FleetMax: "max"}[how]
}

// Take implements Way.
func (p Points) Take(ctx context.Context, q workload.Query, how workload.Reduction) (int64, error) {
	return p.HTTP.take(ctx, p.path(q, how))
}

// Figures implements Way.
func (p Points) Figures(ctx context.Context, q workload.Query, how workload.Reduction) (figures workload.Figures, err error) {
	family, _, _ := strings.Cut(p.Format, "-")
	err = p.HTTP.read(ctx, p.path(q, how), func(body io.Reader) (err error) {
		var again bytes.Buffer
		if figures.Main, err = columnReaders[family](io.TeeReader(body, &again), mainColumn(how)); err == nil && how == workload.Total {
			figures.Estimated, err = columnReaders[family](&again, "estimated")
		}
		return err
	})
	return figures, err
}

// Take implements Way.
func (v Victoria) Take(ctx context.Context, q workload.Query, how workload.Reduction) (int64, error) {
	return v.HTTP.take(ctx, v.path(q, how))
}

// Figures implements Way.
func (v Victoria) Figures(ctx context.Context, q workload.Query, how workload.Reduction) (figures workload.Figures, err error) {
	err = v.HTTP.read(ctx, v.path(q, how), func(body io.Reader) (err error) {
		figures.Main, err = prometheusValues(body)
		return err
	})
	return figures, err
}

// Zipped returns a client with the same connections that asks for gzip.
func (h *HTTP) Zipped() *HTTP {
	return &HTTP{gzip: true, addrs: h.addrs, scheme: h.scheme, token: h.token, client: h.client}
}

// read hands an answer to decode, unzipped.
func (h *HTTP) read(ctx context.Context, path string, decode func(io.Reader) error) error {
	body, err := h.sendToAny(ctx, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	if !h.gzip {
		return decode(body)
	}
	in := bufio.NewReader(body)
	if magic, _ := in.Peek(2); string(magic) != "\x1f\x8b" {
		return decode(in) // A short answer comes plain.
	}
	plain, err := gzip.NewReader(in)
	if err != nil {
		return err
	}
	return decode(plain)
}

func (h *HTTP) take(ctx context.Context, path string) (bytes int64, err error) {
	body, err := h.sendToAny(ctx, path, nil)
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
}
