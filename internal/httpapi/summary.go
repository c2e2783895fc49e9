package httpapi

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"meterline/client"
	"meterline/internal/export"
	"meterline/internal/params"
)

// totalOverhead is a total's memory at worst: its rows, and the meters that it remembers.
const totalOverhead = 64 << 20

func (a *API) summary(w http.ResponseWriter, r *http.Request, meters []string) {
	query, format, err := parseSummary(r.URL.RawQuery, meters)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	memory := queryOverhead
	if query.Total || query.ByFeeder || query.Increase {
		memory += totalOverhead
	}
	a.serveAnswer(w, r, format, memory, a.probeText(query.Partial, func(out io.Writer, partial bool) (int64, error) {
		query.Partial = partial
		return export.CopySummaries(out, format, &query, a.config.Client.Summarize(r.Context(), query))
	}))
}

func parseSummary(rawQuery string, meters []string) (q client.SummaryQuery, format export.Format, err error) {
	form, err := parseForm(rawQuery, listParameters, "all", "from", "to", "last", "every", "tz", "total", "by_feeder", "increase", "format", "partial")
	if err != nil {
		return q, "", err
	}
	format, formatErr := form.format(export.CSV, export.JSON, export.Arrow)
	points, queryErr := form.query(meters)
	summary := params.Summary{Every: form.Get("every")}
	flagErr := form.flags(map[string]*bool{"total": &summary.Total, "by_feeder": &summary.ByFeeder, "increase": &summary.Increase})
	if err = cmp.Or(formatErr, queryErr, flagErr); err != nil {
		return q, "", err
	}
	zone, _ := form.selection().Location() // checked with the query
	q, err = summary.Query(points, zone)
	return q, format, err
}

func (a *API) list(level client.Level) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query, format, err := parseList(r.URL.RawQuery, level)
		if err != nil {
			refuse(w, http.StatusBadRequest, err.Error())
			return
		}
		a.serveAnswer(w, r, format, queryOverhead, a.probeText(query.Partial, func(out io.Writer, partial bool) (int64, error) {
			query.Partial = partial
			return export.CopyNames(out, format, level, a.config.Client.List(r.Context(), query))
		}))
	}
}

func parseList(rawQuery string, level client.Level) (q client.ListQuery, format export.Format, err error) {
	form, err := parseForm(rawQuery, []string{"meter", "feeder"}, "limit", "format", "partial")
	if err != nil {
		return q, "", err
	}
	limit, err := strconv.Atoi(cmp.Or(form.Get("limit"), "0"))
	if err != nil {
		return q, "", fmt.Errorf("limit: %.32q is not a whole number", form.Get("limit"))
	}
	format, formatErr := form.format(export.CSV, export.JSON)
	q, err = form.selection().List(level, limit)
	flagErr := form.flags(map[string]*bool{"partial": &q.Partial})
	return q, format, cmp.Or(formatErr, flagErr, err)
}
