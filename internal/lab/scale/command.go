// Package scale runs local clusters of growing size, one real process a node,
// and reports what a node costs at rest and whether routing and status stay right.
package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"meterline/internal/app/localcluster"
)

// Config describes the runs.
type Config struct {
	// Cluster.Nodes is ignored, and Cluster.Dir gets a folder for each size.
	Cluster localcluster.Config
	Sizes   []int
	// MiBEach is how much data a node should come to keep.
	MiBEach float64
	// Patience bounds each of the start, the load and the wait for rest.
	Patience time.Duration
	// Window is how long the cluster must be still to be at rest, and how long it is then measured.
	Window time.Duration
	// Linger is the wait between rest and that measurement, in which unused connections close.
	Linger time.Duration
}

// Command returns `meterlab scale`.
func Command() *cobra.Command {
	var config Config
	command := &cobra.Command{
		Use:   "scale",
		Short: "Run up to 1,000 nodes on this machine, and compare what a node costs at each size",
		Long: `For each size: start a cluster, load it until every node has a share, read all of it
back, wait for rest, and measure. It fails on a wrong answer or a wrong status.
It needs Linux, and for 1,000 nodes about 32 cores, 64 GB of memory and 30 GB of disk.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			results, err := Run(command.Context(), config, command.ErrOrStderr())
			return errors.Join(err, printTable(command.OutOrStdout(), results))
		},
	}
	flags := command.Flags()
	flags.IntSliceVar(&config.Sizes, "nodes", []int{100, 1000}, "the sizes of cluster to run, one after another")
	flags.StringVar(&config.Cluster.Binary, "binary", "", "the meterline program (default: built from the module that holds the working directory)")
	flags.StringVar(&config.Cluster.Dir, "dir", "", "keep data and logs in this new folder (default: a temporary one)")
	flags.IntVar(&config.Cluster.Zones, "zones", 0, "zones of the cluster")
	flags.StringArrayVar(&config.Cluster.Args, "node-arg", nil, "extra flag for each node; may be repeated")
	flags.Float64Var(&config.MiBEach, "mib-each", 3, "MiB of points for each node to keep")
	flags.DurationVar(&config.Patience, "patience", 5*time.Minute, "the most to wait for each of the start, the load and rest")
	flags.DurationVar(&config.Window, "window", 10*time.Second, "time between samples")
	flags.DurationVar(&config.Linger, "linger", 2*time.Minute, "wait this long at rest before measuring, for unused connections to close")
	return command
}

// Run measures each size in turn. With an error it returns what was measured before it.
func Run(ctx context.Context, config Config, progress io.Writer) ([]Result, error) {
	if len(config.Sizes) == 0 || slices.Min(config.Sizes) <= 0 || config.MiBEach <= 0 || config.Window <= 0 || config.Patience <= 0 {
		return nil, errors.New("--nodes, --mib-each, --window and --patience must be above zero")
	}
	scratch, err := os.MkdirTemp("", "meterlab-scale-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	if config.Cluster.Dir == "" {
		config.Cluster.Dir = scratch
	}
	if config.Cluster.Binary == "" {
		if config.Cluster.Binary, err = localcluster.BuildBinary(scratch); err != nil {
			return nil, fmt.Errorf("give --binary, or run inside the module: %w", err)
		}
	}
	// Sizes are comparable only if their nodes run with the same settings.
	config.Cluster.TuneFor = slices.Max(config.Sizes)
	var results []Result
	for _, size := range config.Sizes {
		r := &run{Config: config, progress: progress, data: datasetFor(size, config.MiBEach)}
		r.Cluster.Nodes, r.Cluster.Dir = size, filepath.Join(config.Cluster.Dir, strconv.Itoa(size))
		err := r.play(ctx)
		if results = append(results, r.result); err != nil {
			return results, fmt.Errorf("with %d nodes: %w", size, err)
		}
	}
	return results, nil
}
