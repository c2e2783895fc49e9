package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"meterline/internal/base/flow"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/export"
	"meterline/internal/sql/render"
	"meterline/internal/sql/syntax"
)

// parquetMemory is for a row group on its way out.
const parquetMemory = 32 << 20

// failureMarkHeader is the console's, since a browser drops the end of a broken answer. One that fails late then ends in good order,
// with a line of the header's text and the reason.
const failureMarkHeader = "Meterline-Failure-Mark"

// AddSQL adds POST /v1/sql, before the API serves. Nodes do without, so that they never load the parser.
func (a *API) AddSQL() { a.routeQuery("/v1/sql", "POST", a.sql) }

func (a *API) sql(w http.ResponseWriter, r *http.Request, lease *lease) (plan, bool) {
	form, formErr := parseForm(r.URL.RawQuery, nil, "format")
	format, err := form.format(export.Formats...)
	if err = cmp.Or(formErr, err); err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return plan{}, false
	} else if r.ContentLength > syntax.MaxBytes {
		refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the statement is longer than the limit of %d KiB", syntax.MaxBytes>>10))
		return plan{}, false
	}
	body, ok := a.takeList(w, r, lease)
	if !ok {
		return plan{}, false
	}
	p := plan{format: format, class: flow.Scan, statement: string(body), write: func(ctx context.Context, out *answer) (int64, error) {
		rows, err := render.Write(ctx, render.Engine(a.config.Client), string(body), out, out.format)
		if mark := r.Header.Get(failureMarkHeader); err != nil && mark != "" && out.started {
			if _, unsent := fmt.Fprintf(out, "\n%.100s%.1000s\n", mark, safetext.Line(cmp.Or(context.Cause(ctx), err).Error())); unsent == nil {
				a.metrics.brokenAnswers.Inc()
				return 0, nil
			}
		}
		return rows, err
	}}
	if format == export.Parquet {
		p.memory = parquetMemory
	}
	return p, true
}
