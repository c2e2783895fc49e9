package admission_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/admission"
)

func TestADeadlineIsRenewedOnlyUntilItHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := admission.WithRenewableDeadline(t.Context(), time.Now().Add(time.Second), 3*time.Second)
		defer cancel()
		time.Sleep(time.Second / 2)
		admission.Renew(ctx)
		time.Sleep(2 * time.Second)
		if deadline, _ := admission.Latest(ctx).Deadline(); time.Until(deadline) != time.Second || admission.Latest(ctx).Err() != nil {
			t.Errorf("%v is left, with error %v", time.Until(deadline), admission.Latest(ctx).Err())
		}
		time.Sleep(2 * time.Second)
		if admission.Renew(ctx).Err() == nil {
			t.Error("time that had run out was renewed")
		}
	})
}

func TestARenewalOutlastsNoOtherDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancelOuter := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancelOuter()
		ctx, cancel := admission.WithRenewableDeadline(outer, time.Now().Add(time.Second), time.Minute)
		defer cancel()
		inner, cancelInner := context.WithTimeout(ctx, time.Second/2)
		defer cancelInner()
		if deadline, _ := admission.Renew(inner).Deadline(); time.Until(deadline) != time.Second/2 {
			t.Errorf("a derived context has %v left", time.Until(deadline))
		}
		if deadline, _ := admission.Renew(ctx).Deadline(); time.Until(deadline) != 2*time.Second {
			t.Errorf("%v is left", time.Until(deadline))
		}
	})
}
