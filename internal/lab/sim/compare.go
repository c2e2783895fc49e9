package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// comparedModes are the flags of the runs that are compared.
var comparedModes = []string{
	"", "--erase", "--join", "--ids", "--plans", "--upgrade", "--mirror", "--polls", "--switch", "--reserves", "--wide",
	"--gather", "--gather --erase", "--gather --join", "--carry", "--carry --erase", "--carry --join",
}

func compareCommand() *cobra.Command {
	var runs uint64
	var stories bool
	command := &cobra.Command{
		Use:   "compare OLD [NEW]",
		Short: "Show whether two commits give the same traces, in every mode",
		Long:  "Run it inside the repository. NEW defaults to the working tree. It fails if any trace differs, and shows where the first of each mode does.",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, commits []string) error {
			scratch, err := os.MkdirTemp("", "meterlab-compare")
			if err != nil {
				return err
			}
			defer os.RemoveAll(scratch)
			c := comparison{ctx: command.Context(), out: command.OutOrStdout()}
			for i, commit := range append(commits, "")[:2] {
				c.sides[i] = filepath.Join(scratch, fmt.Sprint(i))
				if err := c.build(commit, c.sides[i], stories); err != nil {
					return err
				}
			}
			for _, flags := range comparedModes {
				if err := c.compareMode(flags, runs); err != nil {
					return err
				}
			}
			if stories {
				if _, err := c.compare("stories", storiesProgram, "-story-hashes", "-test.timeout=0", "-test.skip=Planted|Seeds$|TestASeedRepeats"); err != nil {
					return err
				}
			}
			if fmt.Fprintf(c.out, "%d traces: %d differ\n", c.traces, c.differing); c.differing > 0 {
				return errors.New("the traces differ")
			}
			return nil
		},
	}
	command.Flags().Uint64Var(&runs, "runs", 40, fmt.Sprintf("seeds in each of the %d modes", len(comparedModes)))
	command.Flags().BoolVar(&stories, "stories", false, "compare the tests' stories too")
	return command
}

const labProgram, storiesProgram = "meterlab", "stories"

type comparison struct {
	ctx context.Context
	out io.Writer
	// sides are the folders of the old programs and of the new.
	sides             [2]string
	traces, differing int
}

// run returns what a program printed, even if it failed.
func (c *comparison) run(dir, program string, args ...string) (string, error) {
	var stderr strings.Builder
	command := exec.CommandContext(c.ctx, program, args...)
	command.Dir, command.Stderr = dir, &stderr
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", command, err, &stderr)
	}
	return string(out), err
}

// build puts the programs of a commit, or of the working tree if that is empty, in a new folder.
func (c *comparison) build(commit, folder string, stories bool) error {
	root, err := c.run("", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	source := strings.TrimSpace(root)
	var steps [][]string
	if commit != "" {
		steps = [][]string{{"git", "clone", "--quiet", "--shared", "--no-checkout", source, "."}}
		if commit, err = c.run(source, "git", "rev-parse", "--verify", "--end-of-options", commit+"^{commit}"); err != nil {
			return err
		}
		steps, source = append(steps, []string{"git", "checkout", "--quiet", strings.TrimSpace(commit)}), filepath.Join(folder, "source")
	}
	// Without paths in them, the packages that the two sides share are built once.
	steps = append(steps, []string{"go", "build", "-trimpath", "-buildvcs=false", "-o", filepath.Join(folder, labProgram), "./cmd/meterlab"})
	if stories {
		steps = append(steps, []string{"go", "test", "-c", "-trimpath", "-vet=off", "-o", filepath.Join(folder, storiesProgram), "./internal/lab/sim"})
	}
	if err := os.MkdirAll(filepath.Join(folder, "source"), 0o700); err != nil {
		return err
	}
	for _, step := range steps {
		if _, err := c.run(source, step[0], step[1:]...); err != nil {
			return err
		}
	}
	return nil
}

// compare has both sides print hashes, and returns the seeds or stories whose hashes differ, or that only one side has.
func (c *comparison) compare(title, program string, args ...string) (differing []string, err error) {
	var hashes [2]map[string]string
	for i, side := range c.sides {
		out, err := c.run(side, filepath.Join(side, program), args...)
		// The tests that print no hashes may fail, here outside their folder.
		if hashes[i] = readHashes(out); len(hashes[i]) == 0 || c.ctx.Err() != nil {
			return nil, errors.Join(fmt.Errorf("%s: no hashes", title), err)
		}
	}
	all := maps.Clone(hashes[0])
	maps.Copy(all, hashes[1])
	differing = slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return hashes[0][name] == hashes[1][name] })
	c.traces, c.differing = c.traces+len(all), c.differing+len(differing)
	fmt.Fprintf(c.out, "%-22s %d of %d differ %s\n", title, len(differing), len(all), strings.Join(differing[:min(len(differing), 10)], " "))
	return differing, nil
}

func (c *comparison) compareMode(flags string, runs uint64) error {
	mode := strings.Fields("sim " + flags)
	differing, err := c.compare(strings.Join(mode, " "), labProgram, slices.Concat(mode, []string{"--hash", fmt.Sprint("--runs=", runs)})...)
	if len(differing) == 0 {
		return err
	}
	var traces [2][]string
	for i, side := range c.sides {
		out, _ := c.run(side, filepath.Join(side, labProgram), slices.Concat(mode, []string{"--wire", "--seed", differing[0]})...) // a run may fail
		traces[i] = append(strings.Split(out, "\n"), "(the end)")
	}
	for at := range min(len(traces[0]), len(traces[1])) {
		if old, changed := traces[0][at], traces[1][at]; old != changed {
			fmt.Fprintf(c.out, "    line %d of --wire --seed %s:\n    old %.200s\n    new %.200s\n", at+1, differing[0], old, changed)
			break
		}
	}
	return nil
}
