package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meterline/internal/base/gcpace"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/ctxtime"
)

// comparison times operations one at a time, on stores that take turns.
type comparison struct {
	config  Config
	others  []string
	via     []string
	batches []int
	loads   []float64
	rounds  int
	log     *log.Logger
	// show gets each result as it comes.
	show func(result)
}

// OpsCommand returns `meterlab ops`.
func OpsCommand() *cobra.Command {
	c := comparison{config: DefaultConfig()}
	config := &c.config
	command := &cobra.Command{
		Use:   "ops OPERATION...",
		Short: "Time each kind of query and write alone, beside another build or a peer",
		Long: `Gives each store the same data, and has them take turns at each operation through each interface:
first in closed loops, for the rate and the servers' CPU, and then on a schedule, for the waits.
Unless given, --seed is new, and queries have an hour of 20,000 meters and writes a million meters.
See docs/internals/benchmarking.md.

Operations: ` + operationNames(),
		Example: "  meterlab ops meter-1h feeder-total scattered --via json,line --peer victoria-metrics",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			if err := config.scaleIfAged(command.Flags()); err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go gcpace.Run(ctx)
			setDefault(&config.Seed, 1+rand.Uint64N(1e6))
			c.log, c.show = log.New(command.ErrOrStderr(), "", log.Ltime), resultPrinter(command.OutOrStdout())
			return c.run(ctx, names)
		},
	}
	config.Seed, config.Meters, config.FleetHistory, config.LongMeters, config.PastFeeders, config.PastHours = 0, 0, 0, 8, 6, 2
	f := command.Flags()
	f.SortFlags = false
	f.StringSliceVar(&c.via, "via", []string{viaClient, "json", viaLine}, "interfaces: "+strings.Join(allForms(), ", "))
	f.IntSliceVar(&c.batches, "batch", []int{1000}, "sizes of a write")
	f.Float64SliceVar(&c.loads, "load", []float64{0.5}, "multiples of the closed loops' rate to offer on a schedule; 0 for none")
	f.Float64Var(&config.Rate, "rate", 0, "offer only this many requests a second, with no closed loops")
	f.DurationVar(&config.Duration, "duration", time.Second, "length of each phase")
	f.IntVar(&c.rounds, "rounds", 1, "turns of each row")
	f.IntVar(&config.Workers, "workers", 0, "closed loops (default: 4 to 64, by operation)")
	f.DurationVar(&config.Settle, "settle", 3*time.Second, "wait between loading history and the first round")
	f.DurationVar(&config.Timeout, "timeout", config.Timeout, "a request that takes longer has failed")
	f.Float64Var(&config.CheckShare, "check-share", 0.01, "share of the timed raw answers that is checked")
	f.BoolVar(&config.Follow, "follow", false, "let the Go client keep copies of recent windows")
	f.StringArrayVar(&c.others, "other", nil, "also run this build of meterline, over HTTP only; may be repeated")
	storeFlags(f, config)
	f.Lookup("peer").Usage = "also drive VictoriaMetrics: its program, or http://HOST:PORT"
	dataFlags(f, &config.Shape)
	return command
}

func allForms() []string { return slices.Concat(readForms, writeForms[1:]) }

func (c *comparison) check() (err error) {
	if c.rounds < 1 || slices.Min(c.batches) < 1 || !(slices.Min(c.loads) >= 0 && slices.Max(c.loads) <= 100) {
		return errors.New("--rounds and --batch must be positive, and --load 0 to 100")
	}
	for _, form := range c.via {
		err = errors.Join(err, oneOf("--via", form, allForms()...))
	}
	return err
}

func (c *comparison) run(ctx context.Context, names []string) error {
	chosen, err := parseOperations(names)
	if err = errors.Join(err, c.check()); err != nil {
		return err
	}
	var plans [][]*trial
	for s := range stages {
		if trials := c.plan(s, chosen); len(trials) > 0 {
			plans = append(plans, trials)
		}
	}
	switch {
	case len(plans) == 0:
		return errors.New("none of those operations goes through an interface in --via")
	case len(plans) > 1 && (c.config.given() || c.config.Dir != ""):
		return errors.New("queries, feeder-increase, writes, writes with no feeder and import each need a store of their own, so choose one with --addr or --dir")
	}
	for _, trials := range plans {
		if err := c.runStage(ctx, trials); err != nil {
			return err
		}
	}
	return nil
}

// contenders returns a run for each store, not yet opened.
func (c *comparison) contenders(s stage) (all []*contender) {
	add := func(label string, config Config) {
		all = append(all, &contender{label: label, run: &run{config: config, log: log.New(io.Discard, "", 0), report: &report.Report{}}})
	}
	own := c.config
	own.Shape, own.Peer, own.Workers = s.shape(own.Shape), "", DefaultConfig().Workers
	add("meterline", own)
	own.Addrs, own.HTTPAddrs, own.Credentials, own.PIDs, own.Gateway, own.Dir = nil, nil, "", nil, "", ""
	for _, program := range c.others {
		other := own
		other.Binary, other.HTTPOnly = program, true
		add(strings.TrimPrefix(filepath.Base(program), "meterline-"), other)
	}
	if own.Peer, own.NodeArgs, own.HTTPOnly = c.config.Peer, nil, false; own.Peer != "" {
		add("peer", own)
	}
	return all
}

func (c *comparison) plan(s stage, chosen []operation) (trials []*trial) {
	contenders := c.contenders(s)
	for _, o := range chosen {
		batches := []int{0}
		if o.stage == writeStage {
			batches = c.batches
		}
		for _, batch := range batches {
			for _, who := range contenders {
				for _, form := range o.forms(&who.config, c.via) {
					if t := (&trial{contender: who, op: o, form: form, batch: batch}); t.stage() == s {
						trials = append(trials, t)
					}
				}
			}
		}
	}
	return trials
}

func (c *comparison) runStage(ctx context.Context, trials []*trial) error {
	// All get the same readings. The peer's queries do not see the last half minute.
	start := cmp.Or(c.config.Start, time.Now().Add(-time.Minute))
	if slices.ContainsFunc(trials, (*trial).needsWholeHour) {
		start = start.Truncate(time.Hour)
	}
	for _, t := range trials {
		if t.store != nil {
			continue
		}
		_, err := t.config.resolve()
		if err != nil {
			return err
		}
		if t.store, err = openStore(ctx, &t.config); err != nil {
			return err
		}
		defer t.store.close()
		t.config.Start, t.monitor = start, usage.NewMonitor(t.store.nodes+t.store.extras, t.store.probe)
		if err := c.load(ctx, t); err != nil {
			return fmt.Errorf("%s: %w", t.label, err)
		}
	}
	if trials[0].stage() == importStage {
		return nil
	}
	if err := ctxtime.Sleep(ctx, c.config.Settle); err != nil {
		return err
	}
	for range c.rounds {
		for _, t := range trials {
			if err := t.turn(ctx, c); err != nil {
				return fmt.Errorf("%s by %s on %s: %w", t.op.name, t.form, t.label, err)
			}
		}
	}
	return nil
}

func (c *comparison) load(ctx context.Context, t *trial) error {
	c.log.Printf("%s: loading %d meters, seed %d", t.label, t.config.Meters, t.config.Seed)
	if t.stage() == importStage {
		return t.timeImport(ctx, c.show)
	}
	if err := t.provideHistory(ctx, t.loadHistory); err != nil || t.config.Peer != "" || !t.config.Scaled && !t.config.splitsEarly() {
		return err
	}
	layout, err := t.settleRanges(ctx)
	if err == nil {
		c.log.Printf("%s: %s", t.label, layout)
	}
	return err
}
