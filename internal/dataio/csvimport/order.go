package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"time"

	"meterline/internal/points/keys"
)

// maxFollowed bounds the series whose order is followed.
const maxFollowed = 2 << 20

var errTooManySeries = ambiguity{fmt.Errorf("the order of local times cannot be checked for over %d series; split the file by meter, or write each time with its offset", maxFollowed)}

// bySeries keeps a T for each series, which it knows by a hash.
type bySeries[T any] struct {
	all map[uint64]*T
	// last is that of lastSeries, which most rows repeat.
	last       *T
	lastSeries keys.Series
}

var seriesSeed = maphash.MakeSeed()

func (b *bySeries[T]) of(series keys.Series) (*T, error) {
	if b.last != nil && series == b.lastSeries {
		return b.last, nil
	}
	hash := maphash.Comparable(seriesSeed, series)
	if b.last, b.lastSeries = b.all[hash], series; b.last == nil {
		if len(b.all) == maxFollowed {
			return nil, errTooManySeries
		} else if b.all == nil {
			b.all = map[uint64]*T{}
		}
		b.last = new(T)
		b.all[hash] = b.last
	}
	return b.last, nil
}

// steps counts how often a time is later or earlier than the one before.
type steps struct{ forward, backward int32 }

func (s *steps) add(from, to int64) {
	if to > from {
		s.forward++
	} else if to < from {
		s.backward++
	}
}

// direction is 1 for oldest first, -1 for newest first, and 0 if the steps do not say.
func (s steps) direction() int { return cmp.Compare(s.forward, s.backward) }

// against counts those that go against the direction.
func (s steps) against() int { return int(min(s.forward, s.backward)) }

func (s steps) mixed() bool { return s.forward > 0 && s.backward > 0 }

// unordered allows for the few steps back that joined downloads and the clocks make. It only ever decides whether to ask.
func (s steps) unordered() bool { return 10*s.against() > int(s.forward+s.backward) }

// order is how each series runs through each hour that comes twice.
type order struct {
	series bySeries[run]
	hours  map[passKey]*crossing
	// all counts the steps of every series, but for those within such an hour.
	all steps
}

// run follows one series through the file.
type run struct {
	steps
	begun bool
	last  int64
	// in is set while the series is in an hour that comes twice.
	in *crossing
}

// crossing is the steps of a series into and out of an hour that comes twice, and those within it.
type crossing struct {
	edges, within steps
	rows          int
	// broken means that rows of other hours lie among its own.
	broken bool
}

// surveyOrder reads the whole file, since the head of a fleet's has only one row of each meter.
func (l *layout) surveyOrder(f source) (o *order, err error) {
	o = &order{hours: map[passKey]*crossing{}}
	f.reread(l).visit(func(r row) bool {
		if r.line >= l.firstLine && len(r.cells) >= l.minWidth {
			if at := (moment{}); l.readTime(&at, r.cells, "") == nil {
				err = o.add(l.sourceOf(r.cells), at, l.times.zone.zone)
			}
		}
		return err == nil
	})
	return o, err
}

func (o *order) add(source keys.Series, at moment, zone *time.Location) error {
	s, err := o.series.of(source)
	if err != nil {
		return err
	}
	var in *crossing
	if at.early != at.late {
		key := passKey{series: detached(source), change: clockChange(at, zone)}
		if in = o.hours[key]; in == nil {
			if in = new(crossing); len(o.hours) == maxFollowed {
				return errTooManySeries
			}
			o.hours[key] = in
		} else if in != s.in {
			in.broken = true
		}
		in.rows++
	}
	switch {
	case !s.begun:
	case in != nil && in == s.in:
		in.within.add(s.last, at.early)
	default:
		s.add(s.last, at.early)
		o.all.add(s.last, at.early)
		for _, edge := range []*crossing{s.in, in} {
			if edge != nil {
				edge.edges.add(s.last, at.early)
			}
		}
	}
	s.begun, s.last, s.in = true, at.early, in
	return nil
}

// clockChange is when the clocks went back, in Unix seconds.
func clockChange(at moment, zone *time.Location) int64 {
	change, _ := time.Unix(0, at.late).In(zone).ZoneBounds()
	return change.Unix()
}

var errNoOrder = errors.New("the rows are in no order that tells which is meant; sort them by time, or write each time with its offset")

// direction goes by the series' own rows around the hour, or else by those within it, or else by all other series.
func (o *order) direction(key passKey) (int, error) {
	c := o.hours[key]
	s, err := o.series.of(key.series)
	switch {
	case err != nil:
		return 0, err
	case c == nil || c.broken || c.edges.mixed() || s.unordered():
		return 0, errNoOrder
	case o.all.mixed():
		return cmp.Or(c.edges.direction(), c.within.direction()), nil
	}
	return cmp.Or(c.edges.direction(), c.within.direction(), o.all.direction()), nil
}
