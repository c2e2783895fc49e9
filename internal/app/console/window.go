package console

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"meterline/internal/dataio/params"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// window is the times of a view as the command line would read them, so that the page parses none.
type window struct {
	// From is absent if the start is open. An open end is Now.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to"`
	Now  time.Time `json:"now"`
	Zone string    `json:"zone"`
	// Shifts make the page's clock the node's, whatever zones the browser knows.
	Shifts []shift `json:"shifts"`
}

// shift is a digest.Shift, in seconds.
type shift struct {
	At     int64 `json:"at"`
	Offset int64 `json:"offset"`
}

// windowRefusal has, for a local time that came twice, the two texts that could take its place.
type windowRefusal struct {
	Message string   `json:"message"`
	Bound   string   `json:"bound,omitempty"`
	Choices []string `json:"choices,omitempty"`
}

func serveWindow(w http.ResponseWriter, r *http.Request) {
	values := r.URL.Query()
	// Rounding up takes in the reading that was written a moment ago.
	found, err := readWindow(values, time.Now().Truncate(time.Second).Add(time.Second))
	if err == nil {
		sendJSON(w, http.StatusOK, found)
		return
	}
	refusal := windowRefusal{Message: err.Error()}
	if repeated, ok := errors.AsType[*params.RepeatedTimeError](err); ok {
		refusal.Bound, _, _ = strings.Cut(refusal.Message, ":") // each error begins with its parameter
		refusal.Choices = []string{repeated.First.Format(time.RFC3339Nano), repeated.Second.Format(time.RFC3339Nano)}
	}
	sendJSON(w, http.StatusBadRequest, refusal)
}

func readWindow(values url.Values, now time.Time) (window, error) {
	s := params.Selection{From: values.Get("from"), To: cmp.Or(values.Get("to"), "now"), Last: values.Get("last"), Zone: values.Get("tz")}
	from, to, err := s.Window(now)
	if err != nil {
		return window{}, err
	}
	zone, err := s.Location()
	if err != nil {
		return window{}, err
	}
	found := window{To: storable(to), Now: now.UTC(), Zone: zone.String()}
	if !from.IsZero() {
		found.From = storable(from)
	}
	buckets, err := digest.NewBuckets(time.Hour, 0, zone, storable(from).UnixNano(), found.To.UnixNano())
	for _, each := range buckets.Zone {
		found.Shifts = append(found.Shifts, shift(each))
	}
	return found, err
}

// storable returns the nearest time that a reading can have, in UTC.
func storable(t time.Time) time.Time {
	switch earliest, latest := time.Unix(0, keys.MinTime), time.Unix(0, keys.MaxTime); {
	case t.Before(earliest):
		t = earliest
	case t.After(latest):
		t = latest
	}
	return t.UTC()
}
