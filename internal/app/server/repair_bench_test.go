package server

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"meterline/internal/base/admission"
	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/transport"
)

var (
	historyDir    = flag.String("history", "", "the `folder` in which benchmarks of history keep their stores for the next run")
	historyYears  = flag.Int("years", 5, "the age of their range")
	historyMeters = flag.Int("meters", 100, "its meters, which take 3 MB a year each")
	arrangeCopy   = flag.Bool("arrange", false, "also measure the merges that then put a copy in its keeper's order")
	copyFor       = flag.Duration("copy-for", time.Hour, "stop a copy after this long, and report its rate unchecked")
)

var orderNames = []string{cluster.BySeries: "series", cluster.ByTime: "time", cluster.InTiles: "tiles"}

var allOrders = []cluster.Order{cluster.BySeries, cluster.InTiles, cluster.ByTime}

// profileVariable may name a file for the source's CPU profile.
const profileVariable = "METERLINE_SOURCE_PROFILE"

// sourceVariable names the folder that a process is to serve, in place of running the benchmark.
const sourceVariable = "METERLINE_REPAIR_SOURCE"

// BenchmarkRepair copies years of one range from each order into each, unthrottled and over loopback,
// and compares the copy with its source. The source is a process of its own, so each end's CPU is known.
// MB/s and ns/B count the bytes of the source's files, and the time ends when the copy is whole on its disk.
func BenchmarkRepair(b *testing.B) {
	if dir := os.Getenv(sourceVariable); dir != "" {
		serveHistory(b, dir)
		return
	}
	root := historyRoot(b, meters.Power)
	var builders errgroup.Group
	for _, order := range allOrders {
		builders.Go(func() error { return buildHistory(filepath.Join(root, orderNames[order]), order, meters.Power) })
	}
	succeed(b, builders.Wait())
	for _, from := range allOrders {
		for _, into := range allOrders {
			b.Run(fmt.Sprintf("from=%s/into=%s", orderNames[from], orderNames[into]), func(b *testing.B) {
				for b.Loop() {
					measureRepair(b, filepath.Join(root, orderNames[from]), into)
				}
			})
		}
	}
}

func historyRoot(b *testing.B, channel meters.Channel) string {
	return filepath.Join(cmp.Or(*historyDir, b.TempDir()), fmt.Sprintf("%d-years-%d-meters-%s", *historyYears, *historyMeters, channel))
}

var historyEnd = time.Date(2026, time.June, 10, 13, 30, 0, 0, time.UTC)

func succeed(tb testing.TB, err error) {
	if tb.Helper(); err != nil {
		tb.Fatal(err)
	}
}

func openStores(dir string) (_ *store.Engine, closeAll func() error, _ error) {
	disk, err := vfs.OpenDir(dir)
	if err != nil {
		return nil, nil, err
	}
	stores, err := store.Open(disk, "points", store.Options{})
	if err != nil {
		return nil, nil, errors.Join(err, disk.Close())
	}
	return stores, func() error { return errors.Join(stores.Close(), disk.Close()) }, nil
}

func untilIdle(step func() (bool, error)) error {
	for {
		if more, err := step(); !more || err != nil {
			return err
		}
	}
}

func arrange(stores *store.Engine) error {
	err := untilIdle(stores.Flush)
	for range 20 { // until the store takes the load to have ended
		stores.Age()
	}
	return errors.Join(err, untilIdle(stores.Compact), untilIdle(stores.Flush))
}

// buildHistory writes one feeder's readings as time goes by, and leaves its files as a keeper of that order would have them.
func buildHistory(dir string, order cluster.Order, channel meters.Channel) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	const slotsADay = 8640
	now, unfinished := historyEnd, dir+".unfinished"
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: *historyMeters, Now: now})
	if err = errors.Join(err, os.RemoveAll(unfinished)); err != nil {
		return err
	}
	stores, closeAll, err := openStores(unfinished)
	if err != nil {
		return err
	}
	s, end := stores.Create(1, keys.Everything), meters.SlotOf(now.UnixNano())
	s.SetOrder(order)
	var builder batch.Builder
	var times []int64
	var values []float64
	var encoded batch.Batch
	for from := end - meters.Slot(*historyYears*365*slotsADay); from < end && err == nil; from += 16 * slotsADay {
		for i := range *historyMeters {
			series := keys.AppendSeries(nil, "1", strconv.Itoa(10_000_000+i), channel.String())
			meter := fleet.Meter(i)
			times, values = meter.Append(times[:0], values[:0], channel, from, min(from+16*slotsADay, end))
			builder.Reset()
			for j, t := range times {
				builder.Add(series, t, values[j])
			}
			if builder.Len() > 0 {
				builder.Sort()
				encoded, _ = builder.Encode(encoded[:0], 0, builder.Len(), math.MaxInt32)
				s.Apply(s.Through()+1, encoded)
				s.Advance(s.Through() + 1)
			}
		}
		s.Checkpoint(s.Through() + 1)
		err = untilIdle(stores.Flush)
	}
	s.Checkpoint(s.Through() + 1)
	if err = errors.Join(err, arrange(stores), closeAll()); err != nil {
		return err
	}
	return os.Rename(unfinished, dir)
}

func newCopier(tb testing.TB) *runner {
	s := &server{pool: transport.NewPool(transport.Security{}), gate: admission.NewGate(), diskGate: admission.NewDisk()}
	tb.Cleanup(s.pool.Close)
	s.Logger, s.metrics = slog.New(slog.DiscardHandler), newMetrics(s)
	return &runner{server: s, epoch: time.Now().Add(-time.Second)}
}

// serveHistory prints its address and the store's index and size. Once its input ends, it prints the CPU that it has used since.
func serveHistory(b *testing.B, dir string) {
	stores, closeAll, err := openStores(dir)
	succeed(b, err)
	r := newCopier(b)
	r.node, err = node.Open(node.Config{
		Self: cluster.Node{Name: "source"}, Disk: vfs.NewMemory(), Rand: rand.New(rand.NewPCG(1, 1)), Logger: r.Logger, Heartbeat: node.DefaultHeartbeat,
		Tuning: replica.DefaultTuning(), Spoken: format.Span{Earliest: format.Latest, Latest: format.Latest}, WallClock: func() int64 { return time.Now().UnixNano() },
	}, r.clock())
	succeed(b, err)
	r.node.Stores = stores
	r.current.Store(r)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	succeed(b, err)
	port := transport.NewServer(transport.ServerConfig{Calls: r.handle, Intake: r.server, Gate: r.gate})
	go func() { _ = port.Serve(listener) }()
	status, before := stores.Store(1).Status(), usedCPU(b)
	fmt.Println(listener.Addr(), status.Through, status.Bytes)
	_, _ = os.Stdin.Read(make([]byte, 1))
	fmt.Println(int64(usedCPU(b) - before))
	succeed(b, port.Close())
	r.calls.Lock()
	succeed(b, closeAll())
}

func usedCPU(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	succeed(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureRepair(b *testing.B, sourceDir string, into cluster.Order) {
	b.StopTimer()
	defer b.StartTimer()
	source := exec.CommandContext(b.Context(), os.Args[0], "-test.run=none", "-test.bench=^BenchmarkRepair$", "-test.cpuprofile="+os.Getenv(profileVariable))
	source.Env, source.Stderr = append(os.Environ(), sourceVariable+"="+sourceDir), os.Stderr
	input, inputErr := source.StdinPipe()
	output, outputErr := source.StdoutPipe()
	succeed(b, errors.Join(inputErr, outputErr, source.Start()))
	lines := bufio.NewReader(output)
	var addr string
	var index uint64
	var sourceBytes, sourceCPU int64
	_, err := fmt.Fscanln(lines, &addr, &index, &sourceBytes)
	succeed(b, err)

	dir := b.TempDir()
	stores, closeAll, err := openStores(dir)
	succeed(b, err)
	r, s := newCopier(b), stores.Create(1, keys.Everything)
	s.SetOrder(into)
	s.Skip(index, keys.Everything)
	succeed(b, untilIdle(stores.Flush))
	ctx, cancel := context.WithTimeout(b.Context(), *copyFor)
	defer cancel()
	// A node merges beside its copies, and that counts as their cost.
	var merging errgroup.Group
	merging.Go(func() error {
		return r.every(ctx, 500*time.Millisecond, func() error {
			return untilIdle(func() (bool, error) {
				more, err := stores.Compact()
				return more && ctx.Err() == nil, err
			})
		})
	})
	b.StartTimer()
	began, before := time.Now(), usedCPU(b)
	for holes := s.Status().Holes; len(holes) > 0 && ctx.Err() == nil; holes = s.Status().Holes {
		repair := replica.Repair{Range: 1, Store: s, Need: s.Need(holes[0]), Sources: []cluster.Node{{Addr: addr}}}
		if err := r.fill(ctx, &repair, rate.NewLimiter(rate.Inf, math.MaxInt32)); time.Since(began) < *copyFor-time.Second {
			succeed(b, err)
		}
	}
	took, cpu, status := time.Since(began), usedCPU(b)-before, s.Status()
	b.StopTimer()
	cancel()
	succeed(b, errors.Join(merging.Wait(), input.Close()))
	_, err = fmt.Fscanln(lines, &sourceCPU)
	succeed(b, errors.Join(err, source.Wait()))

	bytes, checked := float64(status.Bytes), 0
	if before = usedCPU(b); status.Whole && *arrangeCopy {
		succeed(b, arrange(stores))
		b.ReportMetric(float64(usedCPU(b)-before)/float64(sourceBytes), "arranging-ns/B")
	}
	if status.Whole {
		original, closeOriginal, err := openStores(sourceDir)
		succeed(b, err)
		bytes, checked = float64(sourceBytes), compareStores(b, original.Store(1), s)
		succeed(b, closeOriginal())
	}
	succeed(b, errors.Join(closeAll(), os.RemoveAll(dir)))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(bytes/1e6/took.Seconds(), "MB/s")
	b.ReportMetric(float64(sourceCPU)/bytes, "source-ns/B")
	b.ReportMetric(float64(cpu)/bytes, "receiver-ns/B")
	b.ReportMetric(float64(checked)/1e6, "Mpoints-checked")
}

// compareStores returns how many points both have.
func compareStores(b *testing.B, original, copied *store.Store) (points int) {
	var readers errgroup.Group
	readers.SetLimit(8)
	counts := make([]int, *historyMeters)
	for i := range counts {
		readers.Go(func() error {
			span := keys.Meter("1", strconv.Itoa(10_000_000+i))
			wantTimes, wantValues, wantErr := readPoints(original, span)
			times, values, err := readPoints(copied, span)
			if counts[i] = len(times); !slices.Equal(times, wantTimes) || !slices.Equal(values, wantValues) {
				err = errors.Join(err, fmt.Errorf("%s differs: %d points, and %d in the source", span, len(times), len(wantTimes)))
			}
			return errors.Join(err, wantErr)
		})
	}
	succeed(b, readers.Wait())
	for _, count := range counts {
		points += count
	}
	return points
}

func readPoints(s *store.Store, span keys.Span) (times []int64, values []float64, err error) {
	scan, err := s.Scan(keys.All(span))
	if err != nil {
		return nil, nil, err
	}
	defer scan.Close()
	size := *historyYears * 365 * 8640
	times, values = make([]int64, 0, size), make([]float64, 0, size)
	for piece := (store.Piece{}); err == nil && !piece.Last; {
		piece, err = scan.Next()
		scan.Unpaused()
		records := chunk.NewReader(slices.Concat(piece.Parts...))
		for err == nil && records.Next() {
			times, values, err = records.Block().Decode(times, values)
		}
		err = errors.Join(err, records.Err())
	}
	return times, values, err
}
