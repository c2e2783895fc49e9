package treesim

import (
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meterline/internal/node/tree"
)

// Command returns `meterlab tree`.
func Command() *cobra.Command {
	var (
		config           Config
		sizes            []int
		rangesPerMachine int
		parallel         int
		asJSON           bool
	)
	cmd := &cobra.Command{
		Use:   "tree",
		Short: "Simulate the skiplist tree on many machines",
		Long: "Grows a cluster of each size from two ranges, with the product's tree and search, and measures\n" +
			"searches, joins, leaves, idle traffic and healing. The same flags give the same figures.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			results := make([]Result, len(sizes))
			var group errgroup.Group
			var output sync.Mutex
			group.SetLimit(max(parallel, 1))
			start := time.Now()
			for i, machines := range sizes {
				c := config
				c.Machines, c.Ranges = machines, machines*rangesPerMachine
				group.Go(func() (err error) {
					results[i], err = Run(c, func(step string) {
						output.Lock()
						defer output.Unlock()
						cmd.PrintErrf("%4.0fs  %d machines: %s\n", time.Since(start).Seconds(), machines, step)
					})
					return err
				})
			}
			if err := group.Wait(); err != nil {
				return err
			}
			if !asJSON {
				return writeTable(cmd.OutOrStdout(), results)
			}
			for _, r := range results {
				if err := json.NewEncoder(cmd.OutOrStdout()).Encode(r); err != nil {
					return fmt.Errorf("writing results: %w", err)
				}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.IntSliceVar(&sizes, "machines", []int{100, 300}, "cluster sizes to run")
	flags.IntVar(&rangesPerMachine, "ranges-per-machine", 20, "ranges for each machine; each has five seats")
	flags.BoolVar(&config.KeyOrder, "key-order", false, "split from left to right instead of at random")
	flags.IntVar(&config.TopSize, "top", tree.DefaultTopSize, "ranges that every machine knows; 1 is the plain tree")
	flags.Float64Var(&config.Loss, "loss", 0, "share of tree messages to drop")
	flags.Uint64Var(&config.Seed, "seed", 1, "random seed")
	flags.BoolVar(&config.SearchesOnly, "searches-only", false, "leave out joins, leaves, outages, the partition and the blackout")
	flags.IntVar(&config.Cores, "cores", 2, "cores for each cluster")
	flags.IntVar(&parallel, "parallel", 2, "clusters to run at once")
	flags.BoolVar(&asJSON, "json", false, "print one line of JSON a cluster, for the report command")
	cmd.AddCommand(reportCommand())
	return cmd
}
