package client_test

import (
	"errors"
	"testing"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// The register's first reading since the backup lies in the window, so the days before it have no rows yet.
func TestLiveIncreasesAreEstimatedWhileHistoryIsRestored(t *testing.T) {
	f, c := start(t, 5)
	f.loadStays("7", stay{"1", 31, 40, 0})
	f.restoring(keys.Selection{Span: keys.Feeders("1", "1"), From: dayNumber(0).UnixNano(), To: dayNumber(11).UnixNano()})
	for name, p := range increasePlans {
		for _, p.Select.Partial = range []bool{false, true} {
			answer, used := c.Run(t.Context(), overDays(p, plan.Increases, 29, 34)), 0.0
			for answer.Next() {
				for _, day := range answer.Digested().Loads {
					if used += day.Sum; day.Estimated == 0 && !p.Select.Partial {
						t.Errorf("%s has %s", name, describe(day))
					}
				}
			}
			_, partial := errors.AsType[*client.PartialError](answer.Err())
			if partial != p.Select.Partial || !partial && answer.Err() != nil || used != 60 {
				t.Errorf("%s with Partial %v has %v in all: %v", name, p.Select.Partial, used, answer.Err())
			}
		}
	}
}
