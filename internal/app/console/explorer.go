package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/wire/transport"
)

const (
	// maxExplorations bounds the surveys and searches that one node runs at once.
	maxExplorations = 8
	// patience leaves time to get round a few ranges that are down.
	patience = 20 * time.Second
)

// explorer answers the questions about the tree and its load.
type explorer struct {
	cluster Cluster
	places  chan struct{}
}

func handler[T client.Survey | client.Load | search](e *explorer, answer func(context.Context, url.Values) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		var result T
		err := errors.New("this node is busy with other consoles; try again, or try another node")
		select {
		case e.places <- struct{}{}:
			result, err = answer(ctx, r.URL.Query())
			<-e.places
		default:
		}
		switch {
		case err == nil:
			sendJSON(w, http.StatusOK, result)
		case errors.Is(err, client.ErrInvalid):
			transport.Refuse(w, http.StatusBadRequest, err.Error())
		default:
			transport.Refuse(w, http.StatusServiceUnavailable, err.Error())
		}
	}
}

func (e *explorer) ranges(ctx context.Context, values url.Values) (client.Survey, error) {
	var q client.SurveyQuery
	var errs [3]error
	if values.Has("around") {
		errs[0] = q.Around.UnmarshalText([]byte(values.Get("around")))
	}
	q.Level, errs[1] = number(values, "level", "0")
	q.Count, errs[2] = number(values, "count", "48")
	if err := cmp.Or(errs[:]...); err != nil {
		return client.Survey{}, err
	}
	return e.cluster.Survey(ctx, q)
}

func (e *explorer) load(ctx context.Context, _ url.Values) (client.Load, error) {
	return e.cluster.Load(ctx)
}

func number(values url.Values, name, otherwise string) (int, error) {
	n, err := strconv.Atoi(cmp.Or(values.Get(name), otherwise))
	if err != nil {
		return 0, fmt.Errorf("%w: %s: %.32q is not a whole number", client.ErrInvalid, name, values.Get(name))
	}
	return n, nil
}

// search keeps the hops of a search that failed, since they show where it stuck.
type search struct {
	client.SearchPath
	Sought  string `json:"sought"`
	Failure string `json:"failure"`
}

func (e *explorer) search(ctx context.Context, values url.Values) (search, error) {
	var place client.Place
	var err error
	switch feeder, meter := values.Get("feeder"), values.Get("meter"); {
	case values.Has("feeder") && meter != "":
		place, err = client.MeterPlace(feeder, meter)
	case values.Has("feeder"):
		place, err = client.FeederPlace(feeder)
	case meter != "":
		place, err = client.DirectoryPlace(meter)
	default:
		err = fmt.Errorf("%w: give a feeder, a meter, or both", client.ErrInvalid)
	}
	if err != nil {
		return search{}, err
	}
	result := search{Sought: place.String()}
	if result.SearchPath, err = e.cluster.Search(ctx, place); err != nil {
		result.Failure = err.Error()
	}
	return result, nil
}
