package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"meterline/client"
	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

// attributesBody has room for some 500,000 rows.
var attributesBody = bodyLimit{16 << 20, "; send the file in parts, or use `meterline meters load`, which has no limit"}

var attributeFormats = []export.Format{export.CSV, export.JSON, export.Arrow, export.PlainArrow}

func (a *API) attributes(rawQuery string, _ []string) (plan, error) {
	f, formErr := parseForm(rawQuery, []string{"meter", "where"}, "at", "tz", "format")
	format, formatErr := f.format(attributeFormats...)
	q, err := f.selection().Attributes(f.Get("at"), time.Now())
	return plan{format: format, class: flow.Scan, write: func(ctx context.Context, out *answer) (_ int64, err error) {
		q.Names, err = a.config.Client.AttributeNames(ctx)
		if partial, ok := errors.AsType[*client.PartialError](err); ok {
			return 0, fmt.Errorf("%w: some attributes may be missing: %s", client.ErrUnavailable, partial.Missing[0].Reason)
		} else if err != nil {
			return 0, err
		}
		return export.CopyAttributes(out, out.format, time.UTC, q.Names, a.config.Client.Attributes(ctx, q), false)
	}}, cmp.Or(formErr, formatErr, err)
}

// attributeChanges has the next cursor before its first row.
func (a *API) attributeChanges(w http.ResponseWriter, cursor string) producer {
	return func(ctx context.Context, out *answer) (int64, error) {
		pull, err := a.config.Client.AttributeChanges(ctx, cursor)
		if err != nil {
			return 0, err
		}
		w.Header().Set("Meterline-Cursor", pull.Cursor)
		return export.CopyAttributes(out, out.format, time.UTC, pull.Names, pull.Periods(), true)
	}
}

func (a *API) postAttributes(w http.ResponseWriter, r *http.Request) {
	table, err := readAttributes(r)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	a.actInParts(w, r, func(ctx context.Context) error {
		_, err := a.config.Client.LoadAttributes(ctx, table)
		return err
	})
}

func readAttributes(r *http.Request) (table client.AttributeTable, err error) {
	f, err := parseForm(r.URL.RawQuery, nil, textParameters...)
	if err != nil {
		return table, err
	}
	o, err := f.textOptions()
	if err != nil {
		return table, err
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return table, err
	}
	return params.AttributeFile(io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body))), o)
}
