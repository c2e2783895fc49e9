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

// playSeed runs the test that calls it in another process.
func playSeed(t *testing.T, seed int) ([]byte, error) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", fmt.Sprint("-seed=", seed), fmt.Sprint("-tickets=", *tickets))
	command.Env = append(os.Environ(), oneSeedVariable+"=1")
	return command.CombinedOutput()
}

// About one seed in twenty shows it, and any change to gathering draws them anew. So the bug counts as gone only if all of many pass.
func TestKnownBugWritesTakeOverFiveSecondsToCatchUpAfterSevenDeaths(t *testing.T) {
	if os.Getenv(oneSeedVariable) != "" {
		requireCatchingUp(t)
		return
	}
	var symptom error
	for seed := 1; seed <= 40 && symptom == nil; seed++ {
		out, err := playSeed(t, seed)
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

// It is the end of a cold start. Before nodes that are short of time were passed over, it saved under half in most seeds.
func TestABacklogIsTakenInBesideWeakAndStallingHosts(t *testing.T) {
	if os.Getenv(oneSeedVariable) == "" {
		if out, err := playSeed(t, 1); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
		return
	}
	*servers, *rate, *batchPoints, *unknown, *backlog, *presplit = 120, 100, 260, 1, 20*time.Second, 5*time.Second
	*spare, *weak, *stolen, *stopLength, *dial = 0.6, 0.1, 0.1, 500*time.Millisecond, 600*time.Millisecond
	*bodyCost, *itemCost, *storeCost = 10*time.Millisecond, 25*time.Microsecond, 1500*time.Nanosecond
	*stall, *resendFor, *seconds = 0, time.Minute, 35
	if run(); unsaved+abandoned > offered/20 {
		t.Errorf("of %d batches, %d are unsaved and %d given up", offered, unsaved, abandoned)
	}
}

// With -tickets it fails in every seed.
func TestAFleetOfNewMetersIsTakenInBesideSlowHosts(t *testing.T) {
	if os.Getenv(oneSeedVariable) == "" {
		for seed := 1; seed <= 3; seed++ {
			if out, err := playSeed(t, seed); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, out)
			}
		}
		return
	}
	*servers, *rate, *batchPoints, *unknown, *stolen, *throttled, *spare = 120, 96, 200, 1, 0.08, 2, 0.2
	*stall, *bodyCost, *seconds = 0, 10*time.Millisecond, 15
	periods, failed := run(), 0
	for _, p := range periods {
		failed += p.failed
	}
	if overdue := periods[len(periods)-1].overdue; failed > offered/50 || overdue > 0 {
		t.Errorf("%d batches had %d failed tries, and %d are overdue", offered, failed, overdue)
	}
}
