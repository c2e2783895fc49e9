// Package suite runs the tests in stages, so that those which only need cores do not
// starve those which watch a clock. It only schedules: `go test ./...` runs the same tests.
package suite

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Options narrow a run. The zero value runs every test of every stage once.
type Options struct {
	Stages []string
	// Packages are patterns, as for the go command.
	Packages []string
	// Run is a regular expression for the names of tests, without their subtests.
	Run   string
	Count int
}

// Run goes on after a failure, so that one run shows them all.
func Run(options Options, out io.Writer) error {
	chosen, err := stagesNamed(options.Stages)
	if err != nil {
		return err
	}
	wanted, err := regexp.Compile(options.Run)
	if err != nil {
		return err
	}
	tests, err := findTests(options.Packages)
	if err != nil {
		return err
	}
	var summary strings.Builder
	var failed []string
	for _, s := range chosen {
		taken := slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return !s.takes(t) || !wanted.MatchString(t.name) })
		if len(taken) == 0 {
			continue
		}
		// A run that asks for the stage, or requires it, fails with the go command's own reason.
		if s.race && !hasRaceDetector() && len(options.Stages) == 0 && os.Getenv("METERLINE_REQUIRE_RACE") == "" {
			fmt.Fprintf(&summary, "%-13s NOT RUN: the race detector needs a C compiler. Its tests ran without it.\n", s.name)
			continue
		}
		fmt.Fprintf(out, "== %s: %d tests\n", s.name, len(taken))
		began := time.Now()
		r := s.run(taken, max(options.Count, 1), out)
		r.printSlowest()
		fmt.Fprintf(&summary, "%-13s %v, %s", s.name, time.Since(began).Round(time.Second), r)
		if len(r.failed) > 0 {
			failed = append(failed, s.name)
		}
	}
	if summary.Len() == 0 {
		return errors.New("no test matches")
	}
	fmt.Fprintf(out, "== summary\n%s", &summary)
	if len(failed) > 0 {
		return fmt.Errorf("failed in %s", strings.Join(failed, ", "))
	}
	return nil
}

func (s stage) run(tests []test, count int, out io.Writer) *report {
	r := &report{out: out}
	names := map[string][]string{}
	for _, t := range tests {
		names[t.pkg] = append(names[t.pkg], t.name)
	}
	// The packages with the most tests start first, so that the stage does not end on one of them alone.
	packages := slices.SortedFunc(maps.Keys(names), func(a, b string) int {
		return cmp.Or(len(names[b])-len(names[a]), strings.Compare(a, b))
	})
	race := "-race=" + strconv.FormatBool(s.race)
	// Otherwise each of the commands below would compile what they share. They will report any error.
	_ = exec.Command("go", append([]string{"list", "-export", "-test", race}, packages...)...).Run()

	var running errgroup.Group
	running.SetLimit(s.atOnce())
	for _, pkg := range packages {
		for _, share := range s.deal(names[pkg]) {
			running.Go(func() error {
				command := exec.Command("go", "test", "-json", "-timeout=40m", race, "-count="+strconv.Itoa(count), "-run=^("+strings.Join(share, "|")+")$", pkg)
				if s.race {
					command.Args = append(command.Args, "-short")
				}
				if s.sparse {
					command.Args = append(command.Args, "-parallel="+strconv.Itoa(s.atOnce()))
				}
				// Without a seed, the property tests draw other cases in each run. The caller's own seed wins.
				command.Env = append([]string{"RAPID_SEED=1"}, os.Environ()...)
				events, err := command.CombinedOutput()
				r.add(pkg, share, events, err)
				return nil
			})
		}
	}
	_ = running.Wait()
	return r
}

func hasRaceDetector() bool {
	cgo, _ := exec.Command("go", "env", "CGO_ENABLED").Output()
	return runtime.GOOS == "darwin" || strings.TrimSpace(string(cgo)) == "1"
}
