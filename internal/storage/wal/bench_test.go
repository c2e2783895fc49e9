package wal

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"meterline/internal/cluster"
)

const benchGroups = 200

// BenchmarkCommit appends to several groups and syncs, on the real disk.
func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct{ entries, size, pad int }{{1, 200, -1}, {1, 200, 0}, {500, 50, 0}, {100, 1000, 0}, {1, 2 << 20, 0}} {
		b.Run(fmt.Sprintf("%dx%dB/pad=%v", c.entries, c.size, c.pad == 0), func(b *testing.B) {
			disk, l := openDir(b, b.TempDir(), Options{PadBytes: int64(c.pad)})
			defer disk.Close()
			defer l.Close()
			data, n := make([]byte, c.size), 0
			b.SetBytes(int64(c.entries * c.size))
			b.ReportAllocs()
			for b.Loop() {
				for range c.entries {
					n++
					g := l.Group(cluster.RangeID(n % benchGroups))
					g.Append([]Entry{{Term: 1, Index: g.Last().Index + 1, Data: data}})
					if g.Bytes() > 256<<10 {
						g.Trim(g.Last(), nil)
					}
				}
				if l.end()-l.maintained > 16<<20 {
					l.Maintain(relogAtOnce)
				}
				commit(b, l)
			}
		})
	}
}

// BenchmarkOldEntries reads one group's uncached entries, as catching up does.
func BenchmarkOldEntries(b *testing.B) {
	for _, groups := range []int{1, benchGroups} {
		b.Run(fmt.Sprintf("interleaved=%d", groups), func(b *testing.B) {
			const count, size = 1000, 200
			disk, l := openDir(b, b.TempDir(), Options{CacheBytes: 1})
			defer disk.Close()
			defer l.Close()
			for i := range count * groups {
				push(l.Group(cluster.RangeID(i%groups)), size)
			}
			commit(b, l)
			b.SetBytes(count * size)
			for b.Loop() {
				_, err := l.Group(0).Entries(1, count+1, count*size)
				must(b, err)
			}
		})
	}
}

// BenchmarkIdle times Maintain on a log with nothing to do, and reports its size.
func BenchmarkIdle(b *testing.B) {
	before := liveHeap()
	disk, l := openDir(b, b.TempDir(), Options{})
	defer disk.Close()
	defer l.Close()
	for id := range cluster.RangeID(benchGroups) {
		push(l.Group(id), 200)
	}
	commit(b, l)
	for b.Loop() {
		l.Maintain(relogAtOnce)
	}
	b.ReportMetric(float64(liveHeap()-before), "heap-B")
	b.ReportMetric(float64(l.DiskBytes()), "disk-B")
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second one empties pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// BenchmarkRelog reports the longest that Maintain holds up the loop, while half
// of the groups are stuck and their entries lie scattered among dead ones.
func BenchmarkRelog(b *testing.B) {
	for _, size := range []int{50, 1000} {
		b.Run(fmt.Sprintf("%dB", size), func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				longest = max(longest, longestRelog(b, size))
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		})
	}
}

func longestRelog(b *testing.B, size int) (longest time.Duration) {
	const bytesPerStep, steps = 20 << 20, 12
	disk, l := openDir(b, b.TempDir(), Options{})
	defer disk.Close()
	defer l.Close()
	for step := range steps {
		for i := range bytesPerStep / (size + recordOverhead) {
			g := l.Group(cluster.RangeID(i % benchGroups))
			if step >= steps/3 {
				g = l.Group(g.id | 1)
			}
			push(g, size)
		}
		for id := cluster.RangeID(1); id < benchGroups; id += 2 {
			l.Group(id).Trim(l.Group(id).Last(), nil)
		}
		start := time.Now()
		l.Maintain(relogAtOnce)
		longest = max(longest, time.Since(start))
		commit(b, l)
	}
	return longest
}
