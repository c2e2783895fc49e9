package sim

import (
	"context"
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

// runner plays one seed. trace may be nil.
type runner func(seed uint64, trace io.Writer) (Counts, error)

// casts are the flags that choose who acts in a run. They exclude each other.
var casts = []struct {
	flag string
	run  runner
	help string
}{
	{"erase", RunErasing, "add an admin who deletes points and changes the retention"},
	{"join", RunJoining, "add clients who send the same readings under several feeders, and under none"},
	{"ids", RunDeclaring, "as --join, with an admin who changes the ids and is interrupted"},
	{"plans", RunAnalysing, "add an analyst whose filters, groups, totals and increases are held to naive twins"},
	{"upgrade", RunUpgrading, "add an operator who swaps programs back and forth, and then finishes an upgrade"},
	{"mirror", RunMirroring, "as --erase or --join, with a copy of all points that is fed only by changes"},
	{"polls", RunPolling, "add whole polls of meters that lose their feeder, with little room for rows of turns"},
	{"switch", RunSwitching, "add meters with unique ids that switch feeder and send their backlogs, with little room for rows of turns"},
}

// variants are the flags that set bits of the seed. They go with any cast.
var variants = []struct {
	flag string
	bits uint64
	help string
}{
	{"gather", GatheringSeeds, "have nearly every write gathered, on up to 16 machines; adds 2^32 to the seed"},
	{"carry", CourierSeeds, "the same, by way of couriers; adds 2^32 + 2^31"},
	{"tickets", GatheringSeeds | TicketSeeds, "as --gather or --carry, in a cluster that stays at version 6; adds 2^28 too"},
	{"reserves", ReserveSeeds, "give the logs reserves, and fill disks more often; adds 2^30"},
	{"wide", WideSeeds, "have many writes go straight to eight leaders or more; adds 2^29"},
}

// Command returns `meterlab sim`.
func Command() *cobra.Command {
	var first, runs uint64
	var trace, wire, hash bool
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run seeded clusters on a virtual clock, network and disk, under faults",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isSet := func(flag string) bool { set, _ := command.Flags().GetBool(flag); return set }
			out, run, flags := command.OutOrStdout(), runner(Run), ""
			for _, cast := range casts {
				if isSet(cast.flag) {
					run, flags = cast.run, " --"+cast.flag
				}
			}
			for _, variant := range variants {
				if isSet(variant.flag) {
					first |= variant.bits
				}
			}
			if wire {
				out = wireTrace{out}
			}
			if trace || wire {
				_, err := run(first, out)
				return err
			}
			// A run holds a few megabytes, so the collector would otherwise run all the time.
			defer debug.SetGCPercent(debug.SetGCPercent(800))
			if hash {
				return hashMany(command, run, first, runs)
			}
			return runMany(command, run, first, runs, flags)
		},
	}
	command.Flags().Uint64Var(&first, "seed", 1, "first seed")
	command.Flags().Uint64Var(&runs, "runs", 1000, "number of consecutive seeds")
	command.Flags().BoolVar(&trace, "trace", false, "run only the first seed, and print what happens")
	command.Flags().BoolVar(&wire, "wire", false, "as --trace, with a checksum of every message and answer")
	command.Flags().BoolVar(&hash, "hash", false, "print for each seed a hash of what --wire would print, and judge nothing")
	command.MarkFlagsMutuallyExclusive("trace", "wire", "hash")
	var exclusive []string
	for _, cast := range casts {
		command.Flags().Bool(cast.flag, false, cast.help)
		exclusive = append(exclusive, cast.flag)
	}
	command.MarkFlagsMutuallyExclusive(exclusive...)
	for _, variant := range variants {
		command.Flags().Bool(variant.flag, false, variant.help)
	}
	command.AddCommand(compareCommand())
	return command
}

// eachSeed plays seeds on all cores, until ctx ends.
func eachSeed(ctx context.Context, first, runs uint64, play func(seed uint64)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+runs && ctx.Err() == nil; seed++ {
		group.Go(func() error { play(seed); return nil })
	}
	_ = group.Wait() // none returns an error
}

func hashMany(command *cobra.Command, run runner, first, runs uint64) error {
	hashes := make([]uint64, runs)
	eachSeed(command.Context(), first, runs, func(seed uint64) {
		hashes[seed-first] = hashed(func(trace io.Writer) (Counts, error) { return run(seed, trace) })
	})
	if err := command.Context().Err(); err != nil {
		return err
	}
	for i, hash := range hashes {
		fmt.Fprintf(command.OutOrStdout(), hashLine, first+uint64(i), hash)
	}
	return nil
}

func runMany(command *cobra.Command, run runner, first, runs uint64, flags string) error {
	out := command.OutOrStdout()
	var lock sync.Mutex
	total, finished, failed := Counts{}, 0, 0
	eachSeed(command.Context(), first, runs, func(seed uint64) {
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
	})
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
