package suite

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
)

type stage struct {
	name  string
	takes func(test) bool
	// coresEach is how many cores there must be for each package that runs beside another.
	coresEach int
	// sparse asks as many for each of a package's parallel tests, and that no other stage runs.
	sparse bool
	// shared deals a large package's tests among several processes, since most take no part in t.Parallel.
	shared bool
	race   bool
}

// Every test is in exactly one of the stages other than race, which repeats some.
var stages = []stage{
	{name: "deterministic", coresEach: 1, shared: true, takes: test.watchesNoClock},
	{name: "processes", coresEach: 8, takes: func(t test) bool { return !t.deadlines && t.sockets }},
	{name: "race", coresEach: 2, shared: true, race: true, takes: isRaced},
	{name: "deadlines", coresEach: 8, sparse: true, takes: func(t test) bool { return t.deadlines }},
}

// raced are the packages whose goroutines share the most memory.
var raced = []string{
	"meterline/client", "meterline/internal/caller/remote", "meterline/internal/wire/transport", "meterline/internal/app/server", "meterline/internal/storage/store",
}

// isRaced leaves out the store's tests that have one goroutine, since it starts none itself. They took minutes, and cannot race.
func isRaced(t test) bool {
	return slices.Contains(raced, t.pkg) && !t.deadlines && (t.goroutines || !strings.HasSuffix(t.pkg, "/store"))
}

func (s stage) atOnce() int { return max(1, runtime.GOMAXPROCS(0)/s.coresEach) }

// mayOverlap reports whether the stage may start beside the last processes of the one before, which leave much of a large machine idle.
func (s stage) mayOverlap() bool { return !s.sparse && runtime.GOMAXPROCS(0) >= 24 }

// tail is how many of the stage's processes may be left when the next begins.
func (s stage) tail() int { return max(1, s.atOnce()/4) }

// Each share costs a run of the linker.
const leastShare, mostShares = 16, 12

// deal returns the tests of one package for each of its processes. Neighbours are often alike in cost, so they are parted.
func (s stage) deal(names []string) [][]string {
	if s.sparse && len(names) <= s.atOnce() { // such as the fault runs, which mostly wait
		return slices.Collect(slices.Chunk(names, 1))
	}
	if !s.shared {
		return [][]string{names}
	}
	count := min(len(names)/leastShare, s.atOnce())
	if !s.race { // whose few packages would leave most cores idle
		count = min(count, mostShares)
	}
	shares := make([][]string, max(1, count))
	for i, name := range names {
		shares[i%len(shares)] = append(shares[i%len(shares)], name)
	}
	return shares
}

// stagesNamed returns all of them if none is named.
func stagesNamed(names []string) ([]stage, error) {
	var known []string
	var chosen []stage
	for _, s := range stages {
		if known = append(known, s.name); len(names) == 0 || slices.Contains(names, s.name) {
			chosen = append(chosen, s)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("there is no stage %q, only %q", name, known)
		}
	}
	return chosen, nil
}
