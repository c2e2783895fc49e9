package wal

import (
	"fmt"
	"testing"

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
					l.Maintain()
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
