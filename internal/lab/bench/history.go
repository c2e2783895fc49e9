package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/client"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

const (
	historyBatchPoints = 100_000
	// auditedMeters are read back where there are no feeders to ask for, or where several shards write to each feeder.
	auditedMeters = 20_000
	// patience is how long loading and the final check go on repeating one failing request.
	patience = time.Minute
	// tryPatience is how long a loader waits for one node's answer, before it turns to another.
	tryPatience = patience / 3
	// endOfTime is later than any run.
	endOfTime meters.Slot = 800_000_000
)

// Each shard leaves marks under feeder 0, which no fleet has. Their meter is
// the shard, their time the epoch, and their value the shape's fingerprint.
const (
	markFeeder = 0
	begunMark  = meters.Power
	loadedMark = meters.Voltage
	// The time of this one is run.unwritten.
	unwrittenMark = meters.Energy
)

// marks is a workload.Sink for what earlier runs and other shards left.
type marks struct {
	config *Config
	// some and foreign are about all shards, and epoch and loaded about this one.
	some, foreign    bool
	epoch, unwritten meters.Slot
	loaded           bool
}

func (m *marks) Add(series workload.Series, times []int64, values []float64) {
	withOutage := m.config.Shape
	withOutage.Outage = true
	for i, value := range values {
		// The history for an outage includes that of every other mix.
		if value == withOutage.Fingerprint() && m.config.HotFeeder == 0 {
			m.config.Shape = withOutage
		}
		m.some, m.foreign = true, m.foreign || value != m.config.Fingerprint()
		if series.Channel == unwrittenMark {
			m.unwritten = max(m.unwritten, meters.SlotOf(times[i]))
		} else if int(series.Meter) == m.config.Shard {
			m.epoch, m.loaded = meters.SlotOf(times[i]), m.loaded || series.Channel == loadedMark
		}
	}
}

// inspect refuses a store that holds anything but this benchmark's data: the run
// would write made-up readings among real ones, and could not check its answers.
func (r *run) inspect(ctx context.Context) (*marks, error) {
	// Data is sought before marks, because another shard writes its mark before its data.
	occupied, err := r.store.occupied(ctx)
	if err != nil {
		return nil, err
	}
	found := &marks{config: &r.config}
	switch err = r.store.reader.Query(ctx, workload.Query{ByFeeder: true, ID: markFeeder, To: endOfTime}, found); {
	case errors.Is(err, target.ErrGarbled), err == nil && occupied && !found.some:
		return nil, errors.New("the store holds data that is not the benchmark's; give it an empty one")
	case found.foreign:
		return nil, errors.New("the store holds a benchmark's data of another shape; give it an empty one, or the same seed, fleet, history and shards, and no outage mix unless it had one")
	}
	return found, err
}

// provideHistory lays out the dataset and writes its history, unless an earlier run did.
func (r *run) provideHistory(ctx context.Context, load func(context.Context) error) error {
	found, err := r.inspect(ctx)
	if err != nil {
		return err
	}
	epoch := meters.SlotOf(cmp.Or(r.config.Start, time.Now()).UnixNano())
	if r.config.Saturate {
		epoch -= saturatedSlots
	}
	if err := r.layOut(cmp.Or(found.epoch, epoch)); err != nil {
		return err
	}
	if r.reused, r.unwritten = found.loaded, found.unwritten; r.reused {
		r.log.Print("reusing the history in the store")
		return nil
	}
	if err := r.mark(ctx, begunMark, r.dataset.Epoch); err != nil {
		return err
	}
	if r.config.Switch {
		if _, err := persist(ctx, func(ctx context.Context) error { return r.store.direct.DeclareIDs(ctx, client.IDsUnique) }); err != nil {
			return fmt.Errorf("declaring the ids: %w", err)
		}
	}
	if err := load(ctx); err != nil {
		return fmt.Errorf("loading history: %w", err)
	}
	return r.mark(ctx, loadedMark, r.dataset.Epoch)
}

func (r *run) mark(ctx context.Context, channel meters.Channel, at meters.Slot) error {
	batch := r.store.writer.NewBatch()
	batch.Add(workload.Series{Feeder: markFeeder, Meter: uint32(r.config.Shard), Channel: channel},
		[]int64{at.Start()}, []float64{r.config.Fingerprint()})
	if _, err := persist(ctx, within(tryPatience, batch.Send)); err != nil || r.store.flush == nil {
		return err
	}
	return r.store.flush(ctx)
}

func (r *run) loadHistory(ctx context.Context) error {
	r.log.Print("loading history")
	began, logged := time.Now(), time.Now()
	var retries atomic.Int64
	loaders, loading := errgroup.WithContext(ctx)
	loaders.SetLimit(r.config.Workers)
	for stretches := range r.dataset.History(historyBatchPoints) {
		if loading.Err() != nil {
			break
		}
		if time.Since(logged) > 10*time.Second {
			logged = time.Now()
			r.log.Printf("%d million points loaded", r.written.Load()/1e6)
		}
		loaders.Go(func() error {
			s := r.newSender()
			defer r.senders.Put(s)
			points := 0
			for _, stretch := range stretches {
				points += s.emitter.Stretch(s.batch, stretch)
			}
			failures, err := persist(loading, within(tryPatience, s.batch.Send))
			retries.Add(failures)
			r.written.Add(int64(points))
			return err
		})
	}
	err := cmp.Or(loaders.Wait(), ctx.Err())
	r.report.Load = report.Load{Points: r.written.Load(), Seconds: time.Since(began).Seconds(), Retries: retries.Load()}
	return err
}

// persist repeats a request until it succeeds or patience runs out.
func persist(ctx context.Context, request func(context.Context) error) (failures int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; ; failures++ {
		before := err
		if err = request(ctx); err != nil && before != nil && ctx.Err() != nil {
			return failures, errors.Join(before, err) // the last try was cut short, and does not say why
		}
		if err == nil || errors.Is(err, client.ErrDenied) || ctxtime.Sleep(ctx, 200*time.Millisecond) != nil {
			return failures, err
		}
	}
}

// within limits each try of a request, as a collector does. One silent connection would otherwise use up all the patience.
func within(limit time.Duration, request func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return request(ctx)
	}
}

// audit looks for the readings that this shard had acknowledged, whatever the others have written or are still writing.
func (r *run) audit(ctx context.Context) *report.Audit {
	r.log.Print("reading everything back")
	all, dealt := r.auditFeeders(ctx), r.auditOf(ctx, r.live.DealtQueries(auditedMeters))
	// Their points are counted by the shards that own their feeders.
	all.Queries, all.Wrong, all.Unanswered = all.Queries+dealt.Queries, all.Wrong+dealt.Wrong, all.Unanswered+dealt.Unanswered
	return all
}

// auditFeeders reads back every feeder of this shard, over all time.
func (r *run) auditFeeders(ctx context.Context) *report.Audit {
	// A backlog is read apart, so that the history after it need not be held point by point.
	_, end := r.live.Slots()
	if r.dataset.NoFeeder {
		return r.auditOf(ctx, r.dataset.MeterQueries(auditedMeters, 0, end))
	}
	bounds := []meters.Slot{0, end}
	if r.backlog != nil {
		_, backlogEnd := r.backlog.Slots()
		bounds = []meters.Slot{0, backlogEnd, end}
	}
	var all []workload.Query
	for feeder := r.config.Shard; feeder < r.dataset.Fleet.Feeders(); feeder += r.config.Shards {
		for i := range bounds[1:] {
			all = append(all, workload.FeederQuery(feeder, bounds[i], bounds[i+1]))
		}
	}
	return r.auditOf(ctx, all)
}

func (r *run) auditOf(ctx context.Context, all []workload.Query) *report.Audit {
	var queries, points, wrong, unanswered atomic.Int64
	// One query that stays unanswered ends the waiting for the others.
	readers, reading := errgroup.WithContext(ctx)
	readers.SetLimit(r.config.Workers)
	for _, q := range all {
		readers.Go(func() error {
			var last report.Outcome
			_, err := persist(reading, func(ctx context.Context) error {
				if last = r.ask(ctx, q, time.Now(), true); last.Wrong {
					return nil
				}
				return last.Err
			})
			queries.Add(1)
			switch {
			case last.Err == nil:
				points.Add(last.Points)
				return nil
			case last.Wrong:
				wrong.Add(1)
			default:
				unanswered.Add(1)
			}
			r.recorder.Problem("the final check", last.Wrong, last.Err)
			return err
		})
	}
	_ = readers.Wait() // It is counted as unanswered.
	return &report.Audit{Queries: queries.Load(), Points: points.Load(), Wrong: wrong.Load(), Unanswered: unanswered.Load()}
}
