package burstsim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
)

// fleet gives each server the share of the utility that one of 700 would have.
func fleet(servers, clients, steps int) Config {
	return Config{
		Seed: 1, Servers: servers, ServerCores: 1, Clients: clients, ClientCores: 1,
		Writing: 0.24, Rate: float64(servers) * 20_000 / 700, Burst: 9, Step: 2 * time.Second, Steps: steps,
	}
}

func lastStep(t *testing.T, config Config) *Step {
	t.Parallel()
	steps := Run(config)
	for _, step := range steps {
		t.Log(step)
	}
	return steps[len(steps)-1]
}

func requirePromptWrites(t *testing.T, s *Step, limit time.Duration) {
	t.Helper()
	if slow := Percentile(s.Pieces, 99); slow > limit {
		t.Errorf("one piece of a write in a hundred took %v", slow)
	}
}

func TestAnOutageIsServedOnTimeAndFillsNoServer(t *testing.T) {
	s := lastStep(t, fleet(35, 15, 3))
	if s.Served < s.Queries || s.OnTime < s.Queries*99/100 || Percentile(s.ServersBusy, 100) > s.length*8/10 {
		t.Error(s)
	}
	requirePromptWrites(t, s, 100*time.Millisecond)
}

func TestSevenTimesTheClientsFillNoServerEither(t *testing.T) {
	s := lastStep(t, fleet(20, 60, 4))
	if s.Served < s.Queries || Percentile(s.Waits, 99) > 300*time.Millisecond || Percentile(s.ServersBusy, 100) > s.length*8/10 {
		t.Error(s)
	}
	requirePromptWrites(t, s, 100*time.Millisecond)
}

func TestAThrongOfPlainQueriesIsServedAtCapacity(t *testing.T) {
	// The busiest server is at its host's limit from this rate on.
	const capacity = 850
	config := fleet(7, 100, 4)
	config.Rate, config.Burst = 3*capacity, 0
	s := lastStep(t, config)
	if float64(s.Served) < capacity*s.length.Seconds() || s.Refusals+s.Hellos > s.Scans/10 {
		t.Error(s)
	}
	requirePromptWrites(t, s, time.Second)
}

func TestKnownBugAnOutageIsLateOnServersThatWritesHalfFill(t *testing.T) {
	config := fleet(35, 15, 3)
	config.Writing = 0.42
	s := lastStep(t, config)
	if s.Served < s.Queries {
		t.Error(s)
	}
	var symptom error
	if s.OnTime < s.Queries*99/100 {
		symptom = fmt.Errorf("%d of %d queries were on time", s.OnTime, s.Queries)
	}
	knownbug.Shows(t, symptom)
}
