package store

import (
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// coldDisk maps files as zeros, and fills in only the bytes that have been awaited.
// A reader that touches any others, which on a real disk would be a fault, finds damage.
type coldDisk struct {
	vfs.FS
	waiting      bool
	reads, bytes int64
	readsInFront int
	// hang, if set, holds up reads until it is closed.
	hang chan struct{}
}

type coldFile struct {
	vfs.File
	disk   *coldDisk
	data   []byte
	cached []bool
}

func (d *coldDisk) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return &coldFile{File: file, disk: d}, err
}

func (f *coldFile) Map() ([]byte, error) {
	size, err := f.Size()
	f.data, f.cached = make([]byte, size), make([]bool, size)
	return f.data, err
}

func (f *coldFile) Cached(from, to int64) bool { return !slices.Contains(f.cached[from:to], false) }
func (f *coldFile) Request(_, _ int64)         {}

func (f *coldFile) Await(from, to int64) bool {
	if f.disk.hang != nil {
		<-f.disk.hang
	}
	if f.disk.reads, f.disk.bytes = f.disk.reads+1, f.disk.bytes+to-from; !f.disk.waiting {
		f.disk.readsInFront++
	}
	for i := from; i < to; i++ {
		f.cached[i] = true
	}
	_, err := f.ReadAt(f.data[from:to], from)
	return err == nil
}

// coldScan reopens the store with nothing in memory, and returns a scan that counts its waits.
func (r *rig) coldScan(sel keys.Selection) (sc *Scan, disk *coldDisk, waits *int) {
	disk, waits = &coldDisk{FS: r.disk}, new(int)
	e, err := Open(disk, storeDir, r.options)
	must(r, err)
	sc, err = e.Store(1).Scan(sel)
	must(r, err)
	sc.SetWaiter(func(wait func()) {
		before := disk.reads
		disk.waiting = true
		if wait(); disk.reads > before {
			*waits++
		}
		disk.waiting = false
	})
	return sc, disk, waits
}

// agedRig holds 12 days of 24 meters, in files of every width up to 16 days.
func agedRig(t *testing.T, o Options) *rig {
	r := newRig(t, o)
	for from := epoch - 24*hour*12; from < epoch; from += 96 * hour {
		r.store.Apply(r.next(), encode(feederReadings(1, 24, from, from+96*hour, 10*second)))
		r.flush()
	}
	return r
}

func agedPoints(meters []int, from, to int64) (points []point) {
	for _, meter := range meters {
		points = append(points, readings(seriesKey(1, meter, "kw"), from, to, 10*second)...)
	}
	return points
}

func firstMeters(n int) (meters []int) {
	for meter := range n {
		meters = append(meters, meter)
	}
	return meters
}

func TestAColdScanWaitsAsideAndOnlyTwice(t *testing.T) {
	r, old := agedRig(t, Options{}), epoch-200*hour
	for name, c := range map[string]struct {
		sel  keys.Selection
		want []point
	}{
		"meter":  {keys.All(keys.Meter("1", "7")), agedPoints([]int{7}, epoch-288*hour, epoch)},
		"feeder": {keys.Selection{Span: keys.Everything, From: old, To: old + hour}, agedPoints(firstMeters(24), old, old+hour)},
	} {
		sc, disk, waits := r.coldScan(c.sel)
		got, err := read(sc, c.sel)
		must(t, err)
		if expectPoints(t, got, c.want); *waits > 2 || disk.readsInFront > 0 {
			t.Errorf("%s: %d waits, and %d reads outside them", name, *waits, disk.readsInFront)
		}
	}
	sc, disk, _ := r.coldScan(keys.All(keys.Everything))
	defer sc.Close()
	var err error
	for err == nil {
		_, err = sc.Next()
	}
	if !errors.Is(err, io.EOF) || disk.readsInFront > 0 || disk.bytes > r.engine.DiskBytes() {
		t.Errorf("a whole scan gave %v, and read %d bytes of %d", err, disk.bytes, r.engine.DiskBytes())
	}
}

func TestAWriteDoesWithoutALookUpThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 4
		r, poll := newRig(t, Options{}), encode(feederReadings(1, 3, epoch, epoch+hour, hour))
		r.store.Apply(r.next(), poll)
		r.flush()
		disk := &coldDisk{FS: r.disk, hang: make(chan struct{})}
		r.options.Go = func(work func()) { go work() }
		e, err := Open(disk, storeDir, r.options)
		must(t, err)
		e.Store(1).ForgetNames()
		e.CheckReads(patience)
		answer := make(chan []uint32, 1)
		go func() { answer <- e.Store(1).Unregistered(poll) }()
		for range patience {
			if synctest.Wait(); len(answer) > 0 || e.CheckReads(patience) {
				t.Fatal("it gave up early")
			}
		}
		if !e.CheckReads(patience) || len(<-answer) != poll.Len() || len(e.Store(1).Unregistered(poll)) != poll.Len() {
			t.Error("while a read hangs, all meters must count as unknown")
		}
		close(disk.hang)
		if synctest.Wait(); e.CheckReads(patience) || len(e.Store(1).Unregistered(poll)) > 0 {
			t.Error("the files are not read again")
		}
	})
}
