// Package hotspots shifts the load or the machines of a local cluster, and
// shows how evenly CPU and bytes are spread as the balancer responds.
package hotspots

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/app/localcluster"
	"meterline/internal/points/meters"
)

// Config describes one run.
type Config struct {
	Cluster localcluster.Config
	Seed    uint64
	Meters  int
	// History is how many hours every meter has before the shift.
	History int
	// Points and Queries are the steady load, a second. A hot spot of writes adds as many points again.
	Points, Queries float64
	// Burst is the queries a second on a hot feeder.
	Burst float64
	// Before and After the shift, the cluster is sampled once a Window.
	Before, After, Window time.Duration
	// Until, if set, ends the run at the first window after the shift that it accepts.
	Until func(*Window) bool
}

// Command returns `meterlab balance`.
func Command() *cobra.Command {
	var config Config
	var help strings.Builder
	for _, s := range scenarios {
		fmt.Fprintf(&help, "\n  %-12s %s", s.name, s.about)
	}
	command := &cobra.Command{
		Use:   "balance SCENARIO",
		Short: "Shift the load or the machines of a local cluster, and watch it even out",
		Long:  "Shift the load or the machines of a local cluster, and watch it even out.\n\nScenarios:" + help.String(),
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			_, err := Run(command.Context(), args[0], config, command.OutOrStdout())
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Cluster.Binary, "binary", "", "the meterline program (default: built from the module that holds the working directory)")
	flags.StringVar(&config.Cluster.Dir, "dir", "", "keep data and logs in this new folder (default: a temporary one)")
	flags.IntVar(&config.Cluster.Nodes, "nodes", 24, "nodes of the cluster")
	flags.IntVar(&config.Cluster.Zones, "zones", 3, "zones of the cluster")
	flags.StringArrayVar(&config.Cluster.Args, "node-arg", nil, "extra flag for each node; may be repeated")
	flags.Uint64Var(&config.Seed, "seed", 1, "decides the fleet and its readings")
	flags.IntVar(&config.Meters, "meters", 200000, "meters in the fleet")
	flags.IntVar(&config.History, "history", 1, "hours of history that every meter has, except in new-cluster")
	flags.Float64Var(&config.Points, "points", 200000, "points written a second")
	flags.Float64Var(&config.Queries, "queries", 400, "queries a second")
	flags.Float64Var(&config.Burst, "burst", 2000, "queries a second on the feeder, in hot-feeder")
	flags.DurationVar(&config.Before, "before", 50*time.Second, "steady load before the shift")
	flags.DurationVar(&config.After, "after", 90*time.Second, "how long to watch after the shift")
	flags.DurationVar(&config.Window, "window", 10*time.Second, "time between samples")
	return command
}

// Run plays a scenario, prints a table as it goes, and returns the windows after
// the shift. It fails if a request did, or if the history does not read back as written.
func Run(ctx context.Context, name string, config Config, out io.Writer) ([]Window, error) {
	at := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
	if at < 0 {
		return nil, fmt.Errorf("there is no scenario %q; see --help", name)
	}
	if config.Points <= 0 || config.Queries <= 0 || config.Window <= 0 || config.History <= 0 {
		return nil, errors.New("--points, --queries, --history and --window must be above zero")
	}
	fleet, err := meters.New(meters.Config{Seed: config.Seed, Meters: config.Meters, Now: epoch})
	if err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "meterlab-balance-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	if config.Cluster.Dir == "" {
		config.Cluster.Dir = filepath.Join(scratch, "cluster")
	}
	if config.Cluster.Binary == "" {
		if config.Cluster.Binary, err = localcluster.BuildBinary(scratch); err != nil {
			return nil, fmt.Errorf("give --binary, or run inside the module: %w", err)
		}
	}
	config.Cluster.Args = slices.Concat(scenarios[at].nodeArgs, config.Cluster.Args)
	cluster, err := localcluster.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	store, err := client.New(client.Config{Addrs: cluster.Addrs(), NoFollow: true}) // so that every query loads the nodes
	if err != nil {
		return nil, err
	}
	defer store.Close()
	r := &run{Config: config, cluster: cluster, store: store, fleet: fleet, out: out}
	return r.play(ctx, &scenarios[at])
}
