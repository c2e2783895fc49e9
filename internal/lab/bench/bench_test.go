package bench

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/client"
	"meterline/internal/app/localcluster"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/testport"
)

var (
	quiet    = log.New(io.Discard, "", 0)
	binaries string
	binary   = sync.OnceValues(func() (string, error) { return localcluster.BuildBinary(binaries) })
)

func TestMain(m *testing.M) {
	var err error
	if binaries, err = os.MkdirTemp("", "bench-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaries)
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func smallRun(t *testing.T) Config {
	c := DefaultConfig()
	c.Meters, c.LongMeters, c.LongDays, c.PastFeeders, c.PastHours, c.FleetHistory = 200, 2, 1, 1, 1, 5*time.Minute
	c.Rate, c.BatchMeters, c.Warmup, c.Duration, c.Workers = 30, 5, 0, time.Second, 2
	var err error
	c.Binary, err = binary()
	must(t, err)
	return c
}

// sound fails on wrong or missing answers. It lets a void run pass, since a busy machine causes that.
func sound(t *testing.T, r *report.Report, err error) {
	t.Helper()
	must(t, err)
	if r.Wrong > 0 || r.Audit.Unanswered > 0 || r.Audit.Points == 0 {
		t.Fatalf("%d wrong answers, final check %+v: %q", r.Wrong, r.Audit, r.Problems)
	}
}

func startCluster(t *testing.T, c *Config) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	local, err := localcluster.Start(ctx, localcluster.Config{Binary: c.Binary, Host: testport.NewHost(), Dir: t.TempDir()})
	must(t, err)
	t.Cleanup(local.Stop)
	c.Addrs = local.Addrs()
}

func TestOutageWithTwoNodesKilled(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.Mix, c.Rate, c.Channels, c.Collectors, c.Fault, c.Duration = "outage", 5, 3, scattered, "kill-two", 2*time.Second
	r, err := Run(t.Context(), c, quiet)
	sound(t, r, err)
	var names []string
	for _, period := range r.Periods {
		names = append(names, period.Name)
	}
	if got := strings.Join(names, " "); got != "calm burst failure after" || len(r.Events) != 2 {
		t.Errorf("the periods are %q and the events %v", got, r.Events)
	}
	if r.Audit.Points < r.PointsWritten || r.PointsWritten <= r.Load.Points {
		t.Errorf("loaded %d points, wrote %d in all, and read back %d", r.Load.Points, r.PointsWritten, r.Audit.Points)
	}
}

func TestOutageOfALoneFeeder(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.Meters = 40
	askAboutASwitch(t, c)
}

func TestOutageWithASwitch(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.Meters, c.Seed = 80, 25 // They make two feeders, and 15 meters switch.
	if r := askAboutASwitch(t, c); r.Load.Points < 14*workload.SwitchedDays*3*8000 {
		t.Errorf("%d points are too few for the switched meters' history", r.Load.Points)
	}
}

func askAboutASwitch(t *testing.T, c Config) *report.Report {
	t.Helper()
	c.Mix, c.Rate, c.Duration = "switch", 30, 3*time.Second
	r, err := Run(t.Context(), c, quiet)
	sound(t, r, err)
	kinds := map[string]bool{}
	for _, row := range r.Periods[len(r.Periods)-1].Rows {
		kinds[row.Kind] = row.Points > 0
	}
	if !kinds["outage-total-10m"] || !kinds["outage-increase-1h"] || !kinds["outage-district-5m"] || r.Audit.Points < r.PointsWritten {
		t.Errorf("these had points: %v; %d were written, and %d read back", kinds, r.PointsWritten, r.Audit.Points)
	}
	return r
}

func TestAgedStore(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.Meters, c.AgedDays, c.Mix = 30, 3, "feeder-past-hour"
	r, err := Run(t.Context(), c, quiet)
	sound(t, r, err)
	if row := r.Periods[0].Rows[0]; row.Points < 300*row.Waits.Count() || r.Load.Points < 30*3*8500 {
		t.Errorf("loaded %d points, and %d queries returned %d", r.Load.Points, row.Waits.Count(), row.Points)
	}
}

func TestThinnedYearsAndNewMeters(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.Years, c.NewPercent, c.Collectors, c.WriteVia, c.Resend = 5, 50, scattered, "line", time.Minute
	c.LongMeters, c.PastFeeders, c.Mix, c.Saturate = 0, 0, "feeder-5m", true
	r, err := Run(t.Context(), c, quiet)
	sound(t, r, err)
	// About half of the 200 meters have 750 points.
	if r.Load.Points < 60_000 || r.Load.Points > 90_000 || r.Audit.Points != r.PointsWritten {
		t.Errorf("loaded %d points, wrote %d in all, and read back %d", r.Load.Points, r.PointsWritten, r.Audit.Points)
	}
}

func TestStepsOfRate(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.Mix, c.Rates, c.Duration = "outage", []float64{2, 20}, 2*time.Second
	r, err := Run(t.Context(), c, quiet)
	sound(t, r, err)
	steps := r.Figures().Service
	if len(steps) != 2 || steps[0].Offered < 5 || steps[1].Offered < 5*steps[0].Offered || steps[1].Served != steps[1].Offered {
		t.Errorf("the steps are %+v", steps)
	}
}

func TestHotFeeder(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.HotFeeder, c.FleetHistory, c.Duration = 0.1, time.Hour, aloneFor+time.Second
	r, err := Run(t.Context(), c, quiet)
	sound(t, r, err)
	periods := r.Figures().Service
	if len(periods) != 2 || r.RateAlone == 0 || periods[1].Offered > r.RateAlone/5+2*c.Rate || len(r.Events) != 2 {
		t.Errorf("%.0f queries a second alone, then %+v, with events %v", r.RateAlone, periods, r.Events)
	}
}

func TestEveryInterfaceOnAGivenCluster(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	startCluster(t, &c)
	c.Saturate, c.Duration = true, 50*time.Millisecond
	for _, via := range [][2]string{{"csv", "line"}, {"json", "client"}, {"arrow", "line"}} {
		c.ReadVia, c.WriteVia = via[0], via[1]
		r, err := Run(t.Context(), c, quiet)
		sound(t, r, err)
		if reused := r.Load.Points == 0; reused == (via[0] == "csv") || len(r.Periods) != 6 || len(r.Problems) > 0 {
			t.Errorf("%v: loaded %d points, ran %d periods, and met %q", via, r.Load.Points, len(r.Periods), r.Problems)
		}
	}
	c.Seed++
	if _, err := Run(t.Context(), c, quiet); err == nil || !strings.Contains(err.Error(), "another shape") {
		t.Errorf("a run over another seed's data gave %v", err)
	}
}

func TestClusterWithOtherDataIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	startCluster(t, &c)
	user, err := client.New(client.Config{Addrs: c.Addrs})
	must(t, err)
	defer user.Close()
	must(t, user.Write(t.Context(), []client.Point{{Feeder: "north", Meter: "8812", Channel: "power.kw", Time: 1e18}}))
	if _, err := Run(t.Context(), c, quiet); err == nil || !strings.Contains(err.Error(), "not the benchmark's") {
		t.Errorf("got %v", err)
	}
}

func TestShardsMerge(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	startCluster(t, &c)
	c.Meters, c.PastFeeders, c.Mix, c.BatchMeters, c.Shards = 4000, 0, "feeder-5m", 100, 2
	c.Start = time.Now().Add(8 * time.Second)
	files := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
	var shards errgroup.Group
	for shard, file := range files {
		c := c
		c.Shard = shard
		shards.Go(func() error {
			r, err := Run(t.Context(), c, quiet)
			if err != nil {
				return err
			}
			var text bytes.Buffer
			return errors.Join(r.WriteJSON(&text), os.WriteFile(file, text.Bytes(), 0o644))
		})
	}
	must(t, shards.Wait())
	merged, err := mergeFiles(files)
	sound(t, merged, err)
	if merged.Audit.Points != merged.PointsWritten || len(merged.Figures().Periods) != 1 {
		t.Errorf("wrote %d points and read back %d; figures %+v", merged.PointsWritten, merged.Audit.Points, merged.Figures())
	}
}

// forgetful acknowledges every third live batch without saving it.
type forgetful struct {
	target.Writer
	armed func() bool
	mu    sync.Mutex
	sent  int
}

type forgetfulBatch struct {
	target.Batch
	store *forgetful
}

func (f *forgetful) NewBatch() target.Batch { return forgetfulBatch{f.Writer.NewBatch(), f} }

func (b forgetfulBatch) Send(ctx context.Context) error {
	b.store.mu.Lock()
	b.store.sent++
	forget := b.store.armed() && b.store.sent%3 == 0
	b.store.mu.Unlock()
	if forget {
		return nil
	}
	return b.Batch.Send(ctx)
}

// openRun returns one driver with no queries, and a store of its own.
func openRun(t *testing.T, c Config) *run {
	r := &run{config: c, log: quiet}
	r.config.Rate = 0
	var err error
	r.mix, err = r.config.resolve()
	must(t, err)
	r.store, err = openStore(t.Context(), &r.config)
	must(t, err)
	t.Cleanup(r.store.close)
	return r
}

func (r *run) driveForgetfully(t *testing.T) *report.Report {
	r.store.writer = &forgetful{Writer: r.store.writer, armed: func() bool { return r.live != nil }}
	result, err := r.drive(t.Context())
	must(t, err)
	return result
}

func requireLossFound(t *testing.T, result *report.Report) {
	t.Helper()
	if result.Audit.Wrong == 0 || result.Err() == nil || !strings.Contains(result.Problems[0], "acknowledged and is missing") {
		t.Errorf("final check %+v: %q", result.Audit, result.Problems)
	}
}

func TestLostWritesAreFound(t *testing.T) {
	t.Parallel()
	requireLossFound(t, openRun(t, smallRun(t)).driveForgetfully(t))
}

// One of the two feeders is the other driver's, which cannot know what this one has had acknowledged.
func TestWritesThatAreLostOnAnotherDriversFeederAreFound(t *testing.T) {
	t.Parallel()
	c := smallRun(t)
	c.Meters, c.PastFeeders, c.Mix, c.Collectors = 4000, 0, "feeder-5m", scattered
	r := openRun(t, c)
	// It loads both drivers' history, and goes on as the second.
	r.config.Shards, r.config.WholeFleet, r.config.Start, r.report = 2, true, time.Now(), new(report.Report)
	for r.config.Shard = range 2 {
		must(t, r.provideHistory(t.Context(), r.loadHistory))
	}
	r.config.Start = time.Time{}
	result := r.driveForgetfully(t)
	if requireLossFound(t, result); result.Audit.Queries != 1+2000 || result.Audit.Wrong < 2 {
		t.Errorf("only its own feeder was found to be short: %+v", result.Audit)
	}
	r.store.writer, r.live = r.store.writer.(*forgetful).Writer, nil
	result, err := r.drive(t.Context())
	if must(t, err); result.Audit.Wrong+result.Audit.Unanswered > 0 {
		t.Errorf("with nothing lost, the final check is %+v: %q", result.Audit, result.Problems)
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	for args, want := range map[string]string{
		"--mix weekly":                           "headline, daily, outage",
		"--meters 0":                             "a fleet has",
		"--channels 4":                           "channels",
		"--clock sundial":                        "--clock",
		"--rate NaN":                             "--rate",
		"--read-via native":                      "--read-via",
		"--long-meters 0":                        "need some meters with 90 days",
		"--fault flood":                          "--fault must be",
		"--fault kill --saturate":                "open-loop",
		"--fault kill --fault-for 1h":            "within --duration",
		"--shards 2":                             "--start",
		"--shard 1":                              "--shards",
		"--peer /no/such/program":                "--peer is a program",
		"--peer /no/such/program --read-via csv": "--read-via",
		"merge /no/such/file":                    "no such file",
	} {
		command := Command()
		command.SetArgs(strings.Fields(args))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", args, err, want)
		}
	}
}
