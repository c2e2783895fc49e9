package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
)

// cursorGrowth is the memory that a pull takes for each byte of its cursor.
const cursorGrowth = 16

// changes takes the cursor from the address or, since it grows with the ranges, from the body of a POST.
func (a *API) changes(w http.ResponseWriter, r *http.Request, lease *lease) (plan, bool) {
	form, formErr := parseForm(r.URL.RawQuery, []string{"feeder", "channel"}, "all", "exchanges", "attributes", "cursor", "format")
	format, formatErr := form.format(export.CSV, export.JSON, export.Arrow, export.PlainArrow, export.Parquet)
	selection := form.selection()
	var exchanges, attributes bool
	flagErr := form.flags(map[string]*bool{"all": &selection.All, "exchanges": &exchanges, "attributes": &attributes})
	if selection.All = selection.All || attributes; attributes && (exchanges || len(selection.Channels) > 0) {
		flagErr = errors.New("attributes are pulled for all meters, and by themselves")
	}
	query, err := selection.Changes(time.Now())
	if err = cmp.Or(formErr, formatErr, flagErr, err); err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return plan{}, false
	}
	cursor := form.Get("cursor")
	if r.Method == http.MethodPost || r.ContentLength != 0 {
		body, ok := a.takeList(w, r, lease)
		if !ok {
			return plan{}, false
		}
		if cursor = string(bytes.TrimSpace(body)); cursor == "" || form.Has("cursor") || r.Method != http.MethodPost {
			refuse(w, http.StatusBadRequest, "give the cursor either in the address of a GET, or as the body of a POST")
			return plan{}, false
		}
	}
	pull := a.config.Client.Changes
	if exchanges {
		pull = a.config.Client.ExchangeChanges
	}
	// Nothing tells beforehand how much has changed.
	p := plan{format: format, class: flow.Bulk, memory: cursorGrowth * len(cursor), write: func(ctx context.Context, out *answer) (int64, error) {
		return export.CopyChanges(out, out.format, pull(ctx, query, cursor), true)
	}}
	if attributes {
		p.write = a.attributeChanges(w, cursor)
	}
	if format == export.Parquet {
		p.memory += parquetMemory
	}
	return p, true
}
