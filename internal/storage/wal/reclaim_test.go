package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

var smallSizes = Options{SegmentBytes: 4 << 10, CacheBytes: 4 << 10, RelogBytes: 8 << 10, PadBytes: -1, BlockBytes: 64}

func TestStuckAndIdleGroupsPinBoundedDisk(t *testing.T) {
	const stuckBytes, busyBytes, rounds = 200_000, 5000, 2000
	disk := vfs.NewMemory()
	l := open(t, disk, smallSizes)
	idle, stuck, busy := l.Group(1), l.Group(2), l.Group(3)
	idle.SetMeta([]byte("tombstone"))
	var peak int64
	var asked []cluster.RangeID
	for range rounds {
		if stuck.Bytes() < stuckBytes {
			push(stuck, 1000)
		}
		push(busy, busyBytes)
		busy.Trim(busy.Last(), nil)
		before := l.Unsynced()
		asked = slices.Compact(append(asked, l.Maintain(relogAtOnce)...))
		if step := l.Unsynced() - before; step > smallSizes.RelogBytes+1200 {
			t.Fatalf("one Maintain copied %d bytes", step)
		}
		commit(t, l)
		peak = max(peak, l.DiskBytes())
	}
	amplification := float64(l.end()) / (stuckBytes + rounds*busyBytes)
	t.Logf("peak disk %.2f times live, %.2f bytes written for each appended", float64(peak)/stuckBytes, amplification)
	if peak > 3*stuckBytes || amplification > 2.05 || !slices.Equal(asked, []cluster.RangeID{2}) {
		t.Errorf("peak disk %d, amplification %.2f, asked %v to flush", peak, amplification, asked)
	}
	want := readBack(t, l)
	disk.Crash(rand.New(rand.NewPCG(1, 1)))
	if got := readBack(t, open(t, disk, smallSizes)); !got.equal(want) {
		t.Errorf("%v became %v", want, got)
	}
}

func TestLogShrinksAndRestsAfterABurst(t *testing.T) {
	disk := vfs.NewMemory()
	l := open(t, disk, smallSizes)
	for i := range 2000 {
		push(l.Group(cluster.RangeID(i%10)), 1000)
		l.Maintain(relogAtOnce)
		commit(t, l)
	}
	if files := len(disk.Files()); files > 50 {
		t.Errorf("%d files for %d bytes", files, l.DiskBytes())
	}
	for _, g := range l.Groups() {
		g.Trim(g.Last(), []byte("snapshot"))
	}
	var tickets []uint64
	for range 2 * cacheRounds {
		l.Maintain(relogAtOnce)
		commit(t, l)
		tickets = append(tickets, l.Seal())
	}
	free, total, _ := disk.Space()
	if tickets[5] != l.Seal() || l.DiskBytes() > 2*smallSizes.SegmentBytes || l.DiskBytes() != total-free || l.cache.bytes != 0 {
		t.Errorf("tickets %v, %d bytes on disk, %d reported, %d cached", tickets, total-free, l.DiskBytes(), l.cache.bytes)
	}
}

func TestMemoryStaysBoundedWhileTheDiskIsStalled(t *testing.T) {
	l := open(t, vfs.NewMemory(), smallSizes)
	stuck, busy := l.Group(1), l.Group(2)
	for range 200 {
		push(stuck, 1000)
		push(busy, 5000)
		commit(t, l)
	}
	if cached := len(stuck.recent) + len(busy.recent); cached > 1 {
		t.Errorf("%d entries are cached", cached)
	}
	busy.Trim(busy.Last(), nil)
	files := l.DiskBytes()
	for range 100 {
		l.Maintain(relogAtOnce)
		l.Seal()
		must(t, l.Clean())
	}
	if n := l.Unsynced(); n == 0 || n > (maxRelogGrowth+1)*smallSizes.RelogBytes || l.DiskBytes() != files {
		t.Errorf("%d bytes wait for Sync, and the files went from %d to %d", n, files, l.DiskBytes())
	}
}

func relogAtOnce(f *Fetch) {
	f.read(f.group.log.readAt)
	f.Relog()
}
