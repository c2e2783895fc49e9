package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

// comparison times every form of the two headline queries, on stores that take turns.
type comparison struct {
	config Config
	rounds int
	only   string
	log    *log.Logger
	trials []*trial
}

// A trial is one store giving one kind of query in one way. It has a figure for each round.
type trial struct {
	name    string
	way     target.Way
	queries []workload.Query
	monitor *usage.Monitor

	rates, serverMillis []float64
	size                int64
}

// FormatsCommand returns `meterlab formats`.
func FormatsCommand() *cobra.Command {
	c := comparison{config: DefaultConfig()}
	command := &cobra.Command{
		Use:   "formats",
		Short: "Time the Go client, Arrow, CSV, JSON and summaries, beside a peer",
		Long: `Loads the same history into a local cluster and the peer, and has them take turns at the two
headline queries in each form. A meter's 90 days are summarized by hour, and a feeder's hour is
totalled by minute. Answers over HTTP are read to their end but not parsed. See docs/internals/benchmarking.md.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c.log = log.New(command.ErrOrStderr(), "", log.Ltime)
			return c.run(command.Context(), command.OutOrStdout())
		},
	}
	f, config := command.Flags(), &c.config
	f.SortFlags = false
	f.StringVar(&config.Peer, "peer", "", "also drive VictoriaMetrics: its program, or http://HOST:PORT")
	f.StringVar(&config.Binary, "binary", "", "the meterline program (default: built from the module that holds the working directory)")
	f.StringVar(&config.Dir, "dir", "", "keep the stores' data here, and reuse their history (default: a temporary folder)")
	dataFlags(f, &config.Shape)
	f.DurationVar(&config.Settle, "settle", 15*time.Second, "wait between loading history and the first round")
	f.DurationVar(&config.Duration, "duration", 2*time.Second, "length of each turn")
	f.IntVar(&config.Workers, "workers", config.Workers, "requests at once")
	f.IntVar(&c.rounds, "rounds", 3, "turns of each row")
	f.StringVar(&c.only, "only", "", "run only the rows whose names match this regular expression")
	return command
}

func (c *comparison) run(ctx context.Context, out io.Writer) error {
	only, err := regexp.Compile(c.only)
	if err != nil {
		return fmt.Errorf("--only: %w", err)
	}
	if c.rounds < 1 {
		return fmt.Errorf("--rounds must be at least 1, not %d", c.rounds)
	}
	c.config.Start, c.config.Saturate = time.Time{}, true
	own := c.config
	own.Peer = ""
	began := time.Now()
	for _, config := range slices.CompactFunc([]Config{own, c.config}, func(a, b Config) bool { return a.Peer == b.Peer }) {
		r := &run{config: config, log: c.log, report: &report.Report{}}
		if r.mix, err = r.config.resolve(); err != nil {
			return err
		}
		if r.store, err = openStore(ctx, &r.config); err != nil {
			return err
		}
		defer r.store.close()
		r.config.Start = began // so that both stores get the same readings
		if err := r.provideHistory(ctx); err != nil {
			return err
		}
		c.addTrials(r)
	}
	c.trials = slices.DeleteFunc(c.trials, func(t *trial) bool { return !only.MatchString(t.name) })
	slices.SortStableFunc(c.trials, func(a, b *trial) int { return strings.Compare(a.name, b.name) })
	if err := ctxtime.Sleep(ctx, c.config.Settle); err != nil {
		return err
	}
	for round := range c.rounds {
		c.log.Printf("round %d", round+1)
		for _, t := range c.trials {
			if err := t.turn(ctx, &c.config); err != nil {
				return fmt.Errorf("%s: %w", t.name, err)
			}
		}
	}
	return c.writeTable(out)
}

func (c *comparison) addTrials(r *run) {
	var ways []target.Way
	store := "meterline"
	switch reader := r.store.reader.(type) {
	case target.Victoria:
		ways, store = reader.Ways(), "peer"
	case target.Client:
		gateways := target.NewHTTP(r.store.cluster.Addrs(), "", nil)
		ways, r.store.closers = reader.Ways(gateways), append(r.store.closers, gateways.Close)
	}
	d := r.dataset
	var long []workload.Query
	for _, meter := range d.LongAsked() {
		long = append(long, workload.Query{Index: meter, ID: d.Fleet.Meter(meter).Number, From: d.Epoch - meters.Slot(d.LongDays)*meters.SlotsPerDay, To: d.Epoch})
	}
	monitor := usage.NewMonitor(r.store.nodes, r.store.probe)
	for kind, queries := range map[string][]workload.Query{fmt.Sprintf("meter-%dd", d.LongDays): long, "feeder-hour": d.PastHourQueries()} {
		for _, way := range ways {
			c.trials = append(c.trials, &trial{name: kind + " " + way.Name + " " + store, way: way, queries: queries, monitor: monitor})
		}
	}
}

// turn asks every query equally often, since feeders differ a hundredfold in size.
func (t *trial) turn(ctx context.Context, c *Config) error {
	var size atomic.Int64
	askers, asking := errgroup.WithContext(ctx)
	askers.SetLimit(c.Workers)
	t.monitor.Cut(ctx)
	began, asked := time.Now(), 0
	for ; time.Since(began) < c.Duration && asking.Err() == nil; asked += len(t.queries) {
		for _, q := range t.queries {
			askers.Go(func() error {
				n, err := t.way.Fetch(asking, q)
				size.Add(n)
				return err
			})
		}
	}
	if err := cmp.Or(askers.Wait(), ctx.Err()); err != nil {
		return err
	}
	seconds, used := time.Since(began).Seconds(), t.monitor.Cut(ctx)
	if used == nil {
		return errors.New("the servers' CPU time could not be read")
	}
	var serverSeconds float64
	for _, node := range used.CPUSeconds {
		serverSeconds += node
	}
	t.rates = append(t.rates, float64(asked)/seconds)
	t.serverMillis = append(t.serverMillis, 1000*serverSeconds/float64(asked))
	t.size = size.Load() / int64(asked)
	return nil
}

func (c *comparison) writeTable(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	text := "query, form and store\tqueries a second, by round\tserver CPU, ms a query\trows, or bytes over HTTP\n"
	for _, t := range c.trials {
		text += fmt.Sprintf("%s\t%.1f\t%.2f\t%d\n", t.name, t.rates, t.serverMillis, t.size)
	}
	_, err := io.WriteString(table, text)
	return cmp.Or(err, table.Flush())
}
