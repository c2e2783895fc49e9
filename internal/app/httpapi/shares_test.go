package httpapi

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// Each total gets replies that are just short of needing its whole share, and then more.
func TestTotalsDoNotWaitForEachOthersMemory(t *testing.T) {
	for _, class := range []flow.Class{flow.Scan, flow.Bulk} {
		synctest.Test(t, func(t *testing.T) {
			queries := &pool{limit: int64(admission.MinBudget.HTTPQueries())}
			var totals sync.WaitGroup
			for i := range maxWaiting {
				totals.Go(func() {
					l := queries.lease()
					defer l.release()
					l.class, l.overhead = class, totalOverhead
					for range 4 {
						if err := l.Received(queryMemory/replyGrowth/2 - 1); err != nil {
							t.Errorf("total %d of class %v: %v", i, class, err)
							return
						}
						time.Sleep(10 * time.Millisecond)
					}
				})
			}
			totals.Wait()
			if bytes, parts := queries.bytes.Load(), queries.parts.Load(); bytes != 0 || parts != 0 {
				t.Errorf("%d bytes are still lent, and %d count as parts", bytes, parts)
			}
		})
	}
}

func TestModestTotalsRunSideBySide(t *testing.T) {
	queries := &pool{limit: int64(admission.MinBudget.HTTPQueries())}
	for i := range 16 {
		l := queries.lease()
		l.class, l.overhead = flow.Scan, totalOverhead
		if err := l.Received(1 << 20 / replyGrowth); err != nil || l.bytes != 1<<20 {
			t.Fatalf("total %d took %d bytes: %v", i, l.bytes, err)
		}
	}
}
