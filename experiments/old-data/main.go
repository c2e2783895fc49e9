//go:build linux

// Old-data gives the same history to stores in each order, and in tiles of several widths. It counts
// what each costs to write and to copy, and what each query reads from a cold disk. The stores run
// the real code: the layouts that lost are settings of the one that won. journal/old-data.md has the results.
//
//	go run ./experiments/old-data -dir /path/with/6GB/free
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
)

const (
	storeDir = "points"
	// A flush of 1,000 meters every six hours is about 11 MB of log.
	flushHours = 6
)

var (
	root       = flag.String("dir", os.TempDir(), "where to put the stores")
	feederSize = flag.Int("meters", 1000, "meters on the feeder")
	days       = flag.Int("days", 100, "days of history")
	only       = flag.String("only", "", "the layouts whose names contain this")

	present = time.Date(2026, 4, 1, 12, 0, 0, 0, time.UTC)
)

type subject struct {
	name    string
	order   cluster.Order
	options store.Options

	dir    string
	disk   *countingDisk
	engine *store.Engine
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
	top := check(os.MkdirTemp(*root, "old-data"))
	defer os.RemoveAll(top)
	var subjects []*subject
	for i, s := range []*subject{
		{name: "by series", order: cluster.BySeries},
		{name: "tiles of 12 h", order: cluster.InTiles, options: store.Options{TilePoints: 3600}},
		{name: "tiles of 6 h", order: cluster.InTiles},
		{name: "tiles of 3 h", order: cluster.InTiles, options: store.Options{TilePoints: 900}},
		{name: "by time", order: cluster.ByTime},
	} {
		if strings.Contains(s.name, *only) {
			s.dir = filepath.Join(top, fmt.Sprint(i))
			s.create()
			subjects = append(subjects, s)
		}
	}
	load(subjects)
	for _, q := range queries() {
		for _, s := range subjects {
			s.ask(q)
		}
	}
	for _, from := range subjects {
		from.copyOut()
	}
	for _, to := range subjects {
		to.refill(subjects[0], filepath.Join(top, "copy"))
	}
}

func (s *subject) create() {
	s.disk = &countingDisk{Dir: check(vfs.OpenDir(s.dir))}
	s.engine = check(store.Open(s.disk, storeDir, s.options))
	s.engine.Create(1, keys.Everything).SetOrder(s.order)
}

func meterName(i int) string { return fmt.Sprint(10_000_000 + i) }

var points int

// load gives every subject the history hour by hour.
func load(subjects []*subject) {
	fleet := check(meters.New(meters.Config{Seed: 1, Meters: *feederSize, Now: present}))
	hours := meters.Slot(*days * 24)
	first := meters.SlotOf(present.UnixNano()) - hours*meters.SlotsPerHour
	var workers sync.WaitGroup
	var feeds []chan batch.Batch
	costs := make([]time.Duration, len(subjects))
	for i, s := range subjects {
		feed := make(chan batch.Batch, 2*flushHours)
		feeds = append(feeds, feed)
		workers.Go(func() { costs[i] = threadCPU(func() { s.consume(feed) }) })
	}
	var builder batch.Builder
	var times []int64
	var values []float64
	for hour := range hours {
		builder.Reset()
		from := first + hour*meters.SlotsPerHour
		for i := range *feederSize {
			m, series := fleet.Meter(i), keys.AppendSeries(nil, "1", meterName(i), "power.kw")
			times, values = m.Append(times[:0], values[:0], meters.Power, from, from+meters.SlotsPerHour)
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
	for i, s := range subjects {
		s.describe("load", costs[i])
	}
}

func (s *subject) describe(what string, cpu time.Duration) {
	size := float64(s.engine.DiskBytes())
	fmt.Printf("%-6s %-14s %3d files, %.3f bytes a point, written %.1f times, %.1f ns of CPU a point\n",
		what, s.name, len(s.files()), size/float64(points), float64(s.disk.written)/size, float64(cpu)/float64(points))
}

func (s *subject) consume(feed <-chan batch.Batch) {
	target, index := s.engine.Store(1), uint64(0)
	for b := range feed {
		index++
		if target.Apply(index, b); index%flushHours == 0 {
			target.Checkpoint(index)
			s.work()
		}
	}
	target.Checkpoint(index + 1)
	s.rest()
}

func (s *subject) work() {
	for check(s.engine.Flush()) || check(s.engine.Compact()) {
		continue
	}
}

// rest does all that the store would in a quiet minute.
func (s *subject) rest() {
	s.work()
	for range time.Minute / store.AgeEvery {
		s.engine.Age()
	}
	s.work()
}

func threadCPU(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	must(unix.Getrusage(unix.RUSAGE_THREAD, &before))
	work()
	must(unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

func (s *subject) files() []string {
	return check(filepath.Glob(filepath.Join(s.dir, storeDir, "*.seg")))
}
