package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"meterline/client"
)

// A node reads the list of buckets only when a write names one, and then no more
// often than this. A refused name is checked sooner, as someone is mending it.
const bucketsMaxAge, refusedBucketMaxAge = 5 * time.Second, time.Second

// admitBuckets fails unless the cluster accepts the names. Since all names share
// one set of readings, an unexpected one would overwrite another's.
func (a *API) admitBuckets(ctx context.Context, deadline time.Time, options writeOptions) error {
	if options.bucket == "" && options.db == "" {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, name := range []string{options.bucket, options.db} {
		accepted, err := a.bucketsFor(ctx, name)
		if err != nil {
			return fmt.Errorf("the list of buckets cannot be read: %w", err)
		}
		if !accepted.Accepts(name) {
			a.refusals.note(refusedBucket, "bucket", fmt.Sprintf("%.64s", name), "accepted", accepted.Names)
			return errBucket(name, accepted)
		}
	}
	return nil
}

func errBucket(name string, accepted client.Buckets) error {
	return fmt.Errorf("the bucket or db %.64q is not among those accepted, %q. All share one set of readings; "+
		"an admin can change the list with `meterline buckets set`", name, accepted.Names)
}

func (a *API) bucketsFor(ctx context.Context, name string) (client.Buckets, error) {
	accepted, err := a.buckets.Get(ctx, bucketsMaxAge)
	if err != nil || accepted.Accepts(name) {
		return accepted, err
	}
	if accepted, err = a.buckets.Get(ctx, refusedBucketMaxAge); err != nil || !accepted.First {
		return accepted, err
	}
	if err := a.config.Client.OfferBucket(ctx, name); err != nil {
		return accepted, err
	}
	// The first read may be one that began before the offer.
	_, _ = a.buckets.Get(ctx, bucketsMaxAge)
	return a.buckets.Get(ctx, 0)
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
	var buckets client.Buckets
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 16<<10))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&buckets); err != nil || decoder.More() || buckets.Names == nil && !buckets.All {
		refuse(w, http.StatusBadRequest, `send {"names": ["NAME", ...]} or {"all": true}`)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), a.limits.patience)
	defer cancel()
	if err := a.config.Client.SetBuckets(ctx, buckets); err != nil {
		failRead(w, err)
	} else {
		w.WriteHeader(http.StatusNoContent)
	}
}
