//go:build linux

// Segment-layout loads the same history into stores whose files are cut by
// time, by series and in tiers, and times both headline queries on each, with
// the page cache warm and cold. journal/segment-layout.md has the results.
//
//	go run ./experiments/segment-layout -dir /path/with/4GB/free
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
)

const (
	slotsPerHour = 360
	storeDir     = "points"
	// A flush of 1,500 meters every six hours is about 16 MB of log.
	flushHours = 6
)

var (
	root       = flag.String("dir", os.TempDir(), "where to put the stores")
	feederSize = flag.Int("meters", 1500, "meters on the feeder")
	days       = flag.Int("days", 90, "days of history")

	present = time.Date(2026, 4, 1, 12, 0, 0, 0, time.UTC)
)

type subject struct {
	name    string
	options store.Options

	dir     string
	disk    *vfs.Dir
	engine  *store.Engine
	loadCPU time.Duration
	written int64
}

func check[T any](value T, err error) T {
	must(err)
	return value
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	top := check(os.MkdirTemp(*root, "segment-layout"))
	defer os.RemoveAll(top)
	subjects := []*subject{
		{name: "by time", options: store.Options{Tiers: []store.Tier{{Width: time.Hour}}}},
		{name: "by series", options: store.Options{Tiers: []store.Tier{{Width: math.MaxInt64}}}},
		{name: "tiered"},
	}
	for i, s := range subjects {
		s.dir = filepath.Join(top, fmt.Sprint(i))
		s.disk = check(vfs.OpenDir(s.dir))
		s.engine = check(store.Open(s.disk, storeDir, s.options))
		s.engine.Create(1, keys.Everything)
	}
	points := load(subjects)
	for _, s := range subjects {
		fmt.Printf("%s: %d files, %.3f bytes a point, written %.1f times, %.1f ns of CPU a point to load\n", s.name, len(s.files()),
			float64(s.engine.DiskBytes())/float64(points), float64(s.written)/float64(s.engine.DiskBytes()), float64(s.loadCPU)/float64(points))
	}
	for _, q := range queries() {
		for _, s := range subjects {
			warm, bytes := s.median(q.pick, 200, false)
			cold, _ := s.median(q.pick, 11, true)
			fmt.Printf("%-22s %-10s warm %9v  cold %9v  %5d KB sent\n", q.name, s.name, warm.Round(time.Microsecond), cold.Round(10*time.Microsecond), bytes>>10)
		}
	}
}

func meterName(i int) string { return fmt.Sprint(10_000_000 + i) }

// load gives every subject the history hour by hour, and returns the number of points.
func load(subjects []*subject) (points int) {
	fleet := check(meters.New(meters.Config{Seed: 1, Meters: *feederSize, Now: present}))
	hours := *days * 24
	first := meters.SlotOf(present.UnixNano()) - meters.Slot(hours*slotsPerHour)
	var workers sync.WaitGroup
	var feeds []chan batch.Batch
	for _, s := range subjects {
		feed := make(chan batch.Batch, 2*flushHours)
		feeds = append(feeds, feed)
		workers.Go(func() { s.consume(feed) })
	}
	var builder batch.Builder
	var times []int64
	var values []float64
	for hour := range hours {
		builder.Reset()
		from := first + meters.Slot(hour*slotsPerHour)
		for i := range *feederSize {
			m, series := fleet.Meter(i), keys.AppendSeries(nil, "1", meterName(i), "power.kw")
			times, values = m.Append(times[:0], values[:0], meters.Power, from, from+slotsPerHour)
			for j, t := range times {
				builder.Add(series, t, values[j])
			}
		}
		builder.Sort()
		points += builder.Len()
		b, _ := builder.Encode(nil, 0, builder.Len(), math.MaxInt32)
		for _, feed := range feeds {
			feed <- b
		}
	}
	for _, feed := range feeds {
		close(feed)
	}
	workers.Wait()
	return points
}

func (s *subject) consume(feed <-chan batch.Batch) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadUsage()
	target, index := s.engine.Store(1), uint64(0)
	for b := range feed {
		index++
		if target.Apply(index, b); index%flushHours == 0 {
			s.checkpoint(index)
		}
	}
	s.checkpoint(index + 1)
	after := threadUsage()
	s.loadCPU = time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	s.written = 512 * (after.Oublock - before.Oublock)
}

func threadUsage() (usage unix.Rusage) {
	must(unix.Getrusage(unix.RUSAGE_THREAD, &usage))
	return usage
}

func (s *subject) checkpoint(index uint64) {
	s.engine.Store(1).Checkpoint(index)
	for busy := true; busy; {
		busy = check(s.engine.Flush()) || check(s.engine.Compact())
	}
}

func (s *subject) files() []string {
	return check(filepath.Glob(filepath.Join(s.dir, storeDir, "*.seg")))
}

type query struct {
	name string
	pick func(*rand.Rand) keys.Selection
}

func queries() []query {
	meter := func(back time.Duration) func(*rand.Rand) keys.Selection {
		return func(rng *rand.Rand) keys.Selection {
			return keys.Selection{Span: keys.Meter("1", meterName(rng.IntN(*feederSize))), From: present.Add(-back).UnixNano(), To: keys.MaxTime}
		}
	}
	feeder := func(minHours, maxHours int) func(*rand.Rand) keys.Selection {
		return func(rng *rand.Rand) keys.Selection {
			from := present.Add(-time.Duration(minHours+rng.IntN(maxHours-minHours)) * time.Hour)
			return keys.Selection{Span: keys.Feeders("1", "1"), From: from.UnixNano(), To: from.Add(time.Hour).UnixNano()}
		}
	}
	return []query{
		{"meter, all days", meter(time.Duration(*days) * 24 * time.Hour)},
		{"meter, last hour", meter(time.Hour)},
		{"feeder, hour of today", feeder(1, 24)},
		{"feeder, an old hour", feeder(*days*12, *days*24)},
	}
}

// median returns the median time of n scans, and their mean size.
func (s *subject) median(pick func(*rand.Rand) keys.Selection, n int, cold bool) (time.Duration, int) {
	rng := rand.New(rand.NewPCG(1, 1))
	selections := make([]keys.Selection, n)
	for i := range selections {
		if selections[i] = pick(rng); !cold {
			s.scan(selections[i])
		}
	}
	var waits []time.Duration
	bytes := 0
	for _, sel := range selections {
		if cold {
			s.evict()
		}
		start := time.Now()
		bytes += s.scan(sel)
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	return waits[n/2], bytes / n
}

func (s *subject) scan(sel keys.Selection) (bytes int) {
	sc := check(s.engine.Store(1).Scan(sel))
	defer sc.Close()
	for last := false; !last; {
		piece := check(sc.Next())
		for _, part := range piece.Parts {
			bytes += len(part)
		}
		last = piece.Last
	}
	return bytes
}

// evict drops this subject's own files from the page cache, which needs them unmapped.
func (s *subject) evict() {
	must(s.engine.Close())
	s.engine = check(store.Open(s.disk, storeDir, s.options))
	for _, name := range s.files() {
		file := check(os.Open(name))
		must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(file.Close())
	}
}
