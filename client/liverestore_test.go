package client_test

import (
	"errors"
	"testing"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// The register's first reading since the backup is on day 31, so the days before it have no rows yet.
func TestLiveIncreasesHaveAllTheirRowsOrNameTheGapWhileHistoryIsRestored(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadStays("7", stay{"1", 31, 40, 0})
		f.restoring(keys.Selection{Span: keys.Feeders("1", "1"), From: dayNumber(0).UnixNano(), To: dayNumber(11).UnixNano()})
		for name, p := range increasePlans {
			if used, err := usedIn(c.Run(t.Context(), overDays(p, plan.Increases, 29, 34))); used != 0 || !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("%s has %v in all: %v", name, used, err)
			}
			answer, used := c.Run(t.Context(), overDays(p, plan.Increases, 31, 34)), 0.0
			for answer.Next() {
				for _, day := range answer.Digested().Loads {
					if used += day.Sum; day.Estimated == 0 {
						t.Errorf("%s has %s", name, describe(day))
					}
				}
			}
			if used != 60 || answer.Err() != nil {
				t.Errorf("%s from day 31 has %v in all: %v", name, used, answer.Err())
			}
			p.Select.Partial = true
			used, err := usedIn(c.Run(t.Context(), overDays(p, plan.Increases, 29, 34)))
			if _, partial := errors.AsType[*client.PartialError](err); !partial || used != 60 {
				t.Errorf("%s with Partial has %v in all: %v", name, used, err)
			}
		}
	})
}
