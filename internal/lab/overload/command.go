// Package overload is `meterlab overload`: it offers local clusters more than they
// can serve, checks every answer, and prints each figure beside its target.
package overload

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meterline/internal/base/gcpace"
	"meterline/internal/cluster"
)

// The interfaces.
const (
	viaClient = "client"
	viaHTTP   = "http"
)

// config is explained by the flags.
type config struct {
	Binary, Dir                      string
	Nodes, NodeCores, Gateways, Port int
	NodeArgs                         []string

	Feeders, OldMeters, Days int
	Via, Load                string
	Scattered, TLS           bool
	Reconnect                net.IP
	Beside                   float64
	Retries                  int
	Times                    []float64
	Phase                    time.Duration
}

func (c *config) check() error {
	switch {
	case c.Via != viaClient && c.Via != viaHTTP:
		return errors.New("--via is client or http")
	case !slices.Contains([]string{"reads", "writes", "both"}, c.Load):
		return errors.New("--load is reads, writes or both")
	case c.Nodes < cluster.Voters || c.Feeders < 1 || c.Feeders >= oldFeeder || c.OldMeters < 1 || c.OldMeters > feederSize:
		return errors.New("--nodes is at least 5, --feeders 1 to 899, and --old-meters 1 to 1,000")
	case c.Gateways < 0 || c.Gateways > 0 && c.Via != viaHTTP || !(c.Beside >= 0 && c.Beside <= 1e5):
		return errors.New("--gateways needs --via http, and --beside is 0 to 100,000")
	case c.Phase < time.Second || c.Retries < 0 || slices.ContainsFunc(c.Times, func(times float64) bool { return !(times > 0 && times <= 100) }):
		return errors.New("--phase is at least 1s, --retries not negative, and --times above 0 and at most 100")
	}
	return nil
}

// Command returns `meterlab overload` and its scenarios.
func Command() *cobra.Command {
	var c config
	command := &cobra.Command{
		Use:   "overload",
		Short: "Offer a local cluster more than it can serve",
		Long: `Each scenario starts a local cluster, loads it, prints its figures beside their targets, and reads
everything back. It fails if an answer is wrong or a target is missed. See docs/internals/benchmarking.md.`,
	}
	add := func(name, short string, play func(*site, context.Context) error) {
		command.AddCommand(&cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			if err := c.check(); err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go gcpace.Run(ctx)
			return run(ctx, c, play, command.OutOrStdout())
		}})
	}
	add("flood", "Multiples of capacity, and back to half", (*site).flood)
	add("burst", "A tenfold burst of queries beside writes", (*site).burst)
	add("hot-range", "One feeder at five times its capacity; give --nodes 8 or more", (*site).hotRange)
	add("cold-start", "Meters that the cluster has never met, as fast as it takes them", (*site).coldStart)
	add("restarts", "Three restarts of every node, with no writes between", (*site).restarts)
	for _, h := range hogs {
		add(h.name, h.short+", beside other users", func(s *site, ctx context.Context) error { return s.beside(ctx, &h) })
	}
	f := command.PersistentFlags()
	f.StringVar(&c.Binary, "binary", "", "the meterline program (default: built from the module that holds the working directory)")
	f.StringVar(&c.Dir, "dir", "", "a new folder in which to keep data and logs (default: a temporary one)")
	f.IntVar(&c.Nodes, "nodes", 6, "nodes")
	f.IntVar(&c.NodeCores, "node-cores", 1, "deal the nodes among this many cores, and keep the driver off those (Linux); 0 pins nothing")
	f.IntVar(&c.Port, "port", 0, "the first node's port (default: free ones)")
	f.StringArrayVar(&c.NodeArgs, "node-arg", nil, "extra flag for each node; may be repeated")
	f.IntVar(&c.Feeders, "feeders", 20, "feeders of 1,000 meters, with an hour of history")
	f.IntVar(&c.OldMeters, "old-meters", 100, "meters of the feeder with long history")
	f.IntVar(&c.Days, "days", 320, "days of that history")
	f.StringVar(&c.Via, "via", viaClient, "client or http, for flood, burst and hot-range")
	f.StringVar(&c.Load, "load", "both", "a flood's requests: reads, writes or both")
	f.IntVar(&c.Gateways, "gateways", 0, "send a flood or a burst to this many gateways, each on a core of its own unless nothing is pinned")
	f.BoolVar(&c.Scattered, "scattered", false, "give each write meters of every feeder")
	f.BoolVar(&c.TLS, "tls", false, "give the cluster credentials, for flood, burst and hot-range")
	f.Float64Var(&c.Beside, "beside", 0, "writes a second beside a flood, none of which may fail")
	f.IPVar(&c.Reconnect, "reconnect", nil, "over HTTP, each of those writes opens a new connection from this loopback address")
	f.IntVar(&c.Retries, "retries", 2, "times that HTTP users repeat a failed request, at once")
	f.Float64SliceVar(&c.Times, "times", []float64{2, 5, 10}, "a flood's multiples of capacity")
	f.DurationVar(&c.Phase, "phase", time.Minute, "length of each overload")
	return command
}
