// Package tests checks Meterline from outside: real processes, sockets and
// files, with faults applied while a checked load runs.
package tests

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/internal/app/localcluster"
)

const (
	// patience bounds every wait. It is long so that a busy machine fails no test.
	patience  = 90 * time.Second
	pollEvery = 50 * time.Millisecond
	// settleTime is how long something must not happen, to count as not happening.
	settleTime = 3 * time.Second
)

var binary string

func TestMain(m *testing.M) {
	run := runTests
	if len(os.Args) > 1 && os.Args[1] == "node" {
		run = runFaultyNode
	}
	if err := run(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	// Settings for a real cluster must not reach the programs under test.
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "METERLINE_") {
			os.Unsetenv(name)
		}
	}
	// Each test is a whole cluster, but one that mostly waits. An explicit -parallel still wins.
	if err := flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)/2))); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "meterline-tests")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if binary, err = localcluster.BuildBinary(dir); err == nil {
		m.Run()
	}
	return err
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expect turns a condition into an error, for eventually.
func expect(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// eventually repeats try until it succeeds. It gives up early once the test has failed.
func eventually(t *testing.T, what string, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(pollEvery) {
		err := try()
		if err == nil {
			return
		}
		if t.Failed() || time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s: %v", what, err)
		}
	}
}

// throughout requires that try keeps succeeding, for things that must not happen.
func throughout(t *testing.T, period time.Duration, try func() error) {
	t.Helper()
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(pollEvery) {
		if err := try(); err != nil {
			t.Fatal(err)
		}
	}
}

// outcome is how a command or an HTTP request ended: its exit code or status, and its text.
type outcome struct {
	code int
	text string
}

func (o outcome) is(code int, phrases ...string) error {
	for _, phrase := range phrases {
		if !strings.Contains(o.text, phrase) {
			return fmt.Errorf("want %d and %q, got %d: %s", code, phrase, o.code, o.bothEnds())
		}
	}
	return expect(o.code == code, "want %d, got %d: %s", code, o.code, o.bothEnds())
}

// bothEnds shortens a long text in its middle, since an error comes last.
func (o outcome) bothEnds() string {
	const each = 1000
	if len(o.text) <= 2*each {
		return o.text
	}
	return o.text[:each] + " … " + o.text[len(o.text)-each:]
}

// run runs a program to its end, in a folder if one is given.
func run(t *testing.T, dir, program string, args ...string) outcome {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var output bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &output, &output
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		return outcome{-1, err.Error()}
	}
	return outcome{cmd.ProcessState.ExitCode(), output.String()}
}

func meterline(t *testing.T, args ...string) outcome { return run(t, "", binary, args...) }
