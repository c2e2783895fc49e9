package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/export"
	"meterline/internal/params"
)

// queryOverhead is a query's memory at worst, when its reader stalls: the frames
// that the client has read ahead, and the writer's buffers.
const queryOverhead = 8 << 20

var contentTypes = map[export.Format]string{
	export.CSV:   "text/csv; charset=utf-8",
	export.JSON:  "application/json; charset=utf-8",
	export.Arrow: "application/vnd.apache.arrow.stream",
}

func (a *API) points(w http.ResponseWriter, r *http.Request) {
	query, format, err := parsePoints(r.URL.RawQuery)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	lease, err := a.queries.admit(queryOverhead)
	if err != nil {
		unavailable(w, err)
		return
	}
	defer lease.release()

	out := &answer{w: w, contentType: contentTypes[format], timeout: a.readerTimeout}
	rows := a.query(r.Context(), query)
	if query.Partial {
		if rows, out.missing, err = a.probe(r.Context(), query, rows, lease); err != nil {
			failRead(w, err)
			return
		}
	}
	points, err := export.Copy(out, format, rows, len(out.missing) > 0)
	_, partial := errors.AsType[*client.PartialError](err)
	switch {
	case err == nil || partial:
		a.metrics.pointsRead.Add(float64(points))
	case !out.started:
		failRead(w, err)
	default:
		a.metrics.brokenAnswers.Inc()
		if r.Context().Err() == nil {
			a.config.Logger.Warn("answer broken off", "client", r.RemoteAddr, "points", points, "error", err)
		}
		// The flush delivers the spoilt ending to those who cannot see a missing last chunk, such as HTTP/1.0 proxies.
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
}

func (a *API) readerTimeout() time.Duration {
	if requests, _ := a.queries.inUse(); requests > a.limits.crowd {
		return a.limits.slowInCrowd
	}
	return a.limits.slowPeer
}

var (
	listParameters   = []string{"meter", "feeder", "channel"}
	singleParameters = []string{"from", "to", "last", "format", "partial"}
	// loginParameters carry a token, as in InfluxDB 1.
	loginParameters = []string{"u", "p"}
)

// parsePoints refuses unknown names, since a misspelt bound would silently widen the answer.
func parsePoints(rawQuery string) (q client.Query, format export.Format, err error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return q, "", fmt.Errorf("the query string is malformed: %w", err)
	}
	for name, given := range values {
		switch {
		case slices.Contains(listParameters, name), slices.Contains(loginParameters, name):
		case !slices.Contains(singleParameters, name):
			return q, "", fmt.Errorf("unknown parameter %.32q; the parameters are %s", name, slices.Concat(listParameters, singleParameters))
		case len(given) > 1:
			return q, "", fmt.Errorf("%s is given twice", name)
		}
	}
	if format, err = export.ParseFormat(cmp.Or(values.Get("format"), "csv"), export.CSV, export.JSON, export.Arrow); err != nil {
		return q, "", err
	}
	partial, err := strconv.ParseBool(cmp.Or(values.Get("partial"), "false"))
	if err != nil {
		return q, "", fmt.Errorf("partial: %.32q is neither true nor false", values.Get("partial"))
	}
	q, err = params.Selection{
		Meters: values["meter"], Feeders: values["feeder"], Channels: values["channel"],
		From: values.Get("from"), To: values.Get("to"), Last: values.Get("last"),
	}.Query(time.Now())
	q.Partial = partial
	return q, format, err
}

// answer sends the status with the first bytes, so that until then an error can take its place.
type answer struct {
	w           http.ResponseWriter
	contentType string
	missing     []client.Gap
	timeout     func() time.Duration
	started     bool
}

// maxMissingHeaders keeps the headers within what proxies accept. The body lists every gap.
const maxMissingHeaders = 8

func (a *answer) Write(p []byte) (int, error) {
	if !a.started {
		a.started = true
		header := a.w.Header()
		header.Set("Content-Type", a.contentType)
		if len(a.missing) > 0 {
			header.Set("Meterline-Partial", "true")
			for _, gap := range a.missing[:min(len(a.missing), maxMissingHeaders)] {
				header.Add("Meterline-Missing", fmt.Sprintf("%.300s", strconv.QuoteToASCII(export.Interval(gap))))
			}
			a.w.WriteHeader(http.StatusPartialContent)
		}
	}
	_ = http.NewResponseController(a.w).SetWriteDeadline(time.Now().Add(a.timeout()))
	return a.w.Write(p)
}
