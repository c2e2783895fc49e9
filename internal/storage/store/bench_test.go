package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/storage/vfs"
)

const (
	slotsPerHour = 360
	feederMeters = 1500
)

// bench is one store on a real disk, fed by realistic meters.
type bench struct {
	*testing.B
	engine *Engine
	store  *Store
	fleet  *meters.Fleet
	series [][]byte
	index  uint64
	now    meters.Slot
}

func newBench(b *testing.B, size int) *bench {
	disk, err := vfs.OpenDir(b.TempDir())
	must(b, err)
	e, err := Open(disk, storeDir, Options{ShareAfter: math.MaxInt})
	must(b, err)
	b.Cleanup(func() { must(b, e.Close()); must(b, disk.Close()) })
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: size, Now: time.Unix(0, epoch)})
	must(b, err)
	w := &bench{B: b, engine: e, store: e.Create(1, keys.Everything), fleet: fleet, now: meters.SlotOf(epoch + 12*hour)}
	for i := range size {
		w.series = append(w.series, []byte(seriesKey(i/feederMeters, 10_000_000+i, "power.kw")))
	}
	return w
}

// batch holds the given meters' readings of the slots from <= s < to.
func (w *bench) batch(members []int, from, to meters.Slot) batch.Batch {
	var builder batch.Builder
	var times []int64
	var values []float64
	for _, i := range members {
		m := w.fleet.Meter(i)
		times, values = m.Append(times[:0], values[:0], meters.Power, from, to)
		for j, t := range times {
			builder.Add(w.series[i], t, values[j])
		}
	}
	builder.Sort()
	out, _ := builder.Encode(nil, 0, builder.Len(), math.MaxInt32)
	return out
}

func (w *bench) apply(b batch.Batch) {
	w.index++
	w.store.Apply(w.index, b)
	w.store.Advance(w.index)
}

func (w *bench) checkpoint() {
	w.index++
	w.store.Checkpoint(w.index)
}

func count(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

func (w *bench) measure(name string, selection func(i int) keys.Selection) {
	selections := make([]keys.Selection, 16)
	for i := range selections {
		selections[i] = selection(i)
	}
	w.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		var points, parts, bytes int
		for i := 0; b.Loop(); i++ {
			sc, err := w.store.Scan(selections[i%len(selections)])
			for piece := (Piece{}); err == nil && !piece.Last; {
				piece, err = sc.Next()
				points, parts = points+piece.Points, parts+len(piece.Parts)
				for _, part := range piece.Parts {
					bytes += len(part)
				}
			}
			if err != nil {
				b.Fatal(err)
			}
			sc.Close()
		}
		b.ReportMetric(float64(points/b.N), "points")
		b.ReportMetric(float64(parts/b.N), "parts")
		b.ReportMetric(float64(bytes)/float64(points), "B/point")
	})
}

func (w *bench) meterQuery(slots meters.Slot) func(int) keys.Selection {
	return func(i int) keys.Selection {
		return keys.Selection{Span: keys.Meter("0", fmt.Sprint(10_000_000+i)), From: (w.now - slots).Start(), To: keys.MaxTime}
	}
}

func feederQuery(from, to meters.Slot) func(int) keys.Selection {
	return func(int) keys.Selection {
		return keys.Selection{Span: keys.Feeders("0", "0"), From: from.Start(), To: to.Start()}
	}
}

func BenchmarkScanFiles(b *testing.B) {
	const history, recent = 90 * 24 * slotsPerHour, 4 * slotsPerHour
	w := newBench(b, feederMeters)
	for i := range 16 {
		w.apply(w.batch([]int{i}, w.now-history, w.now-recent))
	}
	for from := w.now - recent; from < w.now; from += slotsPerHour {
		w.checkpoint()
		w.apply(w.batch(count(feederMeters), from, from+slotsPerHour))
	}
	w.checkpoint()
	settle(b, w.engine)
	w.measure("meter90days", w.meterQuery(history))
	w.measure("meterHour", w.meterQuery(slotsPerHour))
	w.measure("feederHour", feederQuery(w.now-2*slotsPerHour, w.now-slotsPerHour))
	w.measure("feederHourUnaligned", feederQuery(w.now-2*slotsPerHour-100, w.now-slotsPerHour-100))
}

func BenchmarkScanHead(b *testing.B) {
	w := newBench(b, feederMeters)
	for slot := w.now - slotsPerHour; slot < w.now; slot++ {
		w.apply(w.batch(count(feederMeters), slot, slot+1))
	}
	w.measure("meterHour", w.meterQuery(slotsPerHour))
	w.measure("feeder5min", feederQuery(w.now-30, w.now))
	w.measure("feederHour", feederQuery(w.now-slotsPerHour, w.now))
	// A new reading for each meter makes the next scan encode them all again.
	b.Run("feeder5minAfterWrite", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			w.apply(w.batch(count(feederMeters), w.now, w.now+1))
			w.now++
			b.StartTimer()
			sc, err := w.store.Scan(feederQuery(w.now-30, w.now)(0))
			for piece := (Piece{}); err == nil && !piece.Last; {
				piece, err = sc.Next()
			}
			must(b, err)
			sc.Close()
		}
	})
}

// BenchmarkBusyFeeder asks for the last five minutes and the last hour, 5,800 times a second by a clock
// that moves on, while 150 scattered batches a second bring the feeder's readings. The writes are timed too.
func BenchmarkBusyFeeder(b *testing.B) {
	const scansPerWrite, writesPerSlot = 5800 / 150, 1500
	for _, window := range []time.Duration{5 * time.Minute, time.Hour} {
		for _, kept := range []string{"plain", "excerpt"} {
			b.Run(fmt.Sprint(window, "/", kept), func(b *testing.B) {
				w := newBench(b, feederMeters)
				if kept == "excerpt" {
					w.engine.options.ShareAfter = 4
				}
				// The last checkpoint was 20 minutes ago.
				w.apply(w.batch(count(feederMeters), w.now-2*slotsPerHour, w.now-120))
				w.checkpoint()
				settle(b, w.engine)
				for slot := w.now - 120; slot < w.now; slot++ {
					w.apply(w.batch(count(feederMeters), slot, slot+1))
				}
				order, bytes := rand.New(rand.NewPCG(1, 1)).Perm(feederMeters), 0
				for i := 0; b.Loop(); i++ {
					write := i / scansPerWrite
					if slot := w.now + meters.Slot(write/writesPerSlot); i%scansPerWrite == 0 {
						if one := w.batch(order[write%writesPerSlot:][:1], slot, slot+1); len(one) > 0 {
							w.apply(one)
						}
					}
					if i%5800 == 0 {
						w.engine.Age()
					}
					now := w.now.Start() + int64(i)*second/5800
					sc, err := w.store.Scan(keys.Selection{Span: keys.Feeders("0", "0"), From: now - int64(window), To: now})
					for piece := (Piece{}); err == nil && !piece.Last; {
						piece, err = sc.Next()
						for _, part := range piece.Parts {
							bytes += len(part)
						}
					}
					must(b, err)
					sc.Close()
				}
				b.ReportMetric(float64(bytes/b.N), "B/answer")
			})
		}
	}
}

// BenchmarkLiveHour takes a little over an hour of readings, 1% of them late, and
// gives each stage's CPU time, which leaves out the background collector.
func BenchmarkLiveHour(b *testing.B) {
	for _, c := range []struct {
		name                string
		series, flushEvery  int
		scattered, shifting bool
	}{
		{"district/flush360", 30_000, 360, false, false},
		{"district/flush30", 30_000, 30, false, false},
		{"scattered/flush30", 100_000, 30, true, false},
		{"shifting/flush30", 100_000, 30, true, true},
		{"district/flush5", 30_000, 5, false, false},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				newBench(b, c.series).liveHour(c.flushEvery, c.scattered, c.shifting)
			}
		})
	}
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

func (w *bench) liveHour(flushEvery int, scattered, shifting bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const collectorMeters, slots = 5000, slotsPerHour + 60
	rng := rand.New(rand.NewPCG(1, 1))
	order := count(len(w.series))
	if scattered {
		order = rng.Perm(len(order))
	}
	var validating, applying, asking, flushing, compacting time.Duration
	timed := func(total *time.Duration, work func()) {
		start := threadTime()
		work()
		*total += threadTime() - start
	}
	points := 0
	var late [12][]int
	for i := range slots {
		slot := w.now + meters.Slot(i)
		if shifting {
			order = rng.Perm(len(order))
		}
		var batches []batch.Batch
		if overdue := late[i%len(late)]; len(overdue) > 0 {
			batches = append(batches, w.batch(overdue, slot-meters.Slot(len(late)), slot-meters.Slot(len(late))+1))
		}
		late[i%len(late)] = nil
		for lo := 0; lo < len(order); lo += collectorMeters {
			var prompt []int
			for _, meter := range order[lo : lo+collectorMeters] {
				if rng.IntN(100) == 0 {
					late[i%len(late)] = append(late[i%len(late)], meter)
				} else {
					prompt = append(prompt, meter)
				}
			}
			batches = append(batches, w.batch(prompt, slot, slot+1))
		}
		for _, b := range batches {
			points += b.Len()
			timed(&validating, func() { must(w, b.Validate()) })
			timed(&applying, func() { w.apply(b) })
		}
		for _, b := range batches {
			timed(&asking, func() { w.store.Unregistered(b) })
		}
		if (i+1)%flushEvery == 0 || i == slots-1 {
			w.checkpoint()
			timed(&flushing, func() { drain(w, w.engine.Flush) })
			timed(&compacting, func() { drain(w, w.engine.Compact) })
		}
	}
	w.ReportMetric(float64(validating)/float64(points), "validate-ns/point")
	w.ReportMetric(float64(applying)/float64(points), "apply-ns/point")
	w.ReportMetric(float64(asking)/float64(points), "unregistered-ns/point")
	w.ReportMetric(float64(flushing)/float64(points), "flush-ns/point")
	w.ReportMetric(float64(compacting)/float64(points), "compact-ns/point")
	w.ReportMetric(float64(w.engine.DiskBytes())/float64(points), "disk-B/point")
}

// BenchmarkFirstContact gives one store a million meters that it has never seen, and their directory entries.
func BenchmarkFirstContact(b *testing.B) {
	const series, collectorMeters = 1_000_000, 1000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		w, rng := newBench(b, series), rand.New(rand.NewPCG(1, 1))
		var readings, entries []batch.Batch
		for members := range slices.Chunk(rng.Perm(series), collectorMeters) {
			var builder batch.Builder
			for _, i := range members {
				builder.Add(keys.AppendDirectoryEntry(nil, w.series[i]), 0, 0)
			}
			builder.Sort()
			encoded, _ := builder.Encode(nil, 0, builder.Len(), math.MaxInt32)
			readings, entries = append(readings, w.batch(members, w.now, w.now+1)), append(entries, encoded)
		}
		var longest time.Duration
		stage := func(name string, batches []batch.Batch, work func(batch.Batch)) {
			var total time.Duration
			for _, each := range batches {
				start := threadTime()
				work(each)
				total += threadTime() - start
				if len(each) > 0 {
					longest = max(longest, threadTime()-start)
				}
			}
			b.ReportMetric(float64(total)/series, name+"-ns/series")
		}
		flush := func(batch.Batch) { w.checkpoint(); drain(w, w.engine.Flush) }
		stage("entries", entries, w.apply)
		stage("entries-flush", []batch.Batch{nil}, flush)
		stage("readings", readings, w.apply)
		stage("again", readings, w.apply)
		stage("split", []batch.Batch{nil}, func(batch.Batch) { w.store.Split(w.index, keys.First("\x21"), 2) })
		stage("readings-flush", []batch.Batch{nil}, flush)
		stage("ask-after-split", readings, func(each batch.Batch) { w.store.Unregistered(each) })
		stage("apply-after-split", readings, w.apply)
		b.ReportMetric(longest.Seconds()*1000, "longest-call-ms")
	}
}

func BenchmarkHeadMemory(b *testing.B) {
	const series = 200_000
	for b.Loop() {
		w := newBench(b, series)
		empty := liveHeap()
		w.apply(w.batch(count(series), w.now, w.now+2))
		first := liveHeap()
		for slot := w.now + 2; slot < w.now+182; slot += 10 {
			w.apply(w.batch(count(series), slot, slot+10))
		}
		b.ReportMetric((first-empty)/series, "B/series")
		b.ReportMetric((liveHeap()-first)/series/180, "B/point")
		runtime.KeepAlive(w)
	}
}

func BenchmarkIdleStores(b *testing.B) {
	const stores = 300
	for b.Loop() {
		w := newBench(b, 1)
		empty := liveHeap()
		for id := range cluster.RangeID(stores) {
			s := w.engine.Create(id+2, keys.Everything)
			s.Apply(1, encode(feederReadings(1, 100, epoch, epoch+2*hour, minute)))
			s.Checkpoint(1)
			s.Apply(2, encode(feederReadings(1, 100, epoch, epoch+1, 1)))
		}
		settle(b, w.engine)
		b.ReportMetric((liveHeap()-empty)/stores, "B/store")
		runtime.KeepAlive(w)
	}
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkScanBacklog reads a feeder's hour from a head that holds that hour alone, or a checkpoint's worth of hours.
func BenchmarkScanBacklog(b *testing.B) {
	for _, hours := range []int64{1, 180} {
		b.Run(fmt.Sprint(hours, "h"), func(b *testing.B) {
			e, err := Open(vfs.NewMemory(), storeDir, Options{ShareAfter: math.MaxInt})
			must(b, err)
			s := e.Create(1, keys.Everything)
			for h := range hours {
				s.Apply(uint64(h+1), encode(feederReadings(1, 1000, epoch+h*hour, epoch+(h+1)*hour, 10*second)))
			}
			for i := int64(0); b.Loop(); i++ {
				from := epoch + i*37%hours*hour
				sc, err := s.Scan(keys.Selection{Span: keys.Everything, From: from, To: from + hour})
				for piece := (Piece{}); err == nil && !piece.Last; {
					piece, err = sc.Next()
				}
				must(b, err)
				sc.Close()
			}
		})
	}
}
