package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// oneSeedVariable is set in the process that plays one seed, since a run leaves its state behind.
const oneSeedVariable = "METERLINE_FLEET_ONE_SEED"

// inSeeds plays a test in a process for each seed.
func inSeeds(t *testing.T, seeds int, play func()) {
	if os.Getenv(oneSeedVariable) != "" {
		play()
		return
	}
	only := "-test.run=^" + t.Name() + "$"
	for seed := 1; seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), os.Args[0], only, fmt.Sprint("-seed=", seed), fmt.Sprint("-tickets=", *tickets))
			command.Env = append(os.Environ(), oneSeedVariable+"=1", "GOMAXPROCS=2")
			if out, err := command.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}

// Its couriers are as busy as those of 1,000 servers with the whole load, and its ranges those of a cluster that has been presplit.
// With -tickets about one seed in three fails, and any change to gathering draws them anew. So it has many.
func TestWritesCatchUpWithinFiveSecondsOfSevenDeaths(t *testing.T) {
	inSeeds(t, 40, func() {
		*servers, *pointRanges, *rate, *batchPoints = 200, 3.5, 400, 150
		*stall, *ramp, *kill, *seconds, *reportEvery = 0, 3*time.Second, 7*time.Second, 12, 1
		saved := 0
		for _, p := range run()[7:] {
			saved += len(p.waits)
		}
		if offered := 5 * *rate; saved < offered*9/10 {
			t.Errorf("%d of %d batches were saved", saved, offered)
		}
	})
}

// With -tickets under a tenth are saved.
func TestAFleetOfNewMetersIsTakenInBesideSlowHosts(t *testing.T) {
	inSeeds(t, 3, func() {
		*servers, *rate, *batchPoints, *unknown, *stolen, *throttled, *spare = 120, 96, 200, 1, 0.08, 2, 0.2
		*stall, *bodyCost, *seconds = 0, 10*time.Millisecond, 15
		periods, failed := run(), 0
		for _, p := range periods {
			failed += p.failed
		}
		if overdue := periods[len(periods)-1].overdue; failed > offered/50 || overdue > 0 {
			t.Errorf("%d batches had %d failed tries, and %d are overdue", offered, failed, overdue)
		}
	})
}
