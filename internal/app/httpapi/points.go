package httpapi

import (
	"cmp"
	"context"

	"meterline/internal/dataio/export"
)

func (a *API) points(rawQuery string, meters []string) (plan, error) {
	form, err := parseForm(rawQuery, append([]string{"where"}, listParameters...), "all", "from", "to", "last", "tz", "latest", "format", "partial")
	if err != nil {
		return plan{}, err
	}
	format, formatErr := form.format(export.CSV, export.JSON, export.Arrow, export.PlainArrow)
	query, err := form.query(meters)
	return plan{format: format, class: classOf(&query), query: &query, write: func(ctx context.Context, out *answer) (_ int64, err error) {
		rows := a.query(ctx, query)
		if query.Partial {
			if rows, out.missing, err = a.probe(ctx, query, rows, out.lease); err != nil {
				return 0, err
			}
		}
		if query.Latest && query.To.IsZero() {
			out.lastReadings = rows
		}
		return export.Copy(out, out.format, rows, len(out.missing) > 0)
	}}, cmp.Or(formatErr, err)
}
