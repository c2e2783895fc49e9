package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/export"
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
	a.conclude(r, out, points, err)
}

func (a *API) readerTimeout() time.Duration {
	if requests, _ := a.queries.inUse(); requests > a.limits.crowd {
		return a.limits.slowInCrowd
	}
	return a.limits.slowPeer
}

func parsePoints(rawQuery string) (client.Query, export.Format, error) {
	form, err := parseForm(rawQuery, listParameters, "from", "to", "last", "format", "partial")
	if err != nil {
		return client.Query{}, "", err
	}
	format, formatErr := form.format(export.CSV, export.JSON, export.Arrow)
	q, err := form.query()
	return q, format, cmp.Or(formatErr, err)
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
