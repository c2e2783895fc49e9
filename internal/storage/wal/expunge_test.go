package wal

import (
	"bytes"
	"fmt"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

func TestExpungeRemovesDroppedEntriesAndKeepsTheRest(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	// With one entry all lies in the file that is being written. With many, the files are far too well used to be worth freeing.
	for _, live := range []uint64{1, 500} {
		disk := vfs.NewMemory()
		options := Options{SegmentBytes: 4096, RelogBytes: 8192, BlockBytes: 64}
		log, err := Open(disk, "log", options)
		must(err)
		secret, kept := log.Group(1), log.Group(2)
		secret.Append([]Entry{{Term: 1, Index: 1, Data: []byte("to be dropped")}})
		for i := range live {
			kept.Append([]Entry{{Term: 1, Index: i + 1, Data: fmt.Appendf(nil, "%100d", i)}})
			log.Seal()
		}
		secret.Trim(cluster.Position{Term: 1, Index: 1}, nil)
		onDisk := func() (found bool) {
			for range 40 {
				log.Maintain(func(f *Fetch) { f.Read(); f.Relog() })
				log.Submit()
				_, err := log.Sync()
				must(err)
				must(log.Clean())
			}
			for _, name := range disk.Files() {
				data, _ := vfs.ReadFile(disk, name)
				found = found || bytes.Contains(data, []byte("to be dropped"))
			}
			return found
		}
		if !onDisk() {
			t.Fatalf("%d live: it went without an expunge, so the test shows nothing", live)
		}
		end := log.End()
		if log.Expunge(end); onDisk() || log.Start() < end {
			t.Errorf("%d live: the entry is still there, or the log starts at %d, below %d", live, log.Start(), end)
		}
		if end = log.End(); onDisk() || log.End() != end {
			t.Errorf("%d live: the log has not come to rest", live)
		}
		must(log.Close())
		log, err = Open(disk, "log", options)
		must(err)
		if last := log.Group(2).Last().Index; last != live || log.Damaged() {
			t.Errorf("%d of %d entries are left; damaged: %v", last, live, log.Damaged())
		}
	}
}
