package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"time"

	"meterline/internal/points/keys"
)

// clashLimits bound the memory of a clashGuard, to about 150 MB.
type clashLimits struct {
	// series is how many have a span. All points of any others wait.
	series int
	// keys is how many are compared in memory at once.
	keys int
	// firstCheck is a count of points, below the size of a batch, so that an early clash saves nothing.
	firstCheck int
}

var defaultClashLimits = clashLimits{series: 1 << 20, keys: 1 << 17, firstCheck: 1 << 17}

// clashGuard keeps a file's points from replacing one another.
//
// A point that is later or earlier than all others of its series cannot clash, and goes straight
// on. That is every point of most files. Any other waits on disk until it has been compared with
// a log of all points. Comparisons grow rarer as the log grows, so their cost stays in proportion.
//
// Unless ids are per feeder, a point with no feeder corrects its meter's reading on any feeder, so it clashes with those too.
// With unique ids, so does any point.
//
// Series are known by a hash. If two shared one, a sound file could be refused, but no clash be missed.
type clashGuard struct {
	sink   Sink
	limits clashLimits
	seed   maphash.Seed
	spans  map[uint64]*span
	// above is the series of the last line's points, which most lines repeat, and column the place in line.
	above        [maxColumnsAbove]knownSeries
	line, column int

	log, waiting           spool
	points, nextCheck      int
	feederless, withFeeder bool
	// While leadingCopies is set, the empty feeder counts as a feeder like any other.
	leadingCopies           bool
	idsPerFeeder, idsUnique func() bool
	// place is what the numbers of lines count.
	place string
}

const maxColumnsAbove = 64

type knownSeries struct {
	keys.Series
	hash   uint64
	feeder uint32
	span   *span
}

// span is the times of one series' points, and of those among them that wait.
type span struct{ all, waiting interval }

type interval struct{ first, last int64 }

var emptyInterval = interval{math.MaxInt64, math.MinInt64}

func (i interval) holds(at int64) bool { return i.first <= at && at <= i.last }

func (i *interval) extend(at int64) { i.first, i.last = min(i.first, at), max(i.last, at) }

func newClashGuard(sink Sink, limits clashLimits) *clashGuard {
	return &clashGuard{sink: sink, limits: limits, seed: maphash.MakeSeed(), spans: map[uint64]*span{}, nextCheck: limits.firstCheck, place: "line"}
}

func (g *clashGuard) find(line int, series *keys.Series) *knownSeries {
	if g.column++; line != g.line || g.column == maxColumnsAbove {
		g.line, g.column = line, 0
	}
	known := &g.above[g.column]
	if known.span == nil || known.Series != *series {
		if series.Feeder == "" && !g.leadingCopies {
			known.feeder, g.feederless = 0, true
		} else if series.Feeder != known.Feeder || series.Feeder == "" {
			known.feeder, g.withFeeder = g.hashFeeder(series.Feeder), true
		}
		known.Series, known.hash = *series, maphash.Comparable(g.seed, [2]string{series.Meter, series.Channel})
		if known.span = g.spans[known.hash]; known.span == nil && len(g.spans) < g.limits.series {
			known.span = &span{emptyInterval, emptyInterval}
			g.spans[known.hash] = known.span
		}
	}
	return known
}

func (g *clashGuard) hashFeeder(feeder string) uint32 {
	return uint32(maphash.String(g.seed, feeder)) | 1
}

func (g *clashGuard) add(line int, series *keys.Series, at int64, value float64) error {
	known := g.find(line, series)
	if g.points++; g.points == g.nextCheck {
		g.nextCheck *= 16
		if err := g.release(); err != nil {
			return err
		}
	}
	e := &entry{known.hash, known.feeder, at, math.Float64bits(value), line}
	g.log.add(e)
	if s := known.span; s != nil {
		if !s.all.holds(at) {
			s.all.extend(at)
			return g.sink(*series, at, value)
		}
		s.waiting.extend(at)
	}
	g.waiting.add(e, series.Feeder, series.Meter, series.Channel)
	return nil
}

// release passes on the points that wait, unless one of them clashes.
func (g *clashGuard) release() error {
	if len(g.waiting.recent) == 0 && g.waiting.size == 0 {
		return nil
	}
	err := g.compare(&g.log, map[pointKey]entry{}, func(e entry) bool {
		s := g.spans[e.series]
		return s == nil || s.waiting.holds(e.time)
	})
	found, clashed := errors.AsType[*clash](err)
	if err != nil && !clashed {
		return err
	}
	names := make([]string, 3)
	err = g.waiting.each(names, func(e entry) error {
		series := keys.Series{Feeder: names[0], Meter: names[1], Channel: names[2]}
		if !clashed {
			return g.sink(series, e.time, math.Float64frombits(e.bits))
		}
		if e == found.later {
			found.series = series
			return found
		}
		return nil
	})
	if clashed {
		return cmp.Or(err, error(found))
	}
	g.waiting.close()
	g.waiting = spool{}
	for _, s := range g.spans {
		s.waiting = emptyInterval
	}
	return err
}

type pointKey struct {
	series uint64
	time   int64
	feeder uint32
}

// someFeeder is no feeder's hash, as those are odd.
const someFeeder = 2

var errTooManyKeys = errors.New("too many keys for memory")

// compare returns a *clash if two wanted entries have one key and different values. If they
// do not fit in seen, it deals them out by key, and compares each part.
func (g *clashGuard) compare(entries *spool, seen map[pointKey]entry, wanted func(entry) bool) error {
	clear(seen)
	// One reading on very many feeders cannot be dealt out.
	first, divisible := pointKey{}, false
	unique, ofCopies := g.idsUnique != nil && g.idsUnique(), g.hashFeeder("")
	// meet compares an entry with the one under a feeder, and files it under another.
	meet := func(e entry, compared, filed uint32) error {
		if earlier, ok := seen[pointKey{e.series, e.time, compared}]; ok && earlier.bits != e.bits && g.areOneMeter(earlier, e) {
			return &clash{earlier: earlier, later: e, place: g.place}
		}
		seen[pointKey{e.series, e.time, filed}] = e
		return nil
	}
	err := entries.each(nil, func(e entry) error {
		if !wanted(e) {
			return nil
		}
		if key := (pointKey{e.series, e.time, 0}); len(seen) == 0 {
			first = key
		} else if divisible = divisible || key != first; divisible && len(seen) >= g.limits.keys {
			return errTooManyKeys
		}
		if unique && e.feeder != ofCopies {
			return meet(e, someFeeder, someFeeder)
		}
		err := meet(e, e.feeder, e.feeder)
		switch {
		case err != nil || !g.feederless || !g.withFeeder:
			return err
		case e.feeder == 0:
			return meet(e, someFeeder, 0)
		}
		return meet(e, 0, someFeeder)
	})
	if !errors.Is(err, errTooManyKeys) {
		return err
	}
	parts, seed := make([]spool, 64), maphash.MakeSeed()
	err = entries.each(nil, func(e entry) error {
		if wanted(e) {
			parts[maphash.Comparable(seed, pointKey{e.series, e.time, 0})%uint64(len(parts))].add(&e)
		}
		return nil
	})
	for i := range parts {
		if err == nil {
			err = g.compare(&parts[i], seen, func(entry) bool { return true })
		}
		parts[i].close()
	}
	return err
}

// areOneMeter takes entries of one id, of which one has no feeder unless they have the same or ids are unique.
func (g *clashGuard) areOneMeter(a, b entry) bool {
	return a.feeder == b.feeder || g.idsPerFeeder == nil || !g.idsPerFeeder()
}

func (g *clashGuard) close() {
	g.log.close()
	g.waiting.close()
}

// clash is two values for one key.
type clash struct {
	series         keys.Series
	earlier, later entry
	place          string
}

func (c *clash) Error() string {
	lines := fmt.Sprintf("%ss %d and %d give", c.place, c.earlier.line, c.later.line)
	if c.earlier.line == c.later.line {
		lines = fmt.Sprintf("%s %d gives", c.place, c.later.line)
	}
	switch {
	case c.earlier.feeder == c.later.feeder:
	case c.earlier.feeder == 0 || c.later.feeder == 0:
		lines += ", with and without a feeder,"
	default:
		lines += ", under two feeders while ids are unique,"
	}
	return fmt.Sprintf("%s meter %q, channel %q two values at %s: %v and %v; if a column tells them apart, pass it as --channel-column or --meter-column; "+
		"if the clocks went back, check --tz; if later rows correct earlier ones, pass --last-wins",
		lines, c.series.Meter, c.series.Channel, time.Unix(0, c.later.time).UTC().Format(time.RFC3339Nano),
		math.Float64frombits(c.earlier.bits), math.Float64frombits(c.later.bits))
}
