package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// entry is one entry of a range's log.
type entry struct {
	points     []point
	deletions  []Deletion
	checkpoint bool
	right      cluster.RangeID // of a split
	span       keys.Span       // of the range, after this entry
}

// keeper follows the logs at its own pace, and suffers faults unless it is the first.
type keeper struct {
	disk   *vfs.Memory
	engine *Engine
	// harmed says that its disk has been damaged or full, so holes may appear unasked.
	harmed, forgetful bool
}

// world is the logs of some ranges, and keepers that must all agree with them.
type world struct {
	t        *testing.T
	rng      *rand.Rand
	options  Options
	logs     [][]entry // by range id; a right half's log starts as a copy of its parent's
	keepers  []*keeper
	now      int64
	written  int
	deleting bool
	// bothLanes has long merges go on between the steps of brief ones.
	bothLanes bool
}

const storeDir = "points"

func newWorld(t *testing.T, seed uint64) *world {
	rng := rand.New(rand.NewPCG(seed, 0))
	w := &world{t: t, rng: rng, now: epoch, logs: [][]entry{nil, {{span: keys.Everything}}}}
	w.options = Options{
		BlockPoints: 2 << rng.IntN(8), PageBytes: 1 << rng.IntN(12), PieceBytes: 1 << rng.IntN(12),
		FillBytes: 1 << rng.IntN(18), StepPoints: 1 << (8 + rng.IntN(10)), OpenFiles: 1 + rng.IntN(20),
		ShareAfter: 1 + int(seed%2)*100, SlicePoints: 1, TilePoints: 3, TiledSeries: 1, ReachBytes: 1 << (seed % 21),
	}
	for range 3 {
		k := &keeper{disk: vfs.NewMemory()}
		k.engine = w.open(k.disk)
		k.engine.Create(1, keys.Everything)
		w.keepers = append(w.keepers, k)
	}
	return w
}

func (w *world) open(disk *vfs.Memory) *Engine {
	e, err := Open(disk, storeDir, w.options)
	must(w.t, err)
	return e
}

func (w *world) randomSeries() string {
	if w.rng.IntN(20) == 0 {
		return string(keys.AppendDirectoryEntry(nil, seriesKey(1, w.rng.IntN(4), "")))
	}
	return seriesKey(w.rng.IntN(3), w.rng.IntN(3), []string{"kw", "v"}[w.rng.IntN(2)])
}

// randomTime favours a coarse grid, so that keys are often written again.
func (w *world) randomTime() int64 {
	switch w.rng.IntN(30) {
	case 0:
		return []int64{keys.MinTime, keys.MaxTime - 1, -1, 0, w.now + 50_000*hour}[w.rng.IntN(5)]
	case 1, 2, 3:
		return epoch - w.rng.Int64N(10)*100*hour
	case 4, 5, 6, 7, 8, 9:
		return epoch + w.rng.Int64N(20)*hour/4
	}
	return w.now - w.rng.Int64N(12)*hour/4
}

func (w *world) randomKey() keys.Key {
	if w.rng.IntN(2) == 0 {
		return keys.First(w.randomSeries())
	}
	return keys.Key{Series: w.randomSeries(), Time: w.randomTime()}
}

func (w *world) randomPoints(span keys.Span) []point {
	var points []point
	for range 1 + w.rng.IntN(8) {
		series, time, n := w.randomSeries(), w.randomTime(), 1
		if time > 0 && time <= w.now && w.rng.IntN(8) == 0 {
			n = 1 + w.rng.IntN(100)
		}
		for i := range n {
			w.written++
			p := at(series, time-int64(i)*hour/8, float64(w.written)/[]float64{1, 10, 1000, 7}[w.rng.IntN(4)])
			if series[0] == keys.SpaceDirectory {
				p = at(series, 0, 0)
			}
			if span.Contains(p.key) {
				points = append(points, p)
			}
		}
	}
	return points
}

func (w *world) randomDeletion(index uint64) Deletion {
	d := Deletion{Selection: w.randomSelection(keys.Everything), Index: index}
	if w.rng.IntN(3) == 0 {
		d.Selection, d.Lazy = keys.Selection{Span: keys.Everything, From: keys.MinTime, To: w.randomTime()}, true
	}
	return d
}

func (w *world) skip(s *Store, index uint64) {
	var missed []Deletion
	for _, e := range w.logs[s.id][:index+1] {
		missed = append(missed, e.deletions...)
	}
	s.Skip(index, w.logs[s.id][index].span, missed...)
}

// lacksDeletion reports whether another keeper may have applied a deletion to s's keys that s has not.
func (w *world) lacksDeletion(s *Store) bool {
	status := s.Status()
	return slices.ContainsFunc(w.logs, func(log []entry) bool {
		return slices.ContainsFunc(log[min(int(status.Through)+1, len(log)):], func(e entry) bool {
			return e.deletions != nil && e.span.Overlaps(status.Span)
		})
	})
}

func (w *world) randomRange() cluster.RangeID   { return cluster.RangeID(1 + w.rng.IntN(len(w.logs)-1)) }
func (w *world) last(id cluster.RangeID) uint64 { return uint64(len(w.logs[id]) - 1) }

func (w *world) commit() {
	id := w.randomRange()
	e := entry{span: w.logs[id][w.last(id)].span}
	switch roll, key := w.rng.IntN(40), w.randomKey(); {
	case roll < 2 && len(w.logs) < 6 && e.span.Start.Less(key) && key.Less(e.span.End):
		e.right = cluster.RangeID(len(w.logs))
		w.logs = append(w.logs, append(slices.Clone(w.logs[id]), entry{span: keys.Span{Start: key, End: e.span.End}}))
		e.span.End = key
	case w.deleting && roll > 36:
		for range 1 + roll%2 {
			e.deletions = append(e.deletions, w.randomDeletion(w.last(id)+1))
		}
	case roll < 14:
		e.checkpoint = true
		w.now += []int64{0, 0, 0, 1, 1, 30}[w.rng.IntN(6)] * hour
	default:
		e.points = w.randomPoints(e.span)
	}
	w.logs[id] = append(w.logs[id], e)
	w.follow(w.keepers[0], id, 1)
	if s := w.keepers[1].engine.Store(id); s != nil && w.rng.IntN(4) > 0 {
		w.follow(w.keepers[1], id, 2)
	}
}

// follow gives a store its next entries, as a replica does.
func (w *world) follow(k *keeper, id cluster.RangeID, n int) {
	s := k.engine.Store(id)
	for index := s.Status().Through + 1; index <= w.last(id) && n > 0; index, n = index+1, n-1 {
		switch e := w.logs[id][index]; {
		case e.right != 0:
			s.Split(index, e.span.End, e.right)
		case e.deletions != nil:
			s.Delete(index, e.deletions...)
		case e.checkpoint:
			s.Checkpoint(index)
		case len(e.points) > 0:
			s.Apply(index, encode(e.points))
			fallthrough
		default:
			s.Advance(index)
		}
	}
}

// check compares a scan with the log. A key must have the value that it had at
// Through or, since copied history may run ahead, a later one.
func (w *world) check(k *keeper, s *Store, sel keys.Selection) {
	w.t.Helper()
	status := s.Status()
	got, err := scan(s, sel)
	if errors.Is(err, ErrHole) && (k.harmed || len(status.Holes) > 0) && len(s.Status().Holes) > 0 {
		return
	}
	must(w.t, err)
	sel.Span = sel.Span.Intersect(status.Span)
	w.checkComparison(k, s, sel, got)
	then, later := model{}, map[point]bool{}
	for _, e := range w.logs[s.id][:status.Through+1] {
		then.apply(e.points)
		then.delete(e.deletions)
	}
	if k == w.keepers[0] {
		expectPoints(w.t, got, then.selected(sel))
		return
	}
	for _, log := range w.logs[1:] {
		for _, e := range log[min(int(status.Through)+1, len(log)):] {
			for _, p := range e.points {
				later[p] = true
			}
		}
	}
	for _, p := range got {
		if later[p] {
			then[p.key] = p.bits
		}
	}
	expectPoints(w.t, got, then.selected(sel))
}

// checkAll reads all of a store but its holes.
func (w *world) checkAll(k *keeper, s *Store) {
	w.t.Helper()
	spans := []keys.Span{s.Status().Span}
	for _, h := range s.Status().Holes {
		var rest []keys.Span
		for _, span := range spans {
			for _, side := range around(h.Span) {
				if part := span.Intersect(side); !part.Empty() {
					rest = append(rest, part)
				}
			}
		}
		spans = rest
	}
	for _, span := range spans {
		w.check(k, s, keys.All(span))
	}
}

func (w *world) randomSelection(span keys.Span) keys.Selection {
	sel := keys.All(span)
	if key := w.randomKey(); span.Contains(key) {
		sel.Span.Start = key
	}
	if key := w.randomKey(); w.rng.IntN(2) == 0 && sel.Span.Start.Less(key) {
		sel.Span.End = key
	}
	if a, b := w.randomTime(), w.randomTime(); w.rng.IntN(2) == 0 {
		sel.From, sel.To = min(a, b), max(a, b)
	}
	if w.rng.IntN(4) == 0 {
		sel.Channels = []string{"v"}
	}
	return sel
}

// checkReopened holds a restarted engine to what the old one had promised.
func (w *world) checkReopened(k, reopened *keeper) {
	for _, old := range k.engine.Stores() {
		promised, s := old.Status(), reopened.engine.Store(old.id)
		if promised.Flushed == 0 || k.forgetful {
			continue
		}
		if s == nil || s.Status().Flushed < promised.Flushed {
			w.t.Fatalf("%s was flushed through %d, but not after a crash", old.id, promised.Flushed)
		}
		if now := s.Status(); promised.Whole && !k.harmed && !now.Whole {
			w.t.Fatalf("%s was whole, but has holes %v after a crash", old.id, now.Holes)
		}
	}
	for _, s := range reopened.engine.Stores() {
		status := s.Status()
		if status.Through != status.Flushed || status.Flushed > 0 && status.Span != w.logs[s.id][status.Flushed].span {
			w.t.Fatalf("%s reopened in a state that it never had: %+v", s.id, status)
		}
		w.checkAll(reopened, s)
	}
}

// withCrashes runs work, and checks the power failing before some of its disk steps.
func (w *world) withCrashes(k *keeper, oneIn int, work func() error) {
	k.disk.SetHook(func(op vfs.Op, _ string) error {
		if op.Mutates() && w.rng.IntN(oneIn) == 0 {
			crashed := &keeper{disk: k.disk.Clone(), harmed: k.harmed}
			crashed.disk.Crash(w.rng)
			crashed.engine = w.open(crashed.disk)
			w.checkReopened(k, crashed)
		}
		return nil
	})
	err := work()
	k.disk.SetHook(nil)
	if !k.harmed || !errors.Is(err, syscall.ENOSPC) {
		must(w.t, err)
	}
}

func (w *world) fill(k *keeper, s *Store, from *keeper, maxPieces int) error {
	holes := s.Status().Holes
	if len(holes) == 0 || from == k {
		return nil
	}
	f := s.Fill(holes[w.rng.IntN(len(holes))])
	need := f.Need()
	need.Partly = true
	err := copyNeed(f, need, from.engine, maxPieces)
	if (from != w.keepers[0] || w.lacksDeletion(s)) && (errors.Is(err, ErrHole) || errors.Is(err, ErrNotCovered)) {
		return nil
	}
	return err
}

// fillWhileChanging lets the world move on in the middle of a copy.
func (w *world) fillWhileChanging(k *keeper, s *Store, crashOneIn int) {
	holes := s.Status().Holes
	if len(holes) == 0 {
		return
	}
	h, engine := holes[0], k.engine
	f := s.Fill(h)
	sc, err := w.keepers[0].engine.ScanForCopy(f.Need())
	if w.lacksDeletion(s) && errors.Is(err, ErrHole) {
		return
	}
	must(w.t, err)
	defer sc.Close()
	err = f.Expect(*sc.Part(), sc.Shape())
	for last := false; !last && err == nil; {
		piece, scanErr := sc.Next()
		must(w.t, scanErr)
		if w.rng.IntN(4) == 0 {
			if w.step(crashOneIn); k.engine != engine {
				return
			}
		}
		last, err = piece.Last, f.Add(slices.Concat(piece.Parts...), piece.Covered)
	}
	if err = errors.Join(err, f.Close()); !errors.Is(err, ErrHoleGone) && !errors.Is(err, syscall.ENOSPC) {
		must(w.t, err)
	}
}

func (w *world) harm(k *keeper) {
	k.harmed = true
	files := k.disk.Files()
	if len(files) == 0 {
		return
	}
	name := files[w.rng.IntN(len(files))]
	k.forgetful = k.forgetful || !strings.HasSuffix(name, segmentSuffix)
	content, err := vfs.ReadFile(k.disk, name)
	must(w.t, err)
	switch roll := w.rng.IntN(10); {
	case roll == 0 && strings.HasSuffix(name, segmentSuffix):
		must(w.t, k.disk.Remove(name))
	case roll == 1:
		free, total, err := k.disk.Space()
		must(w.t, err)
		k.disk.SetCapacity(total - free + w.rng.Int64N(2000))
	case len(content) > 0:
		must(w.t, k.disk.Corrupt(name, w.rng.Int64N(int64(len(content)))))
	}
}

func (w *world) step(crashOneIn int) {
	k, id := w.keepers[w.rng.IntN(len(w.keepers))], w.randomRange()
	s, faulty := k.engine.Store(id), k != w.keepers[0]
	if s != nil {
		s.SetOrder(cluster.Order((slices.Index(w.keepers, k) + w.written/500) % 4))
		s.ageArrangement()
	}
	background := func(step func() (bool, error)) {
		w.withCrashes(k, crashOneIn, func() (err error) {
			for n := w.rng.IntN(6); n >= 0 && err == nil; n-- {
				_, err = step()
			}
			return err
		})
	}
	switch roll := w.rng.IntN(100); {
	case roll < 30:
		w.commit()
	case roll < 42:
		background(k.engine.Flush)
	case roll < 54 && w.bothLanes:
		k.engine.HurryPurges()
		background(func() (bool, error) { return k.engine.CompactIn(w.rng.IntN(2) == 0) })
	case roll < 54:
		background(k.engine.Compact)
	case roll < 56:
		background(k.engine.Scrub)
	case s == nil:
		w.skip(k.engine.Create(id, w.logs[id][w.last(id)].span), w.last(id))
	case roll < 64:
		w.check(k, s, w.randomSelection(s.Status().Span))
	case roll < 66:
		w.checkAll(k, s)
	case !faulty:
		if key, ok := s.SplitKey(roll%2 == 0); ok && (!s.Status().Span.Contains(key) || key == s.Status().Span.Start) {
			w.t.Fatalf("split key %s is not inside %s", key, s.Status().Span)
		}
	case roll < 74:
		w.follow(k, id, 1+w.rng.IntN(20))
	case roll < 77:
		if through := s.Status().Through; through < w.last(id) {
			index := through + 1 + w.rng.Uint64N(w.last(id)-through)
			w.skip(s, index)
		}
	case roll < 90:
		w.withCrashes(k, crashOneIn, func() error { return w.fill(k, s, w.keepers[w.rng.IntN(3)], 1+w.rng.IntN(40)) })
	case roll < 92:
		w.fillWhileChanging(k, s, crashOneIn)
	case roll < 93:
		k.engine.Drop(id)
	case roll < 95:
		w.restart(k)
	case roll < 97 || k != w.keepers[2]:
		k.disk.SetCapacity(1 << 40)
	default:
		w.harm(k)
	}
}

func (w *world) restart(k *keeper) {
	if w.rng.IntN(3) == 0 {
		k.disk.Kill()
	} else {
		k.disk.Crash(w.rng)
	}
	old := *k
	k.engine = w.open(k.disk)
	w.checkReopened(&old, k)
	for _, s := range k.engine.Stores() {
		if s.id != 1 && s.Status().Through == 0 {
			k.engine.Drop(s.id)
		}
	}
}

// heal ends the faults, and requires every keeper to become whole and exact, with no file to spare.
func (w *world) heal() {
	for _, k := range w.keepers {
		k.disk.SetCapacity(1 << 40)
		for id := cluster.RangeID(1); int(id) < len(w.logs); id++ {
			if k.engine.Store(id) == nil {
				w.skip(k.engine.Create(id, w.logs[id][w.last(id)].span), w.last(id))
			}
			w.follow(k, id, math.MaxInt)
		}
		drain(w.t, k.engine.Scrub)
		drain(w.t, k.engine.Scrub)
		for _, s := range k.engine.Stores() {
			for len(s.Status().Holes) > 0 {
				must(w.t, w.fill(k, s, w.keepers[0], math.MaxInt))
			}
		}
		for _, aside := range k.engine.Aside() {
			k.engine.Drop(aside.ID)
		}
		k.engine.HurryPurges()
		settle(w.t, k.engine)
		used := map[uint64]bool{}
		for _, s := range k.engine.Stores() {
			if !s.Status().Whole {
				w.t.Fatalf("%s is not whole: %+v", s.id, s.Status())
			}
			w.checkAll(k, s)
			if s.Status().Purging != 0 || k.engine.TaintedFiles() > 0 {
				w.t.Fatalf("%s has not been purged: %+v", s.id, s.Status())
			}
			for _, l := range s.view.Load().layers {
				used[l.file.number] = true
			}
		}
		for _, name := range k.disk.Files() {
			if number, ok := parseFileName(strings.TrimPrefix(name, storeDir+"/")); ok && !used[number] {
				w.t.Fatalf("%s was left behind", name)
			}
		}
	}
}

// runWorlds tries some seeds, or as many as $METERLINE_STORE_SEEDS says.
func runWorlds(t *testing.T, seeds, steps, crashOneIn int, deleting bool) {
	if n, err := strconv.Atoi(os.Getenv("METERLINE_STORE_SEEDS")); err == nil {
		seeds = n
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, uint64(seed))
			w.deleting = deleting
			for range steps {
				w.step(crashOneIn)
			}
			w.heal()
		})
	}
}

func TestRandomOperationsAgreeWithTheLog(t *testing.T) { runWorlds(t, 30, 800, 200, false) }

func TestCrashAtEveryDiskStep(t *testing.T) { runWorlds(t, 8, 150, 1, false) }

func TestRandomOperationsWithDeletionsAgreeWithTheLog(t *testing.T) { runWorlds(t, 30, 800, 100, true) }
