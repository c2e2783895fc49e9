package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meterline/client"
	"meterline/internal/dataio/lineproto"
	"meterline/internal/dataio/params"
)

func (a *API) deletePoints(w http.ResponseWriter, r *http.Request) {
	f, err := parseForm(r.URL.RawQuery, listParameters, "from", "to", "tz", "yes")
	if err == nil && r.ContentLength != 0 {
		err = errors.New("a delete takes no body; put what narrows it in the query string")
	}
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	actOnConsent(w, r, f.Get("yes"), func(now time.Time) (act, error) {
		q, err := f.selection().Deletion(now)
		return act{
			count:    func(ctx context.Context) (int64, error) { return a.config.Client.Count(ctx, q) },
			prepare:  func(ctx context.Context) (client.Prepared, error) { return a.config.Client.PrepareDelete(ctx, q) },
			question: func(ctx context.Context) (client.Prepared, error) { return a.config.Client.OfferDelete(ctx, q) },
		}, err
	})
}

func (a *API) getRetention(w http.ResponseWriter, r *http.Request) {
	if retention, err := a.config.Client.Retention(r.Context()); err != nil {
		failRead(w, err)
	} else if retention.Lost {
		sendJSON(w, http.StatusOK, map[string]string{"period": "unknown"})
	} else {
		sendJSON(w, http.StatusOK, map[string]string{"period": params.RetentionText(retention.Period)})
	}
}

func (a *API) putRetention(w http.ResponseWriter, r *http.Request) {
	f, err := parseForm(r.URL.RawQuery, nil, "period", "yes")
	var period time.Duration
	if err == nil {
		if period, err = params.Retention(f.Get("period")); err != nil {
			err = fmt.Errorf("period: %w", err)
		}
	}
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	actOnConsent(w, r, f.Get("yes"), func(now time.Time) (act, error) {
		return act{
			count: func(ctx context.Context) (int64, error) { return a.config.Client.Expiring(ctx, period) },
			offer: a.config.Client.OfferRetention,
			prepare: func(ctx context.Context) (client.Prepared, error) {
				return a.config.Client.PrepareRetention(ctx, period, now)
			},
		}, nil
	})
}

func (a *API) purge(w http.ResponseWriter, r *http.Request) {
	if left, err := a.config.Client.Unpurged(r.Context()); err != nil {
		unavailable(w, err)
	} else {
		sendJSON(w, http.StatusOK, left)
	}
}

// unexpired is a sink that refuses the points which were too old.
type unexpired struct {
	lineproto.Sink
	refused map[client.Point]bool
	horizon time.Time
}

func newUnexpired(sink lineproto.Sink, expired *client.ExpiredError) unexpired {
	u := unexpired{sink, make(map[client.Point]bool, len(expired.Points)), expired.Horizon}
	for _, p := range expired.Points {
		u.refused[p] = true
		p.Feeder = "" // as in a line that named none
		u.refused[p] = true
	}
	return u
}

func (u unexpired) AddBytes(feeder, meter, channel []byte, at int64, value float64) error {
	if p := (client.Point{Feeder: string(feeder), Meter: string(meter), Channel: string(channel), Time: at}); u.refused[p] {
		return &client.ExpiredError{Points: []client.Point{p}, Horizon: u.horizon}
	}
	return u.Sink.AddBytes(feeder, meter, channel, at, value)
}
