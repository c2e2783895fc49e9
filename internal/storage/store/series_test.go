package store

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"meterline/internal/points/keys"
)

// sweep has one reading of each meter on a channel.
func sweep(meters int, channel string) (points []point) {
	for meter := range meters {
		points = append(points, at(seriesKey(14, meter, channel), 0, 1))
	}
	return points
}

func TestAFlushFreesTheNamesOfManySeries(t *testing.T) {
	const bound = 1 << 20
	r := newRig(t, Options{InheritedBytes: bound, ChangeBytes: 1})
	r.write(sweep(100, "kw")...)
	if r.flush(); r.store.view.Load().head.Inherited() == 0 {
		t.Error("a few series were not passed on")
	}
	before := liveHeap()
	for channel := range 12 {
		r.store.Apply(r.next(), encode(sweep(10_000, fmt.Sprint(strings.Repeat("c", 200), channel))))
		r.flush()
	}
	kept := int64(liveHeap()-before) - 2*r.engine.DiskBytes() // the disk is in memory too
	if kept > 16*bound {
		t.Errorf("with all flushed, %d bytes are kept and %d counted", kept, r.engine.HeadBytes())
	}
	runtime.KeepAlive(r)
}

func TestNamesBeyondTheirBoundCountAsHeads(t *testing.T) {
	const bound = 1000
	r := newRig(t, Options{InheritedBytes: bound, BorrowedBytes: 1 << 20})
	r.write(sweep(1000, "kw")...)
	r.flush()
	if names := r.store.view.Load().head.Inherited(); names <= bound || r.engine.HeadBytes() != names-bound {
		t.Errorf("%d bytes of names were passed on, and %d are counted", names, r.engine.HeadBytes())
	}
	if r.engine.Drop(r.store.ID()); r.engine.HeadBytes() != 0 {
		t.Errorf("%d bytes are counted with no store", r.engine.HeadBytes())
	}
}

//stage:deadlines
func TestALongListOfChannelsCostsAScanNoMoreThanAShortOne(t *testing.T) {
	r := newRig(t, Options{ShareAfter: 1000})
	name := func(channel int) string { return fmt.Sprint(strings.Repeat("c", 100), 1000+channel) }
	wanted := at(seriesKey(14, 7, name(1)), 0, 2)
	r.write(append(sweep(20_000, name(0)), wanted)...)
	fastest := func(channels int) time.Duration {
		sel, least := keys.All(keys.Everything), time.Hour
		for i := range channels {
			sel.Channels = append(sel.Channels, name(channels-i))
		}
		for range 10 {
			began := time.Now()
			got, err := scan(r.store, sel)
			least = min(least, time.Since(began))
			must(t, err)
			expectPoints(t, got, []point{wanted})
		}
		return least
	}
	if short, long := fastest(1), fastest(1024); long > 20*short {
		t.Errorf("1,024 channels took %v, and one took %v", long, short)
	}
}

// Only between pieces can a scan yield its core, answer, or be cancelled.
func TestAScanThatPassesOverEverythingEndsItsPieces(t *testing.T) {
	wanted := at(seriesKey(14, 77_777, "other"), 0, 2)
	other := keys.All(keys.Everything)
	other.Channels = []string{"other"}
	for name, c := range map[string]struct {
		prepare func(*rig)
		sel     keys.Selection
	}{
		"other channels in memory": {func(*rig) {}, other},
		"other channels in a file": {(*rig).flush, other},
		"deleted points": {func(r *rig) {
			r.flush()
			deleted := keys.All(keys.Everything)
			deleted.Channels = []string{"kw"}
			r.delete(Deletion{Selection: deleted})
		}, keys.All(keys.Everything)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{ReachBytes: 32 << 10})
			r.write(append(sweep(100_000, "kw"), wanted)...)
			c.prepare(r)
			sc, err := r.store.Scan(c.sel)
			must(t, err)
			defer sc.Close()
			pieces := 0
			for last := false; !last; pieces++ {
				piece, err := sc.Next()
				must(t, err)
				last = piece.Last
			}
			if pieces < 20 {
				t.Errorf("%d pieces passed over 100,000 series", pieces)
			}
			got, err := scan(r.store, c.sel)
			must(t, err)
			expectPoints(t, got, []point{wanted})
		})
	}
}

// A node admits writes by their weight.
func TestAWriteTakesMemoryInProportionToItsWeight(t *testing.T) {
	r := newRig(t, Options{})
	piece := encode(sweep(10_000, strings.Repeat("c", 500)))
	r.store.Apply(r.next(), piece)
	if heads := r.engine.HeadBytes(); heads > 20*int64(piece.Weight()) {
		t.Errorf("a write that weighs %d bytes took %d of memory", piece.Weight(), heads)
	}
}
