package suite

import (
	"fmt"
	"slices"
)

type stage struct {
	name  string
	takes func(test) bool
	// coresEach is how many cores there must be for each package that runs beside another.
	coresEach int
	// sparse asks as many for each of a package's parallel tests.
	sparse bool
	race   bool
}

// Every test is in exactly one of the stages other than race, which repeats some.
var stages = []stage{
	{name: "deterministic", coresEach: 2, takes: func(t test) bool { return !t.deadlines && !t.sockets }},
	{name: "processes", coresEach: 8, takes: func(t test) bool { return !t.deadlines && t.sockets }},
	{name: "race", coresEach: 4, race: true, takes: func(t test) bool { return !t.deadlines && slices.Contains(raced, t.pkg) }},
	{name: "deadlines", coresEach: 8, sparse: true, takes: func(t test) bool { return t.deadlines }},
}

// raced are the packages whose goroutines share the most memory.
var raced = []string{
	"meterline/internal/wire/transport", "meterline/internal/app/server",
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
