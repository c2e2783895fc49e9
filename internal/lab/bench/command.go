package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meterline/internal/base/gcpace"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/workload"
)

// Command returns `meterlab bench`.
func Command() *cobra.Command {
	config := DefaultConfig()
	var asJSON bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under a utility's load, checking every answer",
		Long: `Loads history, then sends live readings and queries on a fixed schedule and checks
every answer. With no --addr or --peer it starts a local cluster. It fails if an
answer is wrong or the run is void. See docs/internals/benchmarking.md.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := config.scaleIfAged(command.Flags()); err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go gcpace.Run(ctx)
			result, err := Run(ctx, config, log.New(command.ErrOrStderr(), "", log.Ltime))
			if result == nil {
				return err
			}
			return finish(command, result, asJSON, err)
		},
	}
	command.PersistentFlags().BoolVar(&asJSON, "json", false, "print JSON, and the table on standard error")
	flags := command.Flags()
	flags.SortFlags = false
	storeFlags(flags, &config)
	dataFlags(flags, &config.Shape)
	loadFlags(flags, &config)

	command.AddCommand(plotCommand(), &cobra.Command{
		Use:   "merge FILE...",
		Short: "Merge the JSON reports of a run's shards",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, files []string) error {
			merged, err := mergeFiles(files)
			if err != nil {
				return err
			}
			return finish(command, merged, asJSON, nil)
		},
	})
	return command
}

func storeFlags(f *pflag.FlagSet, c *Config) {
	f.StringSliceVar(&c.Addrs, "addr", nil, "drive the cluster at these addresses, which must hold no other data")
	f.StringVar(&c.Credentials, "credentials", "", "folder with a token that may read and write")
	f.StringVar(&c.Peer, "peer", "", "drive VictoriaMetrics instead: its program, or http://HOST:PORT")
	f.IntVar(&c.Nodes, "nodes", c.Nodes, "nodes of a local cluster")
	f.IntVar(&c.Zones, "zones", 0, "zones of a local cluster")
	f.BoolVar(&c.Pin, "pin", false, "give each local node one core of its own, and the driver the rest (Linux)")
	f.StringVar(&c.Binary, "binary", "", "the meterline program (default: built from the module that holds the working directory)")
	f.StringVar(&c.Dir, "dir", "", "keep the store's data here, and reuse its history (default: a temporary folder)")
	f.BoolVar(&c.SkipDirectory, "skip-directory", false, "found a local cluster with that flag")
	nodeArg := func(prefix string) func(string) error {
		return func(value string) error {
			c.NodeArgs = append(c.NodeArgs, prefix+value)
			return nil
		}
	}
	f.Func("node-arg", "extra `flag` for each node or for the peer; may be repeated", nodeArg(""))
	f.Func("split-bytes", "`size` at which a local cluster splits a range", nodeArg(splitFlag))
	f.BoolVar(&c.HTTPOnly, "http-only", false, "use no Go client, so that --binary or --addr may be of another release")
	f.StringSliceVar(&c.HTTPAddrs, "http-addr", nil, "send HTTP requests here, and not to the nodes")
	f.BoolVar(&c.PlainHTTP, "plain-http", false, "send them without TLS, to a gateway on this machine that has that flag")
	f.StringVar(&c.Gateway, "gateway", "", "start this `command`, send it the HTTP requests and count its CPU; {program}, {nodes} and {listen} are filled in")
	f.IntSliceVar(&c.PIDs, "pid", nil, "count these processes' CPU with the nodes' (Linux)")
}

func dataFlags(f *pflag.FlagSet, s *workload.Shape) {
	f.Uint64Var(&s.Seed, "seed", s.Seed, "decides the fleet, its readings and the queries")
	f.IntVar(&s.Meters, "meters", s.Meters, "meters, each reporting every 10 s")
	f.IntVar(&s.Channels, "channels", s.Channels, "1 for power; 2 adds voltage, 3 energy")
	choiceFlag(f, &s.Clock, "clock", "how readings are stamped", clockNames)
	choiceFlag(f, &s.HeadEnd, "head-end", "what happens to values on their way", headEndNames)
	f.IntVar(&s.StrickenPercent, "stricken", 0, "percent of the feeders that an outage strikes (default 2), so that a small fleet can have as many as a large one")
	f.IntVar(&s.LongMeters, "long-meters", s.LongMeters, "meters with long history")
	f.IntVar(&s.LongDays, "long-days", s.LongDays, "days of it")
	f.IntVar(&s.PastFeeders, "past-feeders", s.PastFeeders, "feeders with past hours")
	f.IntVar(&s.PastHours, "past-hours", s.PastHours, "whole hours that they have")
	f.IntVar(&s.Years, "years", 0, "scale a cluster of this age down: thin its history, and shrink its ranges to match")
	f.IntVar(&s.NewPercent, "new-meters", 0, "percent of the meters that have no history, and first report in the first two minutes")
	f.DurationVar(&s.FleetHistory, "fleet-history", s.FleetHistory, "history that every meter has")
}

func loadFlags(f *pflag.FlagSet, c *Config) {
	f.StringVar(&c.Mix, "mix", c.Mix, "queries: "+workload.MixNames())
	f.Float64Var(&c.Rate, "rate", c.Rate, "queries a second over all shards; an outage adds nine times as many")
	f.Float64SliceVar(&c.Rates, "rates", nil, "step through these values of --rate, each for an equal part of --duration")
	f.Float64Var(&c.HotFeeder, "hot-feeder", 0, "aim an outage at one feeder, at this multiple of what its first keepers can serve")
	f.IntVar(&c.HotMeters, "hot-meters", c.HotMeters, "size of that feeder, as nearly as the fleet allows")
	f.StringVar(&c.Collectors, "collectors", c.Collectors, "live writes: district, scattered or none")
	f.IntVar(&c.BatchMeters, "batch", c.BatchMeters, "meters in a collector's batch")
	f.DurationVar(&c.Resend, "resend", 0, "send a failed batch again each second, as a collector does, for up to this long")
	f.BoolVar(&c.NoFeeder, "no-feeder", false, "write every reading with no feeder; the mix must ask only about meters")
	f.StringVar(&c.ReadVia, "read-via", "", "client (default), csv, json or arrow; for a peer, native (default) or json")
	f.StringVar(&c.WriteVia, "write-via", "", "client (default) or line; for a peer, line")
	f.DurationVar(&c.Settle, "settle", 0, "wait between loading history and the run")
	f.IntVar(&c.AgedDays, "aged", 0, "give every meter this many days of history, in time order, and repeat no query")
	f.Func("cache", "drop the store's files from memory whenever it has read this much, such as 200MB (Linux, as root)", func(size string) error {
		bytes, err := humanize.ParseBytes(size)
		c.Cache = int64(bytes)
		return err
	})
	f.BoolVar(&c.Cold, "cold", false, "restart the store with its files out of the page cache, and skip the warm-up")
	f.DurationVar(&c.Warmup, "warmup", c.Warmup, "load before the measured part")
	f.DurationVar(&c.Duration, "duration", c.Duration, "length of the measured part; with --saturate, of each kind")
	f.DurationVar(&c.BurstAt, "burst-at", 0, "when the outage begins; negative is in the warm-up (default: a quarter into --duration)")
	f.StringVar(&c.Fault, "fault", "", "on a local cluster: "+strings.Join(faultNames(), ", "))
	f.DurationVar(&c.FaultAt, "fault-at", 0, "when the fault begins (default: halfway)")
	f.DurationVar(&c.FaultFor, "fault-for", 0, "how long it lasts (default: a quarter of --duration, at most 30s)")
	f.BoolVar(&c.Saturate, "saturate", false, "closed loop: each kind of query alone, then writes alone, as fast as they go")
	f.IntVar(&c.Workers, "workers", c.Workers, "requests at once while loading, saturating and in the final check")
	f.IntVar(&c.Clients, "clients", c.Clients, "Go clients that the queries are dealt among, as among gateways")
	f.DurationVar(&c.Timeout, "timeout", c.Timeout, "a request that takes longer is an error")
	f.DurationVar(&c.MaxLateness, "max-lateness", c.MaxLateness, "the run is void if 1% of requests begin later than this")
	f.Float64Var(&c.CheckShare, "check-share", c.CheckShare, "share of the answers about a feeder's live readings that is checked; all others always are")
	f.BoolVar(&c.Follow, "follow", true, "let the Go client keep copies of the recent windows that it is often asked for")
	f.BoolVar(&c.Drain, "drain", false, "receive unchecked answers without decoding them, to load more nodes; their waits are then too short")
	f.BoolVar(&c.FinalCheck, "final-check", c.FinalCheck, "read back everything that was written")
	f.IntVar(&c.Shards, "shards", c.Shards, "drivers that share the run")
	f.IntVar(&c.Shard, "shard", 0, "which of them this is, from 0")
	f.BoolVar(&c.WholeFleet, "whole-fleet", false, "each shard asks about the whole fleet, and has scattered meters on every feeder")
	f.BoolVar(&c.Watch, "watch", c.Watch, "let shard 0 read every node's CPU and memory")
	f.TimeVar(&c.Start, "start", time.Time{}, []string{time.RFC3339}, "when the run begins, in RFC 3339; loading must be over by then")
}

// These are in the order of the constants in package meters.
var (
	clockNames   = []string{"mixed", "grid", "jitter", "arrival"}
	headEndNames = []string{"mixed", "exact", "float32", "noisy"}
)

func choiceFlag[T ~uint8](f *pflag.FlagSet, field *T, name, usage string, choices []string) {
	f.Func(name, fmt.Sprintf("%s: %s (default %s)", usage, strings.Join(choices, ", "), choices[0]), func(value string) error {
		*field = T(slices.Index(choices, value))
		return oneOf("it", value, choices...)
	})
}

func finish(command *cobra.Command, result *report.Report, asJSON bool, failure error) error {
	tableOut := command.OutOrStdout()
	if asJSON {
		if err := result.WriteJSON(command.OutOrStdout()); err != nil {
			return err
		}
		tableOut = command.ErrOrStderr()
	}
	if err := result.WriteTable(tableOut); err != nil {
		return err
	}
	return errors.Join(failure, result.Err())
}

func mergeFiles(files []string) (merged *report.Report, err error) {
	for _, name := range files {
		text, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		shard, err := report.ReadJSON(bytes.NewReader(text))
		if merged == nil {
			merged = shard
		} else if err == nil {
			err = merged.Merge(shard)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return merged, nil
}
