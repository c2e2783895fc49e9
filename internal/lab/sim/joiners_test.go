package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithJoinedFeeders(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 24; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if counts, err := RunJoining(seed, nil); err != nil || counts["debts paid"] == 0 {
				t.Fatalf("%v, with %d debts paid\nreplay: go run ./cmd/meterlab sim --join --trace --seed %d", err, counts["debts paid"], seed)
			}
		})
	}
}
