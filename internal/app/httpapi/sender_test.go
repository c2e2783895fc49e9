package httpapi

import (
	"context"
	"testing"
	"time"

	"meterline/client"
)

func TestARefusalComesWithinThePatience(t *testing.T) {
	const waitForVerdicts = 100 * time.Millisecond // what a client's write takes beyond its deadline
	left := make(chan time.Duration, 1)
	g := newGateway(t, defaultLimits, func(a *API) {
		a.save = func(ctx context.Context, _ *client.Batch) error {
			deadline, _ := ctx.Deadline()
			left <- time.Until(deadline)
			return client.ErrUnknown
		}
	})
	if r := g.do("POST", "/write", "", goodLine); r.status != 503 {
		t.Fatalf("got %d %s", r.status, r.body)
	}
	if given := <-left; given+waitForVerdicts > defaultLimits.patience {
		t.Errorf("the cluster was given %v", given)
	}
}
