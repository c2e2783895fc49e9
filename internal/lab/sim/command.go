package sim

import (
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// Command returns `meterlab sim`.
func Command() *cobra.Command {
	var first, runs uint64
	var trace bool
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run seeded clusters on a virtual clock, network and disk, under faults",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			out := command.OutOrStdout()
			if trace {
				_, err := Run(first, out)
				return err
			}
			return runMany(command, out, first, runs)
		},
	}
	command.Flags().Uint64Var(&first, "seed", 1, "first seed")
	command.Flags().Uint64Var(&runs, "runs", 1000, "number of consecutive seeds")
	command.Flags().BoolVar(&trace, "trace", false, "run only the first seed, and print what happens")
	return command
}

func runMany(command *cobra.Command, out io.Writer, first, runs uint64) error {
	// A run holds a few megabytes, so the collector would otherwise run all the time.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var lock sync.Mutex
	total, finished, failed := Counts{}, 0, 0
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+runs && command.Context().Err() == nil; seed++ {
		group.Go(func() error {
			counts, err := Run(seed, nil)
			lock.Lock()
			defer lock.Unlock()
			for what, n := range counts {
				total[what] += n
			}
			if finished++; err != nil {
				failed++
				fmt.Fprintf(out, "seed %d failed %v\n    replay: %s\n", seed, err, ReplayCommand(seed))
			}
			return nil
		})
	}
	_ = group.Wait() // the runs return no errors
	for _, what := range slices.Sorted(maps.Keys(total)) {
		fmt.Fprintf(out, "%12d %s\n", total[what], what)
	}
	if fmt.Fprintf(out, "%d seeds from %d: %d failed\n", finished, first, failed); failed > 0 {
		return fmt.Errorf("%d seeds failed", failed)
	}
	return command.Context().Err()
}

// ReplayCommand returns the command line that repeats a seed's run with a trace.
func ReplayCommand(seed uint64) string {
	return fmt.Sprintf("go run ./cmd/meterlab sim --seed %d --trace", seed)
}
