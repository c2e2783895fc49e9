package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meterline/client"
	"meterline/internal/lineproto"
	"meterline/internal/params"
)

func (a *API) deletePoints(w http.ResponseWriter, r *http.Request) {
	f, err := parseForm(r.URL.RawQuery, listParameters, "from", "to", "tz", "yes")
	var q client.Query
	var yes bool
	if err == nil && r.ContentLength != 0 {
		err = errors.New("a delete takes no body; put what narrows it in the query string")
	} else if err == nil {
		q, err = f.selection().Deletion(time.Now())
		yes, err = flagAfter(f, err)
	}
	switch {
	case err != nil:
		refuse(w, http.StatusBadRequest, err.Error())
	case yes:
		finishErase(w, a.config.Client.Delete(r.Context(), q))
	default:
		points, err := a.config.Client.Count(r.Context(), q)
		askForConsent(w, points, err)
	}
}

// flagAfter reads the caller's consent, unless there is an error already.
func flagAfter(f form, earlier error) (bool, error) {
	yes, err := f.flag("yes")
	return yes, cmp.Or(earlier, err)
}

func askForConsent(w http.ResponseWriter, points int64, err error) {
	if err != nil {
		failRead(w, err)
		return
	}
	reply := newErrorBody(http.StatusConflict, fmt.Sprintf("nothing has changed; this would remove %d points for good, so send it again with yes=true", points))
	reply.Points = &points
	sendJSON(w, http.StatusConflict, reply)
}

func finishErase(w http.ResponseWriter, err error) {
	if err != nil {
		failRead(w, err)
	} else {
		w.WriteHeader(http.StatusNoContent)
	}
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
	var yes bool
	if err == nil {
		if period, err = params.Retention(f.Get("period")); err != nil {
			err = fmt.Errorf("period: %w", err)
		}
		yes, err = flagAfter(f, err)
	}
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	if !yes {
		if points, err := a.config.Client.Expiring(r.Context(), period); points > 0 || err != nil {
			askForConsent(w, points, err)
			return
		}
	}
	finishErase(w, a.config.Client.SetRetention(r.Context(), period))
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
