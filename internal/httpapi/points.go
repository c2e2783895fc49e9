package httpapi

import (
	"cmp"
	"net/http"

	"meterline/client"
	"meterline/internal/export"
)

func (a *API) points(w http.ResponseWriter, r *http.Request, meters []string) {
	query, format, err := parsePoints(r.URL.RawQuery, meters)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	a.serveAnswer(w, r, format, queryOverhead, func(out *answer, lease *lease) (_ int64, err error) {
		rows := a.query(r.Context(), query)
		if query.Partial {
			if rows, out.missing, err = a.probe(r.Context(), query, rows, lease); err != nil {
				return 0, err
			}
		}
		return export.Copy(out, format, rows, len(out.missing) > 0)
	})
}

func parsePoints(rawQuery string, meters []string) (client.Query, export.Format, error) {
	form, err := parseForm(rawQuery, listParameters, "all", "from", "to", "last", "tz", "latest", "format", "partial")
	if err != nil {
		return client.Query{}, "", err
	}
	format, formatErr := form.format(export.CSV, export.JSON, export.Arrow)
	q, err := form.query(meters)
	return q, format, cmp.Or(formatErr, err)
}
