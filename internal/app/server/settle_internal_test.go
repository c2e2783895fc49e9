package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

func TestLargeJobsWaitForMemoryAndHoldUpNoOtherKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := newJobMemory(admission.MinBudget)
		take := func(job *turns.Job) (release func()) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			release, _ = memory.take(ctx, job)
			return release
		}
		large := &turns.Job{Debts: []uint64{1}, Owed: make([]turns.Owed, 25_000)}
		small, survey := &turns.Job{Debts: []uint64{2}, Owed: make([]turns.Owed, 10)}, &turns.Job{Unsurveyed: keys.EmptyFeeder}
		if take(survey) == nil || take(survey) != nil {
			t.Error("the least memory does not have room for just one survey")
		}
		release := take(large)
		if release == nil || take(large) != nil || take(small) == nil {
			t.Fatal("it does not have room for just one large payment, and a small one")
		}
		if release(); take(large) == nil {
			t.Error("a payment has kept its memory")
		}
	})
}
