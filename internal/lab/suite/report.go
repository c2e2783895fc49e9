package suite

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const slowestShown = 8

// report gathers the results of one stage. It is safe for concurrent use until they are all in.
type report struct {
	// mu also guards out, which stages share.
	mu    *sync.Mutex
	out   io.Writer
	stage string
	// notRun, if set, says why.
	notRun          string
	began, ended    time.Time
	passed          int
	failed, skipped []string
	times           []event
}

// event is a line of `go test -json`.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

func (r *report) begin(tests int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began = time.Now()
	fmt.Fprintf(r.out, "== %s: %d tests\n", r.stage, tests)
}

// add takes in what `go test -json` printed for a package, and how it exited. It prints all but the output of tests that passed.
func (r *report) add(pkg string, names []string, events []byte, exit error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	failedBefore := len(r.failed)
	output, ended := map[string][]string{}, map[string]bool{}
	var seconds float64
	for line := range bytes.Lines(events) {
		var e event
		if json.Unmarshal(line, &e) != nil {
			e = event{Output: string(line)} // from the go command itself
		}
		switch {
		case e.Output != "" && !strings.HasPrefix(e.Output, "=== "):
			output[e.Test] = append(output[e.Test], e.Output)
		case e.Test == "":
			seconds = e.Elapsed
		case e.Action == "pass" || e.Action == "fail" || e.Action == "skip":
			r.end(e, output[e.Test])
			delete(output, e.Test)
			ended[e.Test] = true
		}
	}
	if unended := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return ended[name] }); len(unended) > 0 {
		r.failed = append(r.failed, fmt.Sprintf("%s: %d tests did not finish, such as %s", pkg, len(unended), unended[0]))
	}
	if exit != nil && len(r.failed) == failedBefore {
		r.failed = append(r.failed, fmt.Sprintf("%s: %v", pkg, exit))
	}
	if len(r.failed) == failedBefore {
		fmt.Fprintf(r.out, "ok   %6.1fs %s, %d tests (%s)\n", seconds, pkg, len(names), r.stage)
		return
	}
	// What is left is the package's own output, and that of tests which a panic or a timeout cut short.
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(output))) {
		fmt.Fprint(r.out, strings.Join(output[name], ""))
	}
}

func (r *report) end(e event, output []string) {
	whole := !strings.Contains(e.Test, "/")
	if whole {
		r.times = append(r.times, e)
	}
	switch {
	case e.Action == "fail":
		r.failed = append(r.failed, e.Package+" "+e.Test)
		fmt.Fprintf(r.out, "=== %s\n%s", e.Test, strings.Join(output, ""))
	case e.Action == "skip":
		// The last line only repeats the name.
		reason := strings.Join(output[max(0, len(output)-2):max(0, len(output)-1)], "")
		r.skipped = append(r.skipped, fmt.Sprintf("%s (%s)", e.Test, strings.TrimSpace(reason)))
	case whole:
		r.passed++
	}
}

// finish prints the slowest tests.
func (r *report) finish() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = time.Now()
	slices.SortStableFunc(r.times, func(a, b event) int { return cmp.Compare(b.Elapsed, a.Elapsed) })
	for _, e := range r.times[:min(slowestShown, len(r.times))] {
		fmt.Fprintf(r.out, "slow %6.1fs %s %s\n", e.Elapsed, e.Package, e.Test)
	}
}

func (r *report) String() string {
	if r.notRun != "" {
		return fmt.Sprintf("%-13s NOT RUN: %s\n", r.stage, r.notRun)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%-13s %v, %d passed, %d failed, %d skipped\n", r.stage, r.ended.Sub(r.began).Round(time.Second), r.passed, len(r.failed), len(r.skipped))
	for _, name := range r.skipped {
		fmt.Fprintf(&text, "  skipped: %s\n", name)
	}
	for _, name := range r.failed {
		fmt.Fprintf(&text, "  FAILED: %s\n", name)
	}
	return text.String()
}
