package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/head"
)

// Comparison is how a batch stands to a store. Its series are named by their ascending positions.
type Comparison struct {
	// Through is an index through which the store had been fed.
	Through uint64
	// Unregistered is what Store.Unregistered returns.
	Unregistered []uint32
	// Differing have a point for whose key the store has another value.
	Differing []uint32
	// Unknown could not be compared, for a hole or a failing disk.
	Unknown []uint32
	// Equal are the points that it has already, in order.
	Equal []Place
}

// Place is a point of a batch.
type Place struct {
	Series uint32
	Time   int64
}

// Compare orders places as their batch does.
func (p Place) Compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Series, other.Series), cmp.Compare(p.Time, other.Time))
}

// Compare takes a valid batch, and any goroutine may call it. It reads no file
// for a series' next reading, unless the head has not seen all that was written at that time.
func (s *Store) Compare(b batch.Batch) (c Comparison) {
	through := s.caughtUp()
	v := s.view.Load()
	c.Through = max(through, v.checkpoint)
	floor := v.unseen.last()
	for _, h := range v.holes {
		floor = max(floor, h.To-1)
	}
	if v.dropped || !b.Within(v.span) {
		floor = keys.MaxTime
	}
	var unknown strangers
	var wanted suspects
	var held head.Held
	tables := s.lookUps.tablingOf(v)
	v.head.FindUnusual(b, floor, func(u *head.Unusual) {
		if u.Stranger {
			unknown.add(u.Position, u.Series)
		}
		switch times := (window{u.Times[0], u.Times[len(u.Times)-1]}); {
		case v.mayLack(u.Series, times):
			c.Unknown = append(c.Unknown, u.Position)
		case !u.Late && !v.unseen.meets(times):
		case u.Held(&held) != nil:
			c.Unknown = append(c.Unknown, u.Position)
		default:
			for i, time := range u.Times {
				value, found, known := held.Values[i], held.Found[i], true
				if !found {
					value, found, known = tables.find(u.Series, time, u.Late)
				}
				if found && known {
					c.note(Place{u.Position, time}, u.Values[i], value)
				} else if !known && v.layersMayHave(time) {
					wanted.add(u, i)
				}
			}
		}
	})
	c.Unregistered = s.unheld(v, unknown)
	if len(wanted.list) > 0 {
		s.lookUp(v, &wanted, &c)
	}
	slices.Sort(c.Unknown)
	slices.Sort(c.Differing)
	slices.SortFunc(c.Equal, Place.Compare)
	c.Differing = slices.Compact(c.Differing)
	return c
}

func (c *Comparison) note(p Place, value, held float64) {
	if math.Float64bits(value) == math.Float64bits(held) {
		c.Equal = append(c.Equal, p)
	} else {
		c.Differing = append(c.Differing, p.Series)
	}
}

func (v *view) layersMayHave(time int64) bool {
	return slices.ContainsFunc(v.layersFrom(time), func(l *layer) bool { return l.covered().contains(time) })
}

// covered returns times that none of l's points is outside.
func (l *layer) covered() window {
	if l.head != nil {
		return window{l.head.Oldest(), l.head.Newest()}
	}
	return l.times
}

// mayLack reports whether some times of a series lie in a hole, or outside the view.
func (v *view) mayLack(series []byte, times window) bool {
	if v.dropped || string(series) < v.span.Start.Series || string(series) > v.span.End.Series {
		return true
	}
	return slices.ContainsFunc(v.holes, func(h Hole) bool {
		return h.From <= times.last && times.first < h.To && h.Span.Start.Series <= string(series) && string(series) <= h.Span.End.Series
	})
}

// suspects are copies of the points of a batch that the store's layers may have.
type suspects struct {
	list   []suspect
	names  []byte
	points run.Points
}

type suspect struct {
	position uint32
	series   []byte
	run.Points
}

// add takes a point of a series.
func (s *suspects) add(u *head.Unusual, i int) {
	if n := len(s.list); n == 0 || s.list[n-1].position != u.Position {
		s.names = append(s.names, u.Series...)
		s.list = append(s.list, suspect{position: u.Position, series: s.names[len(s.names)-len(u.Series):]})
	}
	s.points.Times, s.points.Values = append(s.points.Times, u.Times[i]), append(s.points.Values, u.Values[i])
	last, end := &s.list[len(s.list)-1], len(s.points.Times)
	last.Points = s.points.Cut(end-len(last.Times)-1, end)
}

func (s *suspect) times() window { return window{s.Times[0], s.Times[len(s.Times)-1]} }

// epochBits make about 20 hours. Series share a scan only if they begin and end within the same such stretches,
// or one reading from last year would have every other read a year of files.
const epochBits = 46

func byEpochs(a, b suspect) int {
	x, y := a.times(), b.times()
	return cmp.Or(cmp.Compare(x.first>>epochBits, y.first>>epochBits), cmp.Compare(x.last>>epochBits, y.last>>epochBits))
}

// lookUp adds to c what reading the suspects shows.
func (s *Store) lookUp(v *view, wanted *suspects, c *Comparison) {
	var all []uint32
	for _, each := range wanted.list {
		all = append(all, each.position)
	}
	var found Comparison
	if s.engine.unlessHung(func() {
		slices.SortStableFunc(wanted.list, byEpochs)
		for rest := wanted.list; len(rest) > 0; {
			n := 1
			for n < len(rest) && byEpochs(rest[0], rest[n]) == 0 {
				n++
			}
			s.compareInOneScan(rest[:n], &found)
			rest = rest[n:]
		}
		s.noteLookUps(v, wanted.list)
	}) {
		c.Differing, c.Equal, all = append(c.Differing, found.Differing...), append(c.Equal, found.Equal...), found.Unknown
	}
	c.Unknown = append(c.Unknown, all...)
}

// compareInOneScan takes suspects in key order.
func (s *Store) compareInOneScan(wanted []suspect, c *Comparison) {
	sel := keys.Selection{From: keys.MaxTime, To: keys.MinTime}
	for i := range wanted {
		times := wanted[i].times()
		sel.From, sel.To = min(sel.From, times.first), max(sel.To, times.last+1)
	}
	first, last := &wanted[0], &wanted[len(wanted)-1]
	sel.Span = keys.Span{Start: keys.Key{Series: string(first.series), Time: first.times().first}, End: keys.Key{Series: string(last.series), Time: last.times().last + 1}}
	differing, equal := len(c.Differing), len(c.Equal)
	sc := s.scanWhole(sel)
	if sc != nil {
		defer sc.Close()
	}
	if sc == nil || sc.reader.guard(func() error { return sc.reader.compare(wanted, c) }) != nil {
		c.Differing, c.Equal = c.Differing[:differing], c.Equal[:equal]
		for i := range wanted {
			c.Unknown = append(c.Unknown, wanted[i].position)
		}
	}
}

// scanWhole reads the layers, and returns nil if they may lack a selected point. Unlike Scan it goes by the times of holes.
func (s *Store) scanWhole(sel keys.Selection) *Scan {
	for {
		v := s.view.Load()
		if v.dropped || !v.span.Covers(sel.Span) ||
			slices.ContainsFunc(v.holes, func(h Hole) bool { return h.Span.Overlaps(sel.Span) && h.From < sel.To && sel.From < h.To }) {
			return nil
		}
		if sc := s.scanLayers(v, sel); sc != nil {
			sc.reader.skipping = true
			return sc
		}
	}
}

// scanLayers is startScan without the head. It counts as no read.
func (s *Store) scanLayers(v *view, sel keys.Selection) *Scan {
	sc := s.startScan(v, sel, everyLayer)
	if sc != nil {
		r := &sc.reader
		sc.store, r.layers = nil, slices.DeleteFunc(r.layers, func(l *layer) bool { return l == &r.live })
	}
	return sc
}

func (r *reader) compare(wanted []suspect, c *Comparison) (err error) {
	var held run.Points
	next := r.runs.Next()
	for i := range wanted {
		w := &wanted[i]
		if next != nil && bytes.Compare(next.Series, w.series) < 0 {
			if next, err = r.nextFrom(w.series); err != nil {
				return err
			}
		}
		for ; next != nil && bytes.Equal(next.Series, w.series); next = r.runs.Next() {
			at, _ := slices.BinarySearch(w.Times, next.First)
			if at == len(w.Times) || w.Times[at] > next.Last {
				continue
			}
			held.Reset()
			if err := held.Append(next); err != nil {
				return err
			}
			for ; at < len(w.Times) && w.Times[at] <= next.Last; at++ {
				if j, found := slices.BinarySearch(held.Times, w.Times[at]); found {
					c.note(Place{w.position, w.Times[at]}, w.Values[at], held.Values[j])
				}
			}
		}
	}
	return r.runs.Err()
}
