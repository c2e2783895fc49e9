package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
	"meterline/internal/sql/render"
	"meterline/internal/sql/syntax"
)

// parquetMemory is for a row group on its way out.
const parquetMemory = 32 << 20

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
		return render.Write(ctx, render.Engine(a.config.Client), string(body), out, out.format)
	}}
	if format == export.Parquet {
		p.memory = parquetMemory
	}
	return p, true
}
