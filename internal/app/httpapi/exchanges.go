package httpapi

import (
	"context"
	"net/http"
	"time"

	"meterline/client"
	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

// exchangesBody has room for some 60,000.
var exchangesBody = bodyLimit{4 << 20, "; send the file in parts"}

func (a *API) exchanges(rawQuery string, _ []string) (plan, error) {
	f, err := parseForm(rawQuery, listParameters, "from", "to", "last", "tz")
	var q client.Query
	if selection := f.selection(); err == nil {
		selection.All = len(selection.Meters)+len(selection.Feeders) == 0
		q, err = selection.Query(time.Now())
	}
	return plan{format: export.CSV, class: flow.Scan, write: func(ctx context.Context, out *answer) (int64, error) {
		return export.CopyExchanges(out, func(take func(client.Exchange) error) error { return a.config.Client.EachExchange(ctx, q, take) })
	}}, err
}

func (a *API) postExchanges(w http.ResponseWriter, r *http.Request) {
	exchanges, withdraw, err := readExchanges(r)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	act := a.config.Client.DeclareExchanges
	if withdraw {
		act = a.config.Client.WithdrawExchanges
	}
	a.actInParts(w, r, func(ctx context.Context) error { return act(ctx, exchanges) })
}

// actInParts answers with the outcome of an act that goes on for as long as it makes progress.
func (a *API) actInParts(w http.ResponseWriter, r *http.Request, act func(context.Context) error) {
	deadline, err := a.deadlineOf(r.Context())
	if err != nil {
		unavailable(w, err)
		return
	}
	if err := a.inParts(r.Context(), deadline, act); err != nil {
		failRead(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func readExchanges(r *http.Request) (exchanges []client.Exchange, withdraw bool, err error) {
	f, err := parseForm(r.URL.RawQuery, nil, append([]string{"withdraw", "decimal"}, textParameters...)...)
	if err != nil {
		return nil, false, err
	}
	var reader params.ExchangeReader
	if reader.Options, err = f.textOptions(); err != nil {
		return nil, false, err
	}
	if reader.Withdraw, err = f.flag("withdraw"); err != nil {
		return nil, false, err
	}
	exchanges, err = reader.File(r.Body)
	return exchanges, reader.Withdraw, err
}
