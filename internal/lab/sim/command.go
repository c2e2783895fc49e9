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
	var trace, erase, join, ids, gather, carry, plans, upgrade, mirror, polls, reserves bool
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run seeded clusters on a virtual clock, network and disk, under faults",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			out := command.OutOrStdout()
			run, flags := Run, ""
			if erase {
				run, flags = RunErasing, " --erase"
			} else if join {
				run, flags = RunJoining, " --join"
			} else if ids {
				run, flags = RunDeclaring, " --ids"
			} else if plans {
				run, flags = RunAnalysing, " --plans"
			} else if polls {
				run, flags = RunPolling, " --polls"
			} else if upgrade {
				run, flags = RunUpgrading, " --upgrade"
			} else if mirror {
				run, flags = RunMirroring, " --mirror"
			}
			if gather {
				first |= GatheringSeeds
			}
			if carry {
				first |= CourierSeeds
			}
			if reserves {
				first |= ReserveSeeds
			}
			if trace {
				_, err := run(first, out)
				return err
			}
			return runMany(command, run, first, runs, flags)
		},
	}
	command.Flags().Uint64Var(&first, "seed", 1, "first seed")
	command.Flags().Uint64Var(&runs, "runs", 1000, "number of consecutive seeds")
	command.Flags().BoolVar(&trace, "trace", false, "run only the first seed, and print what happens")
	command.Flags().BoolVar(&erase, "erase", false, "add an admin who deletes points and changes the retention")
	command.Flags().BoolVar(&join, "join", false, "add clients who send the same readings under several feeders, and under none")
	command.Flags().BoolVar(&ids, "ids", false, "as --join, with an admin who changes the ids and is interrupted")
	command.Flags().BoolVar(&gather, "gather", false, "have nearly every write gathered, on up to 16 machines; adds 2^32 to the seed")
	command.Flags().BoolVar(&carry, "carry", false, "the same, by way of couriers; adds 2^32 + 2^31")
	command.Flags().BoolVar(&reserves, "reserves", false, "give the logs reserves, and fill disks more often; adds 2^30")
	command.Flags().BoolVar(&plans, "plans", false, "add an analyst whose filters, groups, totals and increases are held to naive twins")
	command.Flags().BoolVar(&upgrade, "upgrade", false, "add an operator who swaps programs back and forth, and then finishes an upgrade")
	command.Flags().BoolVar(&mirror, "mirror", false, "as --erase or --join, with a copy of all points that is fed only by changes")
	command.Flags().BoolVar(&polls, "polls", false, "add whole polls of meters that lose their feeder, with little room for rows of turns")
	command.MarkFlagsMutuallyExclusive("erase", "join", "ids", "plans", "upgrade", "mirror", "polls")
	return command
}

func runMany(command *cobra.Command, run func(uint64, io.Writer) (Counts, error), first, runs uint64, flags string) error {
	out := command.OutOrStdout()
	// A run holds a few megabytes, so the collector would otherwise run all the time.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var lock sync.Mutex
	total, finished, failed := Counts{}, 0, 0
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+runs && command.Context().Err() == nil; seed++ {
		group.Go(func() error {
			counts, err := run(seed, nil)
			lock.Lock()
			defer lock.Unlock()
			for what, n := range counts {
				total[what] += n
			}
			if finished++; err != nil {
				failed++
				fmt.Fprintf(out, "seed %d failed %v\n    replay: %s\n", seed, err, ReplayCommand(seed, false)+flags)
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
func ReplayCommand(seed uint64, erase bool) string {
	command := fmt.Sprintf("go run ./cmd/meterlab sim --seed %d --trace", seed)
	if erase {
		command += " --erase"
	}
	return command
}
