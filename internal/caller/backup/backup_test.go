package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/points/batch"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/storage/objects"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// model is a cluster in memory: the bits of each value, by series and time.
type model map[string]map[int64]uint64

func (m model) put(series string, at int64, value float64) {
	if m[series] == nil {
		m[series] = map[int64]uint64{}
	}
	m[series][at] = math.Float64bits(value)
}

func (m model) remove(gone func(series string, at int64) bool) {
	for series, points := range m {
		if maps.DeleteFunc(points, func(at int64, _ uint64) bool { return gone(series, at) }); len(points) == 0 {
			delete(m, series)
		}
	}
}

func (m model) equal(other model) bool { return maps.EqualFunc(m, other, maps.Equal) }

// Scan cuts its runs anew each time, as compaction would.
func (m model) Scan(_ context.Context, selection keys.Selection, visit func(Run) error) ([]keys.Span, error) {
	for _, series := range slices.Sorted(maps.Keys(m)) {
		from, to := selection.Window([]byte(series))
		var all []int64
		for at := range m[series] {
			if from <= at && at < to {
				all = append(all, at)
			}
		}
		slices.Sort(all)
		for times := range slices.Chunk(all, 1+rand.IntN(4096)) {
			r := Run{Series: []byte(series), Times: times, Received: int64(len(times))}
			for _, at := range times {
				r.Values = append(r.Values, math.Float64frombits(m[series][at]))
			}
			if err := visit(r); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

func (model) Changes(_ context.Context, span keys.Span, _ string) ([]keys.Selection, string, error) {
	return []keys.Selection{keys.All(span)}, "", nil
}

func (m model) Write(_ context.Context, _ *Task, fill func(*batch.Builder)) error {
	var points batch.Builder
	fill(&points)
	for i := range points.Len() {
		series, at, value := points.Point(i)
		m.put(string(series), at, value)
	}
	return nil
}

func seriesOf(meter int) string {
	return keys.Series{Feeder: strconv.Itoa(meter / 4), Meter: strconv.Itoa(meter), Channel: "kw"}.Key()
}

const start, step = 1767225600e9, 10e9

func (m model) report(meters int, from, to int64) {
	for meter := range meters {
		for slot := from; slot < to; slot++ {
			m.put(seriesOf(meter), start+slot*step, float64(mix(uint64(slot<<8+int64(meter)))%251)/100)
		}
	}
}

func openArchive(t testing.TB, dir string) *Archive {
	a, err := Open(objects.Place{Path: dir})
	check(t, err)
	return a
}

func crewOf(w *Worker) *Crew {
	return &Crew{Machines: []string{"one"}, Do: func(ctx context.Context, _ string, task Task) (Result, error) { return w.Do(ctx, task) }}
}

// attempt does all of a backup but to finish it.
func attempt(ctx context.Context, a *Archive, w *Worker, bounds ...keys.Key) (m *Manifest, moved int64, err error) {
	m = &Manifest{Cluster: "c", Began: time.Unix(0, start).UTC(), FeederTag: "feeder", MeterTag: "meter", Settings: map[string]string{"retention": "0s"}}
	base, err := a.Begin(ctx, m, bounds)
	if err != nil {
		return nil, 0, err
	}
	results, err := crewOf(w).Run(ctx, Task{Action: Copy, Place: a.Place, Backup: m.ID, Base: base, Resumes: m.Resumes}, m.Parts)
	for i, result := range results {
		m.Parts[i], moved = result.Part, moved+result.Moved
	}
	return m, moved, err
}

func backUp(t testing.TB, a *Archive, from model, bounds ...keys.Key) (*Manifest, int64) {
	t.Helper()
	m, moved, err := attempt(t.Context(), a, &Worker{Points: from}, bounds...)
	check(t, err)
	check(t, a.Finish(t.Context(), m))
	return m, moved
}

func restore(ctx context.Context, a *Archive, number int) (model, error) {
	m, err := a.Choose(ctx, number)
	if err != nil {
		return nil, err
	}
	into := model{}
	_, err = crewOf(&Worker{Points: into}).Run(ctx, Task{Action: Load, Place: a.Place, Backup: m.ID}, m.Parts)
	return into, err
}

func mustRestore(t testing.TB, a *Archive, number int, want model) {
	t.Helper()
	got, err := restore(t.Context(), a, number)
	if check(t, err); !got.equal(want) {
		t.Fatalf("backup %d restores other points", number)
	}
}

func filesOf(t testing.TB, dir string) (names []string, bytes int64) {
	check(t, filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			names, bytes = append(names, name), bytes+info.Size()
		}
		return err
	}))
	return names, bytes
}

func TestEveryBackupRestoresWhatTheClusterHeld(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, a, live := rand.New(rand.NewPCG(seed, 0)), openArchive(t, t.TempDir()), model{}
			var bounds []keys.Key
			var slots int64
			previous, previousNumber := model(nil), 0
			for range 12 {
				more := random.Int64N(1500)
				live.report(1+random.IntN(8), slots, slots+more)
				slots += more
				series, at := seriesOf(random.IntN(8)), start+random.Int64N(slots+1)*step
				switch random.IntN(6) {
				case 0:
					live.put(series, at, math.Float64frombits(random.Uint64()))
				case 1:
					live.remove(func(s string, t int64) bool { return s == series && t >= at })
				case 2:
					live.remove(func(_ string, t int64) bool { return t < at })
				case 3:
					live.put(series, keys.MinTime, math.Copysign(0, -1))
					live.put(series, keys.MaxTime-1, math.NaN())
				case 4:
					ctx, kill := context.WithCancel(t.Context())
					left := random.IntN(30)
					_, _, _ = attempt(ctx, a, &Worker{Points: live, Pause: func() (time.Duration, error) {
						if left--; left < 0 {
							kill()
						}
						return 0, nil
					}}, bounds...)
					kill()
					live.remove(func(s string, _ int64) bool { return s == series })
				}
				for range random.IntN(4) {
					bounds = append(bounds, keys.Key{Series: seriesOf(random.IntN(8)), Time: start + random.Int64N(slots+1)*step})
				}
				slices.SortFunc(bounds, keys.Key.Compare)
				bounds = slices.Compact(bounds)
				m, _ := backUp(t, a, live, bounds...)
				check(t, a.Prune(t.Context(), m.ID, 2))
				if previous != nil {
					mustRestore(t, a, previousNumber, previous)
				}
				mustRestore(t, a, 0, live)
				previous, _ = restore(t.Context(), a, 0)
				previousNumber = m.ID.Number()
			}
		})
	}
}

func TestLaterBackupsStoreLittleAndStayCompact(t *testing.T) {
	dir, live := t.TempDir(), model{}
	a := openArchive(t, dir)
	live.report(4, 0, 100_000)
	live.put(seriesOf(5), start, 1)            // a dead meter
	live.put(seriesOf(6), start+1e18, 1)       // a wrong date
	live.remove(func(s string, t int64) bool { // a late one
		return s == seriesOf(1) && t > start+99_900*step
	})
	_, whole := backUp(t, a, live)
	live.report(4, 99_900, 105_000)
	if _, moved := backUp(t, a, live); moved > whole/15 {
		t.Errorf("a twentieth more points took %d bytes, after %d", moved, whole)
	}
	live.put(seriesOf(2), start+77, 9)
	if _, moved := backUp(t, a, live); moved > whole/2 {
		t.Errorf("a late point took %d bytes, after %d", moved, whole)
	}

	often, live := t.TempDir(), model{}
	var m *Manifest
	for slot := int64(0); slot < 4000; slot += 100 {
		live.report(8, slot, slot+100)
		m, _ = backUp(t, openArchive(t, often), live)
	}
	check(t, openArchive(t, often).Prune(t.Context(), m.ID, 1))
	_, once := backUp(t, openArchive(t, t.TempDir()), live)
	if names, bytes := filesOf(t, often); len(names) > 6 || bytes > once*5/4+2000 {
		t.Errorf("40 small backups left %d bytes in %d files, where one takes %d", bytes, len(names), once)
	}
}

func TestLargeBandIsCutIntoPieces(t *testing.T) {
	dir, live, random := t.TempDir(), model{}, rand.New(rand.NewPCG(1, 1))
	for meter := range 20_000 {
		live.put(seriesOf(meter)+strings.Repeat("x", 500), start, random.Float64())
	}
	backUp(t, openArchive(t, dir), live)
	if names, _ := filepath.Glob(dir + "/parts/*/*.points"); len(names) != 2 {
		t.Errorf("10 MB went into %d pieces", len(names))
	}
	mustRestore(t, openArchive(t, dir), 0, live)
}

func TestEarlierOfTwoBackupsGivesWay(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), model{}
	live.report(4, 0, 10)
	first, _ := backUp(t, a, live)
	second, _, err := attempt(t.Context(), a, &Worker{Points: live})
	check(t, err)
	if err := a.Prune(t.Context(), first.ID, 1); !errors.Is(err, ErrInvalid) {
		t.Errorf("pruning beside a later backup: %v", err)
	}
	if _, err := restore(t.Context(), a, 0); !errors.Is(err, ErrUnfinished) || !strings.Contains(err.Error(), "ask for number 1") {
		t.Errorf("restoring an unfinished backup: %v", err)
	}
	backUp(t, a, live)
	if err := a.Finish(t.Context(), second); !errors.Is(err, ErrInvalid) {
		t.Errorf("finishing after a later backup: %v", err)
	}
	mustRestore(t, a, 0, live)
}

func TestEachKindOfChangeToAnOldBandIsNoticed(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), model{}
	live.report(2, 0, 3000)
	one, two := live[seriesOf(0)], live[seriesOf(1)]
	for _, change := range []func(){
		func() {},
		func() { one[start] ^= 1 },
		func() { one[start], one[start+step] = one[start+step], one[start] },
		func() { one[start], two[start] = two[start], one[start] },
		func() { one[start+1] = one[start]; delete(one, start) },
		func() { live[seriesOf(2)] = two; delete(live, seriesOf(1)) },
	} {
		change()
		backUp(t, a, live)
		mustRestore(t, a, 0, live)
	}
}

// The second backup may still be removing what only the first holds.
func TestBackupReusesNothingFromBeforeItsBase(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), model{}
	live.report(2, 0, 10)
	first, _ := backUp(t, a, live)
	second, _ := backUp(t, a, model{})
	folder := second.Parts[0].Span.folder()
	check(t, a.store.Remove(t.Context(), folder+"/"+second.Parts[0].Index))
	backUp(t, a, live)
	names, err := a.store.List(t.Context(), folder)
	check(t, errors.Join(err, a.remove(t.Context(), folder, nil, names, func(name string) bool { return storedUpTo(name, first.ID) })))
	mustRestore(t, a, 0, live)
}

func TestPruneLeavesOtherFilesAlone(t *testing.T) {
	a := openArchive(t, t.TempDir())
	m, _ := backUp(t, a, model{})
	names := []string{"notes", "backups/notes", "parts/notes", m.Parts[0].Span.folder() + "/notes"}
	for _, name := range names {
		check(t, a.store.Put(t.Context(), name, nil))
	}
	check(t, a.Prune(t.Context(), m.ID, 1))
	for _, name := range names {
		_, err := a.store.Get(t.Context(), name, 0, func([]byte) error { return nil })
		check(t, err)
	}
}

func TestRateBoundsATask(t *testing.T) {
	j := &job{Worker: new(Worker), Task: &Task{Rate: 1000}, ctx: t.Context()}
	began := time.Now()
	for range 30 {
		check(t, j.pace(10))
	}
	if took := time.Since(began); took < 200*time.Millisecond {
		t.Errorf("300 bytes at 1,000 a second took %s", took)
	}
}

func TestCrewGoesOnWithoutBadMachines(t *testing.T) {
	parts := make([]Part, 70_000)
	for i := range parts {
		parts[i].Points = int64(i)
	}
	var used sync.Map
	var all sync.WaitGroup
	crew := Crew{Patience: time.Minute, Near: func(p Part) []string { return []string{fmt.Sprint(p.Points % 3000)} }}
	for i := range 3000 {
		crew.Machines = append(crew.Machines, fmt.Sprint(i))
	}
	all.Add(len(crew.Machines))
	crew.Do = func(_ context.Context, machine string, task Task) (Result, error) {
		if _, again := used.LoadOrStore(machine, true); !again {
			all.Done()
			all.Wait() // so all work at once, or the test hangs
		}
		if strings.HasSuffix(machine, "50") {
			return Result{}, errors.New("down")
		}
		return Result{Points: task.Part.Points}, nil
	}
	results, err := crew.Run(t.Context(), Task{}, parts)
	check(t, err)
	for i := range parts {
		if results[i].Points != int64(i) {
			t.Fatalf("part %d has the result of %d", i, results[i].Points)
		}
	}
	crew.Patience, crew.Do = 0, func(context.Context, string, Task) (Result, error) { return Result{}, fs.ErrClosed }
	if _, err := crew.Run(t.Context(), Task{}, parts[:1]); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("a part that always fails: %v", err)
	}
}

const fixture = "testdata/format1"

var writeFixture = flag.Bool("write-fixture", false, "write "+fixture+", which must not exist")

func fixturePoints(number int) model {
	live := model{}
	live.report(2, 0, 1100)
	live.put(keys.Series{Meter: "no feeder", Channel: "é"}.Key(), keys.MinTime, math.Inf(-1))
	live.put(seriesOf(9), keys.MaxTime-1, math.Float64frombits(0x7ff8000000000123))
	if number == 2 {
		live.report(2, 1100, 2300)
	}
	return live
}

func TestBackupsOfFormat1Restore(t *testing.T) {
	a := openArchive(t, fixture)
	for number := 1; number <= 2; number++ {
		if *writeFixture {
			backUp(t, a, fixturePoints(number), keys.Meter("0", "0").Start, keys.Key{Series: seriesOf(9), Time: 5})
		}
		mustRestore(t, a, number, fixturePoints(number))
	}
}

func TestAnyDamageIsRefusedByName(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(fixture)))
	a := openArchive(t, dir)
	names, _ := filesOf(t, dir)
	for _, name := range names {
		sound, err := os.ReadFile(name)
		check(t, err)
		flipped := slices.Clone(sound)
		flipped[len(sound)/2] ^= 4
		for _, data := range [][]byte{flipped, sound[:len(sound)-1], nil, append(slices.Clone(sound), 0), sound} {
			check(t, os.WriteFile(name, data, 0o600))
			_, first := restore(t.Context(), a, 1)
			_, second := restore(t.Context(), a, 2)
			if err := errors.Join(first, second); slices.Equal(data, sound) {
				check(t, err)
			} else if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), filepath.Base(name)) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func sealed(text string) []byte { return []byte(text + checksum([]byte(text)) + "\n") }

func TestNewerFormatIsNotTakenForDamage(t *testing.T) {
	a := openArchive(t, t.TempDir())
	check(t, a.store.Put(t.Context(), "backups/00000001-00000000.finished", sealed(magic+" 4\n?\n")))
	_, restoring := a.Choose(t.Context(), 0)
	_, adding := a.Begin(t.Context(), new(Manifest), nil)
	for _, err := range []error{restoring, adding} {
		if !errors.Is(err, format.ErrNewer) || errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
	}
}

func addFixtures(f *testing.F, pattern string, unwrap func([]byte) []byte) {
	names, _ := filepath.Glob(fixture + pattern)
	for _, name := range names {
		data, err := os.ReadFile(name)
		check(f, err)
		f.Add(unwrap(data))
	}
}

func roundTrip[D document](t *testing.T, data []byte, first, second D) {
	if decode(data, first) == nil {
		if check(t, decode(encode(first), second)); !slices.Equal(encode(first), encode(second)) {
			t.Fatal("it changes when it is stored again")
		}
	}
}

// The fuzzers mend the checksums, to get past them.
func FuzzDocument(f *testing.F) {
	for _, pattern := range []string{"/backups/*", "/parts/*/*.index"} {
		addFixtures(f, pattern, func(data []byte) []byte { return data[:len(data)-65] })
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		roundTrip(t, sealed(string(data)), new(Manifest), new(Manifest))
		roundTrip(t, sealed(string(data)), new(index), new(index))
		_, _ = new(Task).UnmarshalMsg(data)
		_, _ = DecodeOutcome(data)
	})
}

func FuzzPiece(f *testing.F) {
	addFixtures(f, "/parts/*/*.points", func(data []byte) []byte {
		data, err := decompressor().DecodeAll(data, nil)
		check(f, err)
		return data
	})
	f.Fuzz(func(t *testing.T, data []byte) {
		mendBlocks(data)
		for _, packed := range [][]byte{data, compressor().EncodeAll(data, nil)} {
			r, w := newPieceReader(packed, keys.All(allPoints)), new(pieceWriter)
			var copied fingerprint
			w.store = func(p piece, packed []byte) error {
				again := newPieceReader(packed, keys.All(allPoints))
				for again.next() {
				}
				copied.merge(again.seen)
				return again.end(p.fingerprint)
			}
			for r.next() {
				check(t, w.add(r.series, r.Times, r.Values))
			}
			if check(t, w.flush()); copied != r.seen {
				t.Fatal("its points change when they are stored again")
			}
		}
	})
}

func mendBlocks(data []byte) {
	for records := chunk.NewReader(data); records.Next(); {
		b := records.Block()
		binary.LittleEndian.PutUint32(b[len(b)-4:], crc32.Checksum(b[:len(b)-4], crc32.MakeTable(crc32.Castagnoli)))
	}
}
