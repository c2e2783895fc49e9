package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
)

// oneSeedVariable is set in the process that plays one seed, since a run leaves its state behind.
const oneSeedVariable = "METERLINE_FLEET_ONE_SEED"

var shortfall = regexp.MustCompile(`\d+ of \d+ batches were saved`)

// About one seed in three shows it, and any change to gathering draws them anew. So the bug counts as gone only if all of many pass.
func TestKnownBugWritesTakeOverFiveSecondsToCatchUpAfterSevenDeaths(t *testing.T) {
	if os.Getenv(oneSeedVariable) != "" {
		requireCatchingUp(t)
		return
	}
	var symptom error
	for seed := 1; seed <= 40 && symptom == nil; seed++ {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", fmt.Sprint("-seed=", seed))
		command.Env = append(os.Environ(), oneSeedVariable+"=1")
		out, err := command.CombinedOutput()
		if found := shortfall.Find(out); found != nil {
			symptom = fmt.Errorf("seed %d: %s", seed, found)
		} else if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, out)
		}
	}
	knownbug.Shows(t, symptom)
}

// Its couriers are as busy as those of 1,000 servers with the whole load, and its ranges those of a cluster that has been presplit.
func requireCatchingUp(t *testing.T) {
	*servers, *pointRanges, *rate, *batchPoints = 200, 3.5, 400, 150
	*stall, *ramp, *kill, *seconds, *reportEvery = 0, 3*time.Second, 7*time.Second, 12, 1
	saved := 0
	for _, p := range run()[7:] {
		saved += len(p.waits)
	}
	if offered := 5 * *rate; saved < offered*9/10 {
		t.Errorf("%d of %d batches were saved", saved, offered)
	}
}
