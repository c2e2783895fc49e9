package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

// A contender is one store of a comparison.
type contender struct {
	*run
	label string
}

// A trial is one store doing one operation through one interface.
type trial struct {
	*contender
	op    operation
	form  string
	batch int

	// request sends and records a turn's nth request.
	request func(ctx context.Context, period *report.Period, due time.Duration, n int)
	sent    atomic.Int64
	// Closed loops make a multiple of cycle requests.
	cycle int
}

const (
	// Feeders differ a hundredfold in size, so every store goes through the same short list a whole number of times.
	feederQueries, meterQueries = 16, 1 << 16
	checkedFirst                = 4
	metersReadBack              = 200
	// fastestWrites, in points a second, sizes the record of a turn's writes.
	fastestWrites = 100e6
	// pointsAtOnce bounds the closed loops of large writes.
	pointsAtOnce = 320_000
)

func (t *trial) stage() stage {
	if t.form == viaNoFeeder {
		return noFeederStage
	}
	return t.op.stage
}

func (t *trial) needsWholeHour() bool { return t.op.how == workload.FleetMax }

func (t *trial) turn(ctx context.Context, c *comparison) error {
	t.cycle = 1
	t.sent.Store(0)
	t.config.Workers = cmp.Or(c.config.Workers, min(t.op.loops, 1+pointsAtOnce/max(t.batch, 1)))
	switch {
	case t.op.name == idle:
		rest, err := t.phase(ctx, "-", func(*report.Period) { _ = ctxtime.Sleep(ctx, t.config.Duration) })
		if err == nil {
			c.show(rest)
		}
		return err
	case t.op.draws == "":
		return t.timeWrites(ctx, c)
	}
	return t.timeQueries(ctx, c)
}

func (t *trial) drawQueries() (*workload.Kind, []workload.Query, error) {
	mix, err := workload.ParseMix(t.op.draws)
	if err != nil {
		return nil, nil, err
	}
	picker, err := workload.NewPicker(t.dataset, mix)
	if err != nil {
		return nil, nil, err
	}
	kind, count := mix.Steady[0].Kind, meterQueries
	if kind.ByFeeder {
		count, t.cycle = feederQueries, feederQueries
	}
	queries, random := make([]workload.Query, count), rand.New(rand.NewPCG(t.config.Seed, 0))
	for i := range queries {
		// The list is as uneven as a minute of traffic.
		_, queries[i], _ = picker.Pick(random, mix.Steady, time.Minute*time.Duration(i)/time.Duration(count), t.dataset.Epoch-1)
		if t.op.how == workload.Latest {
			queries[i].From = t.dataset.RecentStart()
		}
		if t.op.how == workload.HourlyMeans {
			queries[i].To -= queries[i].To % meters.SlotsPerHour // The peer has no figure for the hour under way.
		}
	}
	return kind, queries, nil
}

func (t *trial) timeQueries(ctx context.Context, c *comparison) error {
	kind, queries, err := t.drawQueries()
	if err != nil {
		return err
	}
	way, how := t.way(t.form), t.op.how
	if t.store.reader = way; t.checker == nil {
		t.checkAgainst(workload.NewLive(t.dataset, t.config.BatchMeters, 1, false))
	}
	for _, q := range queries[:checkedFirst] {
		if err := t.checkAnswer(ctx, way, q); err != nil {
			return err
		}
	}
	t.request = func(ctx context.Context, period *report.Period, due time.Duration, n int) {
		ctx, cancel := context.WithTimeout(ctx, t.config.Timeout)
		defer cancel()
		q, o := queries[n%len(queries)], report.Outcome{Unchecked: true}
		if how == workload.Raw && rand.Float64() < t.config.CheckShare {
			o = t.ask(ctx, q, t.start.Add(due), true)
			o.Points = 0 // The others' sizes may be in bytes.
		} else {
			o.Points, o.Err = way.Take(ctx, q, how)
			o.Wait = t.elapsed() - due
		}
		o.Period, o.Kind, o.Due = period, kind.Name, due
		t.recorder.Record(o)
	}
	return t.phases(ctx, c)
}

func (t *trial) checkAnswer(ctx context.Context, way target.Way, q workload.Query) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if t.op.how == workload.Raw {
		return t.ask(ctx, q, time.Now(), true).Err
	}
	figures, err := way.Figures(ctx, q, t.op.how)
	if err != nil {
		return err
	}
	if err := t.checker.CheckReduced(q, t.op.how, figures.Main); err != nil {
		return fmt.Errorf("wrong answer about %v: %w", q, err)
	}
	return nil
}

// timeWrites sends readings that follow those of the last turn, and reads some meters back.
func (t *trial) timeWrites(ctx context.Context, c *comparison) error {
	if t.store.writer, t.senders = t.store.http, (sync.Pool{}); t.form == viaClient {
		t.store.writer = target.Client{Client: t.store.direct}
	}
	rounds := 2 + int(fastestWrites*t.config.Duration.Seconds())*(1+len(c.loads))/t.dataset.Meters
	from := max(t.dataset.Epoch, t.unwritten)
	feed := workload.NewLive(t.dataset, t.batch, min(rounds, saturatedRounds(t.dataset.Meters, t.batch)), t.op.name == scattered)
	feed.BeginAt(from)
	t.checkAgainst(feed)
	t.request = func(ctx context.Context, period *report.Period, due time.Duration, n int) {
		if n < feed.Batches() {
			t.write(ctx, period, due, feed, n)
		}
	}
	if err := t.phases(ctx, c); err != nil {
		return err
	}
	sent := int(t.sent.Load())
	if sent > feed.Batches() {
		return errors.New("the readings ran out; give more --meters")
	}
	t.unwritten = from + meters.Slot(feed.Due(sent)/meters.Interval) + 1
	if err := t.mark(ctx, unwrittenMark, t.unwritten); err != nil {
		return err
	}
	return t.readBack(ctx, from, t.unwritten)
}

func (t *trial) readBack(ctx context.Context, from, to meters.Slot) error {
	t.recorder = report.NewRecorder(&report.Report{})
	audit := t.auditOf(ctx, t.dataset.MeterQueries(metersReadBack, from, to))
	if problems := t.recorder.Finish().Problems; audit.Wrong+audit.Unanswered > 0 {
		return errors.New(strings.Join(problems, "\n"))
	}
	return nil
}

// phases warms up, and then times the requests at each pace.
func (t *trial) phases(ctx context.Context, c *comparison) error {
	timed := func(pace string, offer func(*report.Period)) (result, error) {
		r, err := t.phase(ctx, pace, offer)
		if err == nil {
			c.show(r)
		}
		return r, err
	}
	length, pace, offer := t.config.Duration, "closed", t.loop
	if rate := c.config.Rate; rate > 0 {
		pace = fmt.Sprintf("%g/s", rate)
		offer = func(ctx context.Context, p *report.Period, length time.Duration) { t.offer(ctx, p, length, rate) }
	}
	if _, err := t.phase(ctx, "warm-up", func(p *report.Period) { offer(ctx, p, length/3) }); err != nil {
		return err
	}
	full, err := timed(pace, func(p *report.Period) { offer(ctx, p, length) })
	for _, load := range c.loads {
		if rate := load * full.rate(); err == nil && c.config.Rate == 0 && rate > 0 {
			_, err = timed(fmt.Sprintf("x%g", load), func(p *report.Period) { t.offer(ctx, p, length, rate) })
		}
	}
	return err
}

func (t *trial) loop(ctx context.Context, period *report.Period, length time.Duration) {
	var mu sync.Mutex
	begun := 0
	t.repeat(ctx, period, math.MaxInt64, func(*report.Period, *rand.Rand) bool {
		mu.Lock()
		more := begun == 0 || begun%t.cycle != 0 || t.elapsed() < length
		if more {
			begun++
		}
		mu.Unlock()
		if more {
			t.request(ctx, period, t.elapsed(), int(t.sent.Add(1)-1))
		}
		return more
	})
}

// offer sends a Poisson stream.
func (t *trial) offer(ctx context.Context, period *report.Period, length time.Duration, rate float64) {
	s, requests, random := schedule{run: t.run}, newCrew(), rand.New(rand.NewPCG(t.config.Seed, 1))
	defer requests.dismiss()
	for seconds := 0.0; seconds < length.Seconds() && ctx.Err() == nil; seconds += random.ExpFloat64() / rate {
		due := time.Duration(seconds * float64(time.Second))
		s.dispatch(ctx, requests, period, due, func() { t.request(ctx, period, due, int(t.sent.Add(1)-1)) })
	}
	_ = ctxtime.Sleep(ctx, length-t.elapsed())
}

// phase measures the servers and the driver while work runs. A wrong answer is an error.
func (t *trial) phase(ctx context.Context, pace string, work func(*report.Period)) (result, error) {
	period := &report.Period{Name: pace}
	t.recorder = report.NewRecorder(&report.Report{})
	t.monitor.Cut(ctx)
	own := usage.OwnCPU()
	t.start = time.Now()
	work(period)
	period.Seconds, period.Server = t.elapsed().Seconds(), t.monitor.Cut(ctx)
	period.DriverCores = (usage.OwnCPU() - own).Seconds() / period.Seconds
	recorded := t.recorder.Finish()
	switch {
	case recorded.Wrong > 0:
		return result{}, errors.New(strings.Join(recorded.Problems, "\n"))
	case period.Server == nil:
		return result{}, cmp.Or(ctx.Err(), errors.New("the servers' CPU time could not be read"))
	case t.store.cluster != nil && t.store.cluster.Failure() != nil:
		return result{}, t.store.cluster.Failure()
	}
	return t.resultOf(period, recorded), ctx.Err()
}
