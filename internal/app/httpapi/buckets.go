package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/cluster/setting"
)

// A refused name is checked again sooner than others, as someone is mending it.
const refusedBucketMaxAge = time.Second

// admitSource fails unless the cluster accepts the write's names. Since all names share
// one set of readings, an unexpected one would overwrite another's.
func (a *API) admitSource(ctx context.Context, deadline time.Time, from source) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	accepted, err := a.bucketsFor(ctx, from)
	if err != nil {
		return fmt.Errorf("the list of buckets cannot be read: %w", err)
	}
	return from.check(accepted)
}

// source is where a write says that it belongs. A name that it does not give is empty.
type source struct {
	// buckets has two names only if the write gave both a bucket and a db.
	buckets []string
	org     string
}

func sourceOf(f form) source {
	bucket, db := f.Get("bucket"), f.Get("db")
	return source{slices.Compact([]string{cmp.Or(bucket, db), cmp.Or(db, bucket)}), cmp.Or(f.Get("org"), f.Get("orgID"))}
}

func (s source) check(accepted client.Buckets) error {
	for _, name := range s.buckets {
		if !accepted.Accepts(name) {
			return errBucket(name, accepted)
		}
	}
	if !accepted.AcceptsOrg(s.org) {
		return errNotListed("org", s.org, accepted.Orgs, "NAME... --org ORG")
	}
	return nil
}

func errBucket(name string, accepted client.Buckets) error {
	return errNotListed("bucket or db", name, accepted.Names, "NAME...")
}

var errNotAccepted = errors.New("not among those accepted")

func errNotListed(kind, name string, accepted []string, arguments string) error {
	return fmt.Errorf(`the %s %.64q is %w, %q, where "" is a write with none. All share one set of readings; `+
		"an admin can change the list with `meterline buckets set %s`", kind, name, errNotAccepted, accepted, arguments)
}

// bucketsFor offers the source to a cluster that has yet to take one. Only a source whose bucket is accepted offers its org.
func (a *API) bucketsFor(ctx context.Context, from source) (client.Buckets, error) {
	accepted, err := a.bucketsWithin(ctx, setting.MaxAge)
	if err != nil || from.check(accepted) == nil {
		return accepted, err
	}
	afterOffer := func(offerErr error) (client.Buckets, error) {
		if offerErr != nil {
			return accepted, offerErr
		}
		return a.bucketsWithin(ctx, 0)
	}
	accepted, err = a.bucketsWithin(ctx, refusedBucketMaxAge)
	if err == nil && accepted.First && !accepted.Accepts(from.buckets[0]) {
		accepted, err = afterOffer(a.config.Client.OfferBucket(ctx, from.buckets[0]))
	}
	if err == nil && accepted.FirstOrg && accepted.Accepts(from.buckets[0]) {
		accepted, err = afterOffer(a.config.Client.OfferOrg(ctx, from.org))
	}
	return accepted, err
}

func (a *API) bucketsWithin(ctx context.Context, maxAge time.Duration) (client.Buckets, error) {
	accepted, err := a.buckets.Get(ctx, maxAge)
	return accepted.Value, err
}

func (a *API) getBuckets(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), a.limits.patience)
	defer cancel()
	if buckets, err := a.config.Client.Buckets(ctx); err != nil {
		failRead(w, err)
	} else {
		sendJSON(w, http.StatusOK, buckets)
	}
}

func (a *API) putBuckets(w http.ResponseWriter, r *http.Request) {
	f, err := parseForm(r.URL.RawQuery, nil, "yes")
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	var buckets client.Buckets
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&buckets); err != nil || decoder.More() || buckets.Names == nil && !buckets.All {
		refuse(w, http.StatusBadRequest, `send {"names": ["NAME", ...]}, with "orgs": ["ORG", ...] to change those too, or {"all": true}`)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), a.limits.patience)
	defer cancel()
	actOnConsent(w, r.WithContext(ctx), f.Get("yes"), func(time.Time) (act, error) {
		return act{offer: a.config.Client.OfferListOfBuckets, prepare: func(ctx context.Context) (client.Prepared, error) {
			return a.config.Client.PrepareBuckets(ctx, buckets)
		}}, nil
	})
}
