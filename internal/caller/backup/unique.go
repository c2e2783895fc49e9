package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// With unique ids a write sets a reading on all its feeders. A backup reads those at different moments, so it may have the reading from before and from after.

// Unifier gives such readings one value, in a backup that has been copied and is yet to be finished.
type Unifier struct {
	Archive  *Archive
	Manifest *Manifest
	Points   Points
	Movers   Movers
	// Current returns each reading's distinct values in the cluster.
	Current func([]settle.Reading) (map[settle.Reading][]float64, error)
	// Moved counts the bytes that it has stored.
	Moved int64

	// changed bounds the times at which each mover has changed since it was copied.
	changed map[string]turns.Times
}

// comparedAtOnce bounds the readings in memory, unless they are one meter's.
const comparedAtOnce = 1 << 20

var errTooMany = errors.New("too many readings to compare at once")

// Run updates the manifest's parts.
func (u *Unifier) Run(ctx context.Context) error {
	if err := u.findChanges(ctx); err != nil || len(u.changed) == 0 {
		return err
	}
	return u.unify(ctx, u.Movers.inOrder(u.changed))
}

func (u *Unifier) findChanges(ctx context.Context) error {
	pairs := u.Movers.keysOf(slices.Collect(maps.Keys(u.Movers)))
	u.changed = map[string]turns.Times{}
	for _, part := range u.Manifest.Parts {
		if len(pairs.Near(keys.Span(part.Span))) == 0 {
			continue
		}
		changes, err := u.Archive.changesSince(ctx, u.Points, part)
		if err != nil {
			return err
		}
		for pair, times := range timesOf(pairs, changes) {
			u.changed[pair.Meter] = times.Hull(cmp.Or(u.changed[pair.Meter], noTimes))
		}
	}
	return nil
}

// changesSince covers what has changed in a part's keys since it was copied.
func (a *Archive) changesSince(ctx context.Context, points Points, part Part) ([]keys.Selection, error) {
	x, err := getIndex(ctx, a.store, part.Span.folder(), part.Index)
	if err != nil {
		return nil, err
	}
	changes, _, err := points.Changes(ctx, keys.Span(part.Span), x.Cursor)
	return changes, err
}

func readingOf(name keys.Series, at int64) settle.Reading {
	return settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at}
}

func (u *Unifier) unify(ctx context.Context, meters []string) error {
	values, err := u.clashes(ctx, meters)
	if errors.Is(err, errTooMany) {
		if err := u.unify(ctx, meters[:len(meters)/2]); err != nil {
			return err
		}
		return u.unify(ctx, meters[len(meters)/2:])
	} else if err != nil || len(values) == 0 {
		return err
	}
	current, err := u.Current(slices.Collect(maps.Keys(values)))
	if err != nil {
		return err
	}
	// A reading that has been deleted since keeps one of its values.
	for r, now := range current {
		if values[r] = now[0]; len(now) > 1 {
			delete(values, r) // it is from before the ids were declared
		}
	}
	moved, err := u.Archive.amend(ctx, u.Manifest, amendment{wanted: u.Movers.piecesOf(meters, u.changed), revise: func(name keys.Series, at int64, old float64) (float64, bool) {
		if value, isDue := values[readingOf(name, at)]; isDue && isJoined(name) {
			return value, true
		}
		return old, true
	}})
	u.Moved += moved
	return err
}

// clashes returns one value of each changed reading that the backup has with several.
func (u *Unifier) clashes(ctx context.Context, meters []string) (map[settle.Reading]float64, error) {
	changed := map[string]turns.Times{}
	for _, meter := range meters {
		changed[meter] = u.changed[meter]
	}
	seen, clashes := map[settle.Reading]uint64{}, map[settle.Reading]float64{}
	return clashes, u.Archive.EachBlock(ctx, u.Manifest, u.Movers.piecesOf(meters, u.changed), func(name keys.Series, times []int64, values []float64) error {
		if !isJoined(name) {
			return nil
		}
		from, _ := slices.BinarySearch(times, changed[name.Meter].From)
		to, _ := slices.BinarySearch(times, changed[name.Meter].To)
		for i := from; i < to; i++ {
			r, bits := readingOf(name, times[i]), math.Float64bits(values[i])
			if other, twice := seen[r]; twice && other != bits {
				clashes[r] = values[i]
			}
			seen[r] = bits
		}
		if len(seen) > comparedAtOnce && len(meters) > 1 {
			return errTooMany
		}
		return nil
	})
}

// isJoined leaves out the empty feeder, whose copies the survey after a restore drops.
func isJoined(name keys.Series) bool {
	return name.Feeder != "" && !keys.IsExchangeChannel(name.Channel)
}
