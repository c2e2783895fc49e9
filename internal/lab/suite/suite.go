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
	"sync"
	"sync/atomic"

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
	reports := options.runStages(chosen, slices.DeleteFunc(tests, func(t test) bool { return !wanted.MatchString(t.name) }), out)
	if len(reports) == 0 {
		return errors.New("no test matches")
	}
	fmt.Fprintln(out, "== summary")
	var failed []string
	for _, r := range reports {
		if fmt.Fprint(out, r); len(r.failed) > 0 {
			failed = append(failed, r.stage)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("failed in %s", strings.Join(failed, ", "))
	}
	return nil
}

func (o Options) runStages(chosen []stage, tests []test, out io.Writer) (reports []*report) {
	var running sync.WaitGroup
	defer running.Wait()
	printing := new(sync.Mutex)
	for _, s := range chosen {
		taken := slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return !s.takes(t) })
		if len(taken) == 0 {
			continue
		}
		r := &report{mu: printing, out: out, stage: s.name}
		reports = append(reports, r)
		// A run that asks for the stage, or requires it, fails with the go command's own reason.
		if s.race && !hasRaceDetector() && len(o.Stages) == 0 && os.Getenv("METERLINE_REQUIRE_RACE") == "" {
			r.notRun = "the race detector needs a C compiler. Its tests ran without it."
			continue
		}
		if !s.mayOverlap() {
			running.Wait()
		}
		r.begin(len(taken))
		nearlyOver := make(chan struct{})
		running.Go(func() {
			s.run(taken, max(o.Count, 1), r, sync.OnceFunc(func() { close(nearlyOver) }))
			r.finish()
		})
		<-nearlyOver
	}
	return reports
}

// run calls nearlyOver whenever a process ends and leaves no more than the stage's tail.
func (s stage) run(tests []test, count int, r *report, nearlyOver func()) {
	names, yields := map[string][]string{}, map[string]bool{}
	for _, t := range tests {
		names[t.pkg], yields[t.pkg] = append(names[t.pkg], t.name), t.watchesNoClock()
	}
	// The packages with the most tests start first, so that the stage does not end on one of them alone.
	packages := slices.SortedFunc(maps.Keys(names), func(a, b string) int {
		return cmp.Or(len(names[b])-len(names[a]), strings.Compare(a, b))
	})
	race := "-race=" + strconv.FormatBool(s.race)
	// Otherwise each of the commands below would compile what they share. They will report any error.
	_ = exec.Command("go", append([]string{"list", "-export", "-test", race}, packages...)...).Run()

	var left atomic.Int64
	for _, pkg := range packages {
		left.Add(int64(len(s.deal(names[pkg]))))
	}
	var running errgroup.Group
	running.SetLimit(s.atOnce())
	for _, pkg := range packages {
		for _, share := range s.deal(names[pkg]) {
			running.Go(func() error {
				command := exec.Command("go", "test", "-json", "-timeout=40m", race, "-count="+strconv.Itoa(count), "-run=^("+strings.Join(share, "|")+")$", pkg)
				if s.race {
					command.Args = append(command.Args, "-short")
				}
				if yields[pkg] {
					command.Args = append(command.Args, "-exec=nice -n 10")
				}
				if s.sparse {
					command.Args = append(command.Args, "-parallel="+strconv.Itoa(s.atOnce()))
				}
				// Without a seed, the property tests draw other cases in each run. The caller's own seed wins.
				command.Env = append([]string{"RAPID_SEED=1"}, os.Environ()...)
				events, err := command.CombinedOutput()
				if r.add(pkg, share, events, err); left.Add(-1) <= int64(s.tail()) {
					nearlyOver()
				}
				return nil
			})
		}
	}
	_ = running.Wait()
}

func hasRaceDetector() bool {
	cgo, _ := exec.Command("go", "env", "CGO_ENABLED").Output()
	return runtime.GOOS == "darwin" || strings.TrimSpace(string(cgo)) == "1"
}
