package manifest

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, disk vfs.FS) *Manifest {
	t.Helper()
	m, err := Read(disk, ".")
	must(t, err)
	must(t, m.Settle())
	return m
}

func edit(n uint64) *Edit {
	span := keys.Feeders("1", "2")
	return &Edit{
		Dropped: []cluster.RangeID{cluster.RangeID((n + 2) % 5)},
		Stores: []Store{{
			ID: cluster.RangeID(n % 5), Span: span, Flushed: n, Clock: -1, Voters: 3,
			Layers: []Layer{{n, 7, span, 0, n, 0, 0, 0}}, Holes: []Hole{{span, 1, 2, 0, 0}},
		}},
	}
}

// sample returns a file of four edits, and the state that it holds.
func sample(t testing.TB) ([]byte, []Store) {
	disk := vfs.NewMemory()
	m := open(t, disk)
	for n := range uint64(4) {
		must(t, m.Commit(edit(n)))
	}
	file, err := vfs.ReadFile(disk, Name)
	must(t, err)
	return file, m.Stores()
}

func TestAFinishedDeleteLeavesNoNameInTheFile(t *testing.T) {
	deleting := Store{ID: 1, Deletions: []Deletion{{Selection: keys.Selection{Channels: []string{"dialysis"}}, Index: 7}}}
	for name, last := range map[string]*Edit{"retired": {Stores: []Store{{ID: 1, Retired: 7}}}, "dropped": {Dropped: []cluster.RangeID{1}}} {
		disk := vfs.NewMemory()
		m := open(t, disk)
		must(t, m.Commit(&Edit{Stores: []Store{deleting}}))
		must(t, m.Commit(last))
		file, err := vfs.ReadFile(disk, Name)
		if must(t, err); bytes.Contains(file, []byte("dialysis")) || len(open(t, disk).Stores()) != len(last.Stores) {
			t.Errorf("%s: the file has %q", name, bytes.Trim(file, "\x00"))
		}
	}
}

// Beside a hole no deletion retires, and each span of one is a record.
func TestAStoreWithOverAMillionDeletionsIsReadBack(t *testing.T) {
	const spans = 1<<20 + 1
	disk := vfs.NewMemory()
	must(t, open(t, disk).Commit(&Edit{Stores: []Store{{ID: 1, Deletions: make([]Deletion, spans)}}}))
	if m := open(t, disk); m.Damaged() || len(m.Stores()) != 1 || len(m.Stores()[0].Deletions) != spans {
		t.Errorf("it has %d stores; damaged: %v", len(m.Stores()), m.Damaged())
	}
}

func TestAFalseLengthAllocatesNothing(t *testing.T) {
	data := msgp.AppendArrayHeader(msgp.AppendString(msgp.AppendMapHeader(nil, 1), "stores"), math.MaxUint32)
	if edit := new(Edit); edit.decode(data) == nil || cap(edit.Stores) > 0 {
		t.Errorf("it has room for %d stores", cap(edit.Stores))
	}
}

func diskWith(t testing.TB, file []byte) *vfs.Memory {
	disk := vfs.NewMemory()
	must(t, vfs.WriteAtomic(disk, Name, file))
	return disk
}

func TestCrashLeavesTheOldStateOrTheNew(t *testing.T) {
	disk, rng := vfs.NewMemory(), rand.New(rand.NewPCG(1, 1))
	m := open(t, disk)
	var crashes []*vfs.Memory
	disk.SetHook(func(vfs.Op, string) error {
		crashes = append(crashes, disk.Clone())
		return nil
	})
	for n := range uint64(400) {
		before := m.Stores()
		must(t, m.Commit(edit(n)))
		for i, crashed := range append(crashes, disk.Clone()) {
			crashed.Crash(rng)
			got := open(t, crashed)
			if got.Damaged() || !reflect.DeepEqual(got.Stores(), m.Stores()) && (i == len(crashes) || !reflect.DeepEqual(got.Stores(), before)) {
				t.Fatalf("edit %d, crash %d: %v", n, i, got.Stores())
			}
		}
		crashes = nil
	}
	if m.sequence == 400 {
		t.Fatal("the file was never rewritten")
	}
}

// After a failed sync the edit is readable, though it is on no disk. A start that acts on it may delete files.
func TestWhatOpenReadsAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewMemory()
	m := open(t, disk)
	must(t, m.Commit(edit(0)))
	disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return errors.New("injected")
		}
		return nil
	})
	if m.Commit(edit(1)) == nil {
		t.Fatal("the sync did not fail")
	}
	disk.SetHook(nil)
	disk.Kill()
	read := open(t, disk).Stores()
	disk.Crash(rand.New(rand.NewPCG(1, 1)))
	if kept := open(t, disk).Stores(); len(read) != 2 || !reflect.DeepEqual(kept, read) {
		t.Errorf("read %v, and after a power cut %v", read, kept)
	}
}

func TestOneBadByteCostsNothing(t *testing.T) {
	file, want := sample(t)
	disk := diskWith(t, file)
	for offset := range int64(len(file)) {
		must(t, disk.Corrupt(Name, offset))
		if m, err := Read(disk, "."); err != nil || m.Damaged() || !reflect.DeepEqual(m.Stores(), want) {
			t.Fatalf("byte %d: %v", offset, err)
		}
		must(t, disk.Corrupt(Name, offset))
	}
}

func TestOneBadSectorCostsNothing(t *testing.T) {
	file, want := sample(t)
	for at := 0; at < len(file); at += 4096 {
		spoilt := slices.Clone(file)
		clear(spoilt[at:min(at+4096, len(file))])
		if m := open(t, diskWith(t, spoilt)); m.Damaged() || !reflect.DeepEqual(m.Stores(), want) {
			t.Fatalf("sector at %d: %v", at, m.Stores())
		}
	}
}

// tearing is a disk on which power fails at one of the syncs, and spoils every sector that was being written.
type tearing struct {
	vfs.FS
	vfs.File
	syncsLeft int
	dirty     [][2]int64
}

func (d *tearing) Open(name string) (_ vfs.File, err error) {
	d.File, err = d.FS.Open(name)
	return d, err
}

func (d *tearing) WriteAt(b []byte, at int64) (int, error) {
	d.dirty = append(d.dirty, [2]int64{at &^ 4095, (at + int64(len(b)) + 4095) &^ 4095})
	return d.File.WriteAt(b, at)
}

func (d *tearing) Sync() error {
	if d.syncsLeft--; d.syncsLeft >= 0 {
		d.dirty = nil
		return d.File.Sync()
	}
	for _, sectors := range d.dirty {
		_, _ = d.File.WriteAt(make([]byte, sectors[1]-sectors[0]), sectors[0])
	}
	return errors.New("power cut")
}

func TestAPowerCutThatSpoilsSectorsDuringAStartCostsNothing(t *testing.T) {
	file, want := sample(t)
	for syncs := 0; ; syncs++ {
		disk := diskWith(t, file)
		m, err := Read(&tearing{FS: disk, syncsLeft: syncs}, ".")
		must(t, err)
		err = m.Settle()
		if m := open(t, disk); m.Damaged() || !reflect.DeepEqual(m.Stores(), want) {
			t.Fatalf("cut at sync %d: %v", syncs, m.Stores())
		}
		if err == nil {
			return
		}
	}
}

func TestALostEditGivesTheStateBeforeIt(t *testing.T) {
	file, _ := sample(t)
	clear(file[2*sectorSize : 4*sectorSize])
	if m := open(t, diskWith(t, file)); !m.Damaged() || !reflect.DeepEqual(m.Stores(), edit(0).Stores) {
		t.Fatalf("got %v", m.Stores())
	}
	if m := open(t, diskWith(t, []byte("not a manifest"))); !m.Damaged() || len(m.Stores()) > 0 {
		t.Fatalf("got %v", m.Stores())
	}
}

func TestVersion1StaysReadable(t *testing.T) {
	file, err := os.ReadFile("testdata/version1.manifest")
	must(t, err)
	if _, want := sample(t); !reflect.DeepEqual(open(t, diskWith(t, file)).Stores(), want) {
		t.Fatal("the stores differ")
	}
}

func reseal(frame []byte) { order.PutUint32(frame[8:], crc32.Checksum(frame[12:], castagnoli)) }

func TestNewerVersionIsRefused(t *testing.T) {
	file, _ := sample(t)
	frame := cutFrame(file)
	order.PutUint32(frame[12:], version+1)
	reseal(frame)
	if _, err := Read(diskWith(t, file), "."); !errors.Is(err, format.ErrNewer) {
		t.Fatalf("got %v", err)
	}
}

func FuzzReplay(f *testing.F) {
	file, _ := sample(f)
	f.Add(cutFrame(file))
	f.Fuzz(func(t *testing.T, input []byte) {
		frame := append([]byte(nil), input...)
		if len(frame) >= headerSize {
			order.PutUint32(frame[24:], uint32(len(frame)-headerSize))
			reseal(frame)
		}
		if _, _, err := replay(append(frame, input...), func(*Edit) {}); err != nil && !errors.Is(err, format.ErrNewer) {
			t.Fatal(err)
		}
	})
}
