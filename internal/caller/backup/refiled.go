package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// A reading is refiled if it is sent under one named feeder and deleted under another. A backup reads the two
// at different moments, so it may have the reading on both or on neither. A read by meter has it as it was at one moment.

// Refiler puts such reads into a backup that has been copied and is yet to be finished.
type Refiler struct {
	Archive  *Archive
	Manifest *Manifest
	Movers   Movers
	// PerFeeder says that ids are, so that the empty feeder is like any other.
	PerFeeder bool
	// Read visits a meter's points on each of its feeders, and reports whether none can be missing.
	Read func(meter string, times turns.Times, visit Visitor) (whole bool, err error)
	// Moved counts the bytes that it has stored.
	Moved int64
	// deleted bounds the times that were deleted of each meter on each feeder.
	deleted map[keys.Series]turns.Times
	// atOnce replaces comparedAtOnce in tests.
	atOnce int
}

// Run takes what has been deleted and written since the copying began, and updates the manifest's parts.
func (r *Refiler) Run(ctx context.Context, removed, written []keys.Selection) (err error) {
	pairs := r.Movers.keysOf(slices.Collect(maps.Keys(r.Movers)))
	r.deleted = timesOf(pairs, removed)
	refiled := r.Movers.refiled(r.deleted, timesOf(pairs, written))
	for meters := r.Movers.inOrder(refiled); len(meters) > 0 && err == nil; {
		meters, err = r.replaceSome(ctx, meters, refiled)
	}
	return err
}

// refiled bounds the times at which each meter was deleted under one feeder and written under another.
func (m Movers) refiled(deleted, arrivals map[keys.Series]turns.Times) map[string]turns.Times {
	type departure struct {
		meter string
		times turns.Times
	}
	refiled, tried := map[string]turns.Times{}, map[departure]int{}
	for from, left := range deleted {
		alike := departure{from.Meter, left}
		if tried[alike]++; tried[alike] > 2 {
			continue // any feeder differs from one of the first two
		}
		for _, feeder := range m[from.Meter] {
			came := arrivals[keys.Series{Feeder: feeder, Meter: from.Meter}]
			if both := (turns.Times{From: max(left.From, came.From), To: min(left.To, came.To)}); feeder != from.Feeder && both.From < both.To {
				refiled[from.Meter] = both.Hull(cmp.Or(refiled[from.Meter], noTimes))
			}
		}
	}
	return refiled
}

// replaceSome does as much of the first meters as memory allows. It returns the rest, and leaves their remaining times in refiled.
func (r *Refiler) replaceSome(ctx context.Context, meters []string, refiled map[string]turns.Times) (rest []string, err error) {
	var change amendment
	feeders, done, reads := Movers{}, map[string]turns.Times{}, map[string]meterRead{}
	for rest = meters; len(rest) > 0 && len(change.added) < r.room(); rest = rest[1:] {
		meter := rest[0]
		read, err := r.readFirst(meter, refiled[meter])
		if err != nil {
			return nil, err
		}
		for key, value := range read.values {
			change.added = append(change.added, point{key, value})
		}
		feeders[meter], done[meter], reads[meter] = slices.Collect(maps.Keys(read.feeders)), read.times, read
		if end := refiled[meter].To; read.times.To < end {
			refiled[meter] = turns.Times{From: read.times.To, To: end}
			break
		}
	}
	slices.SortFunc(change.added, func(a, b point) int { return a.Compare(b.Key) })
	change.wanted = feeders.piecesOf(slices.Collect(maps.Keys(done)), done)
	change.revise = func(name keys.Series, at int64, old float64) (float64, bool) {
		read := reads[name.Meter]
		if at < read.times.From || read.times.To <= at || !r.isRefilable(name) {
			return old, true
		}
		_, found := read.values[keys.Key{Series: name.Key(), Time: at}]
		deleted := r.deleted[keys.Series{Feeder: name.Feeder, Meter: name.Meter}]
		moved := deleted.From <= at && at < deleted.To && !read.whole && read.hasCopy(name, at, old)
		return old, !read.whole && !found && !moved
	}
	moved, err := r.Archive.amend(ctx, r.Manifest, change)
	r.Moved += moved
	return rest, err
}

func (r *Refiler) room() int { return cmp.Or(r.atOnce, comparedAtOnce) }

// meterRead is what one read has found of a meter at some times.
type meterRead struct {
	times   turns.Times
	feeders map[string]bool
	values  map[keys.Key]float64
	whole   bool
}

// hasCopy reports whether any feeder has a point's reading, with the same value.
func (r meterRead) hasCopy(name keys.Series, at int64, value float64) bool {
	for name.Feeder = range r.feeders {
		if other, found := r.values[keys.Key{Series: name.Key(), Time: at}]; found && math.Float64bits(other) == math.Float64bits(value) {
			return true
		}
	}
	return false
}

var errCrowded = errors.New("too many points for one read")

// readFirst reads as many of the first times as memory allows. With ids per feeder, an id may be on every feeder.
func (r *Refiler) readFirst(meter string, times turns.Times) (read meterRead, err error) {
	for {
		read = meterRead{times: times, feeders: map[string]bool{}, values: map[keys.Key]float64{}}
		for _, feeder := range r.Movers[meter] {
			read.feeders[feeder] = true
		}
		seen := noTimes
		read.whole, err = r.Read(meter, times, func(name keys.Series, times []int64, values []float64) error {
			if !r.isRefilable(name) {
				return nil
			}
			read.feeders[name.Feeder] = true // it may have been refiled again
			series := name.Key()
			for i, at := range times {
				read.values[keys.Key{Series: series, Time: at}], seen = values[i], seen.Hull(turns.Times{From: at, To: at + 1})
			}
			if len(read.values) > r.room() && seen.From+1 < seen.To {
				return errCrowded
			}
			return nil
		})
		if !errors.Is(err, errCrowded) {
			return read, err
		}
		times.To = seen.From + int64(uint64(seen.To-seen.From)/2)
	}
}

// isRefilable leaves out the readings with no feeder, which are copied before they can leave. A delete may hand an exchange on to any feeder.
func (r *Refiler) isRefilable(name keys.Series) bool {
	return name.Feeder != "" || r.PerFeeder || keys.IsExchangeChannel(name.Channel)
}
