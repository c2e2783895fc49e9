package httpapi

import (
	"context"
	"net/http"
	"time"

	"meterline/client"
)

func (a *API) getBalance(w http.ResponseWriter, r *http.Request) {
	if balance, err := a.config.Client.Balance(r.Context()); err != nil {
		failRead(w, err)
	} else {
		sendJSON(w, http.StatusOK, balance)
	}
}

func (a *API) putBalance(w http.ResponseWriter, r *http.Request) {
	f, err := parseForm(r.URL.RawQuery, nil, "paused", "yes")
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	paused := f.Get("paused")
	if paused != "true" && paused != "false" {
		refuse(w, http.StatusBadRequest, "paused: give true or false")
		return
	}
	actOnConsent(w, r, f.Get("yes"), func(time.Time) (act, error) {
		return act{prepare: func(ctx context.Context) (client.Prepared, error) {
			return a.config.Client.PrepareBalance(ctx, paused == "true")
		}}, nil
	})
}
