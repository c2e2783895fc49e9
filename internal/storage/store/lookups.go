package store

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// To look a scattered point up in the layers takes a page. That is too dear when all meters send some minutes again, or late, or when a
// lineage of heads begins in mid-period. So once the look-ups of a stretch of time have cost about as much, one pass reads it into a table.
const (
	// A look-up costs as much as the pass does for seriesPerLookUp.
	seriesPerLookUp = 32
	// A table has about tabledPerSeries points of each, if there is room. A pass decodes whole blocks, so fewer would be little cheaper.
	tabledPerSeries = 8
	// All tables may have half as much memory as Options.InheritedBytes.
	tabledPointBytes = 24
	// The second table is for while a replay passes from one stretch to the next.
	maxTables = 2
	// The stretch is chosen by timesSampled look-ups, of which one call gives an eighth at most.
	timesSampled = 256
)

// lookUps has a store's tables, and what decides when to make another.
type lookUps struct {
	// tables is replaced, and never changed. The newest is last.
	tables atomic.Pointer[[]*pointTable]

	mu sync.Mutex
	// count fades with each call of Age. times are those of the latest look-ups.
	count   int
	times   []int64
	reading bool
}

// pointTable has all that a view's layers held at some times. It never changes.
type pointTable struct {
	times                        window
	epoch, lastDeletion, through uint64
	// slots is an open-addressed hash table, with no slot for a hash of zero.
	slots []tabledPoint
	used  atomic.Bool
}

type tabledPoint struct {
	hash  uint64
	value float64
}

func hashOfSeries(series []byte) uint64 { return maphash.Bytes(pairSeeds[0], series) }

// hashOfPoint gives no two times of a series the same.
func hashOfPoint(series uint64, time int64) uint64 {
	hash := (series ^ uint64(time)) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>32) * 0xd6e8feb86659fd93
}

// slotOf returns the one that has a hash, or an empty one.
func (t *pointTable) slotOf(hash uint64) *tabledPoint {
	at, _ := bits.Mul64(hash, uint64(len(t.slots)))
	for ; t.slots[at].hash != hash && t.slots[at].hash != 0; at++ {
		if at == uint64(len(t.slots)-1) {
			at = math.MaxUint64
		}
	}
	return &t.slots[at]
}

// tabling is the tables that hold for a view.
type tabling []viewedTable

type viewedTable struct {
	*pointTable
	// later are the times of the layers that have come since. coversUnseen says that the head's lineage has seen all of those.
	later        []window
	coversUnseen bool
}

func (l *lookUps) all() []*pointTable {
	if tables := l.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}

func (l *lookUps) tablingOf(v *view) (tables tabling) {
	for _, t := range slices.Backward(l.all()) {
		if t.epoch != v.epoch || t.lastDeletion != v.lastDeletion {
			continue
		}
		viewed := viewedTable{pointTable: t, coversUnseen: t.through >= v.unseen.since}
		for _, each := range v.layersFrom(t.times.first) {
			if each.through > t.through {
				viewed.later = append(viewed.later, each.covered())
			}
		}
		tables = append(tables, viewed)
	}
	return tables
}

// find returns the layers' value for a key, if a table tells. late is as in a head.Unusual.
func (tables tabling) find(series []byte, time int64, late bool) (value float64, held, known bool) {
	for i := range tables {
		t := &tables[i]
		if !t.times.contains(time) || (late || !t.coversUnseen) && slices.ContainsFunc(t.later, func(w window) bool { return w.contains(time) }) {
			continue
		}
		if !t.used.Load() {
			t.used.Store(true)
		}
		hash := hashOfPoint(hashOfSeries(series), time)
		slot := t.slotOf(hash)
		return slot.value, slot.hash != 0, hash != 0
	}
	return 0, false, false
}

// noteLookUps takes the series that have just been looked up in a view's layers. It may begin a pass.
func (s *Store) noteLookUps(v *view, wanted []suspect) {
	l := &s.lookUps
	l.mu.Lock()
	for i := 0; i < len(wanted); i += 8*len(wanted)/timesSampled + 1 {
		l.times = append(l.times, wanted[i].Times[0])
	}
	l.times, l.count = slices.Delete(l.times, 0, max(len(l.times)-timesSampled, 0)), l.count+len(wanted)
	times, most := window{}, 0
	if !l.reading && len(v.holes) == 0 && l.count*seriesPerLookUp > v.series {
		times, most = s.chooseStretch(v)
	}
	if most > 0 {
		l.reading = true
	}
	if l.mu.Unlock(); most == 0 {
		return
	}
	pass := func() { l.add(s.readTable(v, times, most), v.series) }
	if start := s.engine.options.Go; start != nil {
		start(pass)
	} else {
		pass()
	}
}

// chooseStretch returns the times to read and the most points that they may have, or zero if no table would be worth its pass. It needs lookUps.mu.
func (s *Store) chooseStretch(v *view) (times window, most int) {
	l := &s.lookUps
	sampled := slices.Sorted(slices.Values(l.times))
	median := sampled[len(sampled)/2]
	perSeries, room := s.engine.tableRoom(s)
	var density float64
	for _, each := range v.layersFrom(median) {
		if covered := each.covered(); covered.contains(median) {
			density += each.points() / covered.length()
		}
	}
	// Replays go forward, so it begins at the earliest look-ups that are near.
	width := uint64(min(float64(perSeries*v.series)/density, 1<<epochBits))
	first := sampled[slices.IndexFunc(sampled, func(time int64) bool { return uint64(median-time) <= width/2 })]
	times = window{first, first + int64(min(width, uint64(keys.MaxTime-1-first)))}
	inside := len(slices.DeleteFunc(sampled, func(time int64) bool { return !times.contains(time) }))
	if l.count*inside/len(l.times)*seriesPerLookUp <= v.series || room < perSeries*v.series {
		l.count /= 2
		return times, 0
	}
	return times, min(2*tabledPerSeries*v.series, room)
}

// points estimates how many l has.
func (l *layer) points() float64 {
	if l.head != nil {
		_, points := l.head.Samples()
		return float64(points)
	}
	return float64(l.file.outline.Points) * float64(l.bytes) / float64(l.file.outline.Size)
}

// tableRoom returns how many points of each series a store's next table is to have, and how many the others leave room for.
func (e *Engine) tableRoom(wanting *Store) (perSeries, room int) {
	all, series := int(e.options.InheritedBytes/2/tabledPointBytes), 0
	room = all
	for _, s := range e.Stores() {
		tables := s.lookUps.all()
		if s == wanting {
			tables = tables[max(len(tables)+1-maxTables, 0):]
		}
		for _, t := range tables {
			room -= len(t.slots) * 2 / 3
		}
		series += s.view.Load().series
	}
	// A machine leads about a third of the ranges that it keeps.
	return min(max(3*all/maxTables/max(series, 1), 1), tabledPerSeries), room
}

// readTable returns nil if it fails, or finds too many points.
func (s *Store) readTable(v *view, times window, most int) *pointTable {
	sc := s.scanLayers(v, keys.Selection{Span: v.span, From: times.first, To: times.last + 1})
	if sc == nil {
		return nil
	}
	defer sc.Close()
	var all []tabledPoint
	var decoded run.Points
	r := &sc.reader
	if r.guard(func() error {
		for next, runs := r.runs.Next(), 0; next != nil && len(all) <= most; next, runs = r.runs.Next(), runs+1 {
			if decoded.Reset(); runs%256 == 0 && s.engine.options.GiveWay != nil {
				s.engine.options.GiveWay()
			}
			if err := decoded.Append(next); err != nil {
				return err
			}
			series, points := hashOfSeries(next.Series), decoded.Between(times.first, times.last+1)
			for i, time := range points.Times {
				all = append(all, tabledPoint{hashOfPoint(series, time), points.Values[i]})
			}
		}
		return r.runs.Err()
	}) != nil || len(all) > most {
		return nil
	}
	t := &pointTable{times: times, epoch: v.epoch, lastDeletion: v.lastDeletion, through: v.checkpoint, slots: make([]tabledPoint, len(all)*3/2+1)}
	for _, point := range all {
		slot := t.slotOf(point.hash)
		if slot.hash != 0 {
			return nil // one key would get the other's value
		}
		*slot = point
	}
	t.used.Store(true)
	return t
}

// add ends a pass over so many series. After one that has failed, the next must wait for more look-ups.
func (l *lookUps) add(t *pointTable, series int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reading, l.count, l.times = false, 0, nil; t == nil {
		l.count = -series / 4
		return
	}
	tables := l.all()
	l.tables.Store(new(append(slices.Clone(tables[max(len(tables)+1-maxTables, 0):]), t)))
}

func (l *lookUps) age() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count -= l.count / 16; len(l.all()) > 0 {
		l.tables.Store(new(slices.DeleteFunc(slices.Clone(l.all()), func(t *pointTable) bool { return !t.used.Swap(false) })))
	}
}
