package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
)

// hoard has the greatest value of each point that some stores hold, which is the latest.
type hoard map[keys.Key]float64

func (h hoard) has(key keys.Key, value float64) bool {
	own, held := h[key]
	return held && own >= value
}

// firstBeyond returns the first of its points that is not excused.
func (h hoard) firstBeyond(excused func(keys.Key, float64) bool) (first keys.Key, found bool) {
	for key, value := range h {
		if (!found || key.Less(first)) && !excused(key, value) {
			first, found = key, true
		}
	}
	return first, found
}

func (w *world) hoardOf(stores ...*store.Store) hoard {
	all := hoard{}
	for _, st := range stores {
		err := store.ErrHole
		for errors.Is(err, store.ErrHole) { // which leaves the damage out of the next scan
			err = all.add(st.ScanWhatIsLeft(keys.Space(keys.SpacePoints).Start))
		}
		w.complain(err)
	}
	return all
}

func (h hoard) add(scan *store.Scan, err error) error {
	if err != nil {
		return err
	}
	defer scan.Close()
	for piece := (store.Piece{}); !piece.Last && err == nil; scan.Unpaused() {
		piece, err = scan.Next()
		for records := chunk.NewReader(bytes.Join(piece.Parts, nil)); records.Next(); {
			times, values, _ := records.Block().Decode(nil, nil) // the scan has checked it
			for i, at := range times {
				key := keys.Key{Series: string(records.Series()), Time: at}
				h[key] = max(h[key], values[i])
			}
		}
	}
	return err
}

// custody holds a cluster to the rule that no point leaves a disk, unless it is deleted or three whole stores have it.
type custody struct {
	w    *world
	seen map[*machine]*stocktaking
}

// stocktaking is what a machine had when it was last looked at.
type stocktaking struct {
	stores     []storeMark
	all, whole hoard
	// wasWhole is from before its last fault, which the others cannot know of until struckUntil.
	wasWhole    hoard
	struckUntil time.Duration
}

type storeMark struct {
	*store.Store
	through uint64
	bytes   int64
	whole   bool
}

func (w *world) watchCustody() *custody {
	c := &custody{w: w, seen: map[*machine]*stocktaking{}}
	var look func()
	look = func() {
		c.check()
		w.after(200*time.Millisecond, look)
	}
	look()
	return c
}

// restart lets a fault change the disk of a machine, which is excused for what that takes.
func (c *custody) restart(m *machine, fault func(*machine)) {
	w := c.w
	if c.check(); m.process != nil {
		m.stop(true)
	}
	fault(m)
	files, err := store.Open(m.disk.Clone(), "points", w.shape.store)
	w.complain(err)
	c.seen[m] = &stocktaking{stores: []storeMark{{}}, all: w.hoardOf(files.All()...), wasWhole: c.seen[m].whole, struckUntil: w.now + time.Second}
	m.start()
}

func (c *custody) check() {
	w, before := c.w, map[*machine]hoard{}
	for _, m := range w.running() {
		var marks []storeMark
		for _, st := range m.node.Stores.All() {
			status := st.Status()
			marks = append(marks, storeMark{st, status.Through, status.Bytes, status.Whole && !st.IsAside()})
		}
		if c.seen[m] == nil {
			c.seen[m] = &stocktaking{}
		}
		if seen := c.seen[m]; !slices.Equal(marks, seen.stores) {
			before[m], seen.stores, seen.whole = seen.all, marks, w.hoardOf(storesOf(marks, true)...)
			seen.all = maps.Clone(seen.whole)
			for key, value := range w.hoardOf(storesOf(marks, false)...) {
				seen.all[key] = max(seen.all[key], value)
			}
		}
	}
	for _, m := range w.running() {
		if key, gone := before[m].firstBeyond(func(key keys.Key, value float64) bool {
			return c.seen[m].all.has(key, value) || c.copies(key, value) >= cluster.Copies || w.mayBeDeleted(value) || c.findsBeneath(m, key, value)
		}); gone {
			w.failf("%s has dropped %s, which %d whole stores hold", m, key, c.copies(key, before[m][key]))
		}
	}
}

// findsBeneath looks for a value in the lower layers of a store that is being filled, where an older part can cover it.
// The machine goes on owing it.
func (c *custody) findsBeneath(m *machine, key keys.Key, value float64) bool {
	found, span := hoard{}, keys.Span{Start: key, End: keys.Key{Series: key.Series, Time: key.Time + 1}}
	for _, st := range storesOf(c.seen[m].stores, false) {
		for index := range st.Through() {
			c.w.complain(found.add(st.ScanLayers(span, func(_, through uint64) bool { return through == index })))
		}
	}
	c.seen[m].all[key] = max(c.seen[m].all[key], found[key])
	return found.has(key, value)
}

func storesOf(marks []storeMark, whole bool) (stores []*store.Store) {
	for _, mark := range marks {
		if mark.whole == whole {
			stores = append(stores, mark.Store)
		}
	}
	return stores
}

func (c *custody) copies(key keys.Key, value float64) (count int) {
	for _, seen := range c.seen {
		if seen.whole.has(key, value) || c.w.now < seen.struckUntil && seen.wasWhole.has(key, value) {
			count++
		}
	}
	return count
}

func (w *world) mayBeDeleted(value float64) bool {
	return w.ledger.disturbed(value, w.ledger.values[int(value)].began)
}

// asideOn returns the points that some machines keep for an operator.
func (w *world) asideOn(machines ...*machine) hoard {
	var stores []*store.Store
	for _, m := range machines {
		stores = append(stores, slices.DeleteFunc(slices.Clone(m.node.Stores.All()), func(st *store.Store) bool { return !st.IsWrittenOff() })...)
	}
	return w.hoardOf(stores...)
}

// discardAll does what `aside discard --all` does.
func (w *world) discardAll() {
	for _, m := range w.running() {
		for _, aside := range m.node.Stores.Aside() {
			m.now(func() { m.node.Seats.Discard(aside.ID) })
		}
	}
}
