package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/bench/verify"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

// run is one driver's part in one benchmark.
type run struct {
	config Config
	mix    workload.Mix
	store  *store
	log    *log.Logger

	dataset *workload.Dataset
	picker  *workload.Picker
	// backlog is nil unless there is an outage.
	live, backlog *workload.Feed
	checker       *verify.Checker
	// reused means that an earlier run left its history and live readings in the store.
	reused    bool
	hotFeeder int
	// unwritten is the slot after those that `meterlab ops` has written to.
	unwritten meters.Slot

	// start is when the first request is due.
	start    time.Time
	report   *report.Report
	recorder *report.Recorder
	monitor  *usage.Monitor
	cache    *cacheLimit // nil without one
	written  atomic.Int64
	senders  sync.Pool
	// crash is a node that had died unasked before the fault, which may restart it.
	crash error
}

// Run runs a benchmark, telling log of its progress. If the load was offered
// there is a report, even with an error. See also Report.Err.
func Run(ctx context.Context, config Config, log *log.Logger) (*report.Report, error) {
	mix, err := config.resolve()
	if err != nil {
		return nil, err
	}
	r := &run{config: config, mix: mix, log: log}
	// A trial layout finds a mix that lacks its history before any process starts.
	if err := r.layOut(0); err != nil {
		return nil, err
	}
	if r.store, err = openStore(ctx, &r.config); err != nil {
		return nil, err
	}
	defer r.store.close()
	result, err := r.drive(ctx)
	if r.store.cluster != nil {
		err = errors.Join(err, cmp.Or(r.crash, r.store.cluster.Failure()))
	}
	return result, err
}

func (r *run) drive(ctx context.Context) (*report.Report, error) {
	c := &r.config
	r.report = &report.Report{
		Shards: []int{c.Shard}, OfShards: c.Shards,
		Machine: fmt.Sprintf("%s/%s, %d cores, %s", runtime.GOOS, runtime.GOARCH, runtime.GOMAXPROCS(0), runtime.Version()),
		Driver:  report.Driver{MaxLateness: report.Millis(c.MaxLateness.Seconds() * 1000)},
	}
	r.recorder = report.NewRecorder(r.report)
	defer r.recorder.Finish()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	r.report.Settings = r.describe()

	if err := r.measure(ctx); err != nil {
		return nil, err
	}
	if r.cache != nil && r.cache.err != nil {
		return nil, fmt.Errorf("limiting the cache: %w", r.cache.err)
	}
	return r.report, r.conclude(ctx)
}

func (r *run) layOut(epoch meters.Slot) (err error) {
	if r.dataset, err = workload.NewDataset(r.config.Shape, epoch, r.config.Shard); err == nil {
		r.dataset.WholeFleet = r.config.WholeFleet
		r.picker, err = workload.NewPicker(r.dataset, r.mix)
	}
	return err
}

// prepare brings the store and the checker to where the run can start.
func (r *run) prepare(ctx context.Context) error {
	c := &r.config
	if err := r.provideHistory(ctx, r.loadHistory); err != nil {
		return err
	}
	if c.Scaled && c.Peer == "" && c.Shard == 0 {
		layout, err := r.settleRanges(ctx)
		if err != nil {
			return err
		}
		r.recorder.Event(0, layout)
	}
	if err := ctxtime.Sleep(ctx, c.Settle); err != nil {
		return err
	}
	if c.HotFeeder != 0 {
		if err := r.strikeOneFeeder(ctx); err != nil {
			return err
		}
	}
	rounds := func(d time.Duration) int { return int((d + meters.Interval - 1) / meters.Interval) }
	liveRounds := rounds(c.Warmup + c.Duration)
	if c.Saturate {
		liveRounds = saturatedRounds(r.dataset.Meters/c.Shards, c.BatchMeters)
	}
	if r.mix.HasOutage() {
		r.backlog = workload.NewBacklog(r.dataset, c.BatchMeters, rounds(c.Warmup+c.Duration-c.burstFrom()))
	}
	r.checkAgainst(workload.NewLive(r.dataset, c.BatchMeters, liveRounds, c.Collectors == scattered))
	if c.Cache > 0 {
		r.cache = &cacheLimit{store: r.store, bytes: c.Cache, readAtDrop: -1}
		defer r.cache.enforce(ctx)
	}
	if c.Cold {
		r.log.Print("restarting the store with a cold page cache")
		return r.store.chill(ctx)
	}
	return nil
}

func (r *run) checkAgainst(live *workload.Feed) {
	r.live, r.checker = live, verify.New(r.dataset, live, r.backlog, sinceLaunch, verify.Options{Lenient: r.config.Peer != "", Reused: r.reused})
}

// launch is the origin of the times in the record of writes, which must be positive.
var launch = time.Now()

func sinceLaunch() time.Duration { return time.Since(launch) }

func (r *run) elapsed() time.Duration { return time.Since(r.start) }

func (r *run) measure(ctx context.Context) error {
	now := time.Now()
	r.start, r.report.Start = now, now
	if given := r.config.Start; !given.IsZero() {
		if given.Before(now) {
			return fmt.Errorf("this driver was ready %v after --start; its history is kept, so run all shards again with a later one", now.Sub(given).Round(time.Millisecond))
		}
		// Adding to now keeps the monotonic clock.
		r.start, r.report.Start = now.Add(given.Sub(now)), given
		r.log.Print("waiting for the start")
	}
	watched := r.store.nodes + r.store.extras
	if r.config.Shard != 0 || !r.config.Watch {
		watched = 0
	}
	r.monitor = usage.NewMonitor(watched, r.store.probe)
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	// Reading /metrics costs a server CPU, so it is done less often.
	interval := time.Second
	if r.config.given() {
		interval = 10 * time.Second
	}
	watching.Go(func() { r.monitor.Watch(ctx, interval) })

	if r.cache != nil && !r.config.Saturate {
		watching.Go(func() { r.cache.watch(ctx) })
	}

	before := usage.OwnCPU()
	defer func() { r.report.Driver.CPUSeconds = (usage.OwnCPU() - before).Seconds() }()
	if r.config.Saturate {
		return r.saturate(ctx)
	}
	return r.openLoop(ctx)
}

// conclude reads everything back, and measures the store's size.
func (r *run) conclude(ctx context.Context) error {
	r.report.PointsWritten = r.written.Load()
	if r.store.flush != nil {
		if err := r.store.flush(ctx); err != nil {
			return err
		}
	}
	if r.config.FinalCheck {
		r.report.Audit = r.audit(ctx)
	}
	// After an earlier run, the number of points in the store is not known.
	if r.config.Shard != 0 || r.reused {
		return ctx.Err()
	}
	size, err := r.store.size(ctx)
	if err != nil {
		return fmt.Errorf("asking for the store's size: %w", err)
	}
	r.report.Storage = &size
	size.DiskBytes, err = usage.DiskBytes(r.store.dirs)
	return err
}

// describe states all that the figures depend on, in words that every shard agrees on.
func (r *run) describe() []string {
	c, d := &r.config, r.dataset
	pace := fmt.Sprintf("open loop at %g a second", c.Rate)
	switch {
	case len(c.Rates) > 0:
		pace = fmt.Sprintf("open loop at %g a second in turn", c.Rates)
	case c.HotFeeder != 0:
		pace += fmt.Sprintf(", and on one feeder %g times what %d closed loops get at first", c.HotFeeder, c.Workers)
	case c.Saturate:
		pace = fmt.Sprintf("closed loop with %d workers a driver", c.Workers)
	}
	lines := []string{
		fmt.Sprintf("store: %s; reads by %s, writes by %s", r.store.name, c.ReadVia, c.WriteVia),
		fmt.Sprintf("fleet: %d meters on %d feeders, %d channel(s), %s clocks, %s head-ends, seed %d",
			d.Meters, d.Fleet.Feeders(), d.Channels, clockNames[d.Clock], headEndNames[d.HeadEnd], d.Seed),
		fmt.Sprintf("history: %d days for %d meters, %d hours for %d feeders, %v for all; left to settle for %v",
			d.LongDays, min(d.LongMeters, d.Meters), d.PastHours, min(d.PastFeeders, d.Fleet.Feeders()), d.FleetHistory, c.Settle),
		fmt.Sprintf("live: collectors %s, %d meters a batch", c.Collectors, c.BatchMeters),
		fmt.Sprintf("queries: %s, %s, %v after a warm-up of %v", c.Mix, pace, c.Duration, c.Warmup),
	}
	for _, kind := range r.mix.Kinds() {
		lines = append(lines, fmt.Sprintf("  %s: among %s", kind.Name, r.picker.Population(kind)))
	}
	note := func(applies bool, format string, args ...any) {
		if applies {
			lines = append(lines, "note: "+fmt.Sprintf(format, args...))
		}
	}
	note(c.Fault != "", "fault %s", c.Fault)
	note(c.WholeFleet, "each driver asked about the whole fleet; the live readings of another's meters were checked if present, and missed only by that driver's final check")
	note(c.NoFeeder, "readings had no feeder, and the final check read at most %d meters", auditedMeters)
	note(c.Gateway != "" || len(c.PIDs) > 0, "the servers' figures include processes beside the nodes")
	note(c.Years > 0, "before that history came %d years, thinned to two minutes a month", c.Years)
	note(c.NewPercent > 0, "%d%% of the meters were new", c.NewPercent)
	note(c.Resend > 0, "failed batches were sent again for %v; write-resent has those that were, and an error is a batch given up", c.Resend)
	note(c.Switch, "ids were unique, and a fifth of the stricken meters switched feeder, with %d days of history", workload.SwitchedDays)
	note(c.Cold, "cold page cache")
	note(c.Aged, "the history was written in time order")
	note(c.Cache > 0, "the store's files left the page cache whenever it had read %d bytes", c.Cache)
	note(r.reused, "history is from an earlier run, whose live readings this one writes again")
	note(c.CheckShare < 1, "only %g%% of the answers about a feeder's live readings were checked", 100*c.CheckShare)
	note(c.Clients > 1, "queries were dealt among %d clients", c.Clients)
	note(!c.Follow, "the Go client did not follow")
	note(c.Drain, "unchecked answers were not decoded, and their points are not counted")
	note(c.Peer != "", "answers may be unsorted, repeat live points or show them %v late; values count to three decimals", verify.VisibleWithin)
	return lines
}
