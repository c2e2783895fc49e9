package backup

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// MayHideCorrections reports whether a reading's value on the empty feeder may be newer than that on a named one.
func (m *Manifest) MayHideCorrections() bool {
	unnamed := func(span Span) bool { return keys.Span(span).Overlaps(keys.EmptyFeeder) }
	return !m.beforeTurns && slices.ContainsFunc(m.Parts, func(part Part) bool {
		return part.Points > 0 && unnamed(part.Span) && (m.Compared.IsZero() || slices.ContainsFunc(part.Lost, unnamed))
	})
}

// A reading may get a feeder and a new value after the empty feeder has been copied. A restore would take that for a hidden correction.

// Untangler gives such readings as the cluster now has them, in a backup that has been copied and is yet to be finished.
type Untangler struct {
	Archive  *Archive
	Manifest *Manifest
	Points   Points
	// Feeders is as the directory lists them.
	Feeders func(meters []string) (map[string][]string, error)
	// Find is that of a settle.LookUp, and also returns its Lost.
	Find func([]settle.Reading, Movers, func(feeder string, r settle.Reading, value float64)) (keys.Spans, error)
	// Moved counts the bytes that it has stored.
	Moved int64
	// atOnce replaces comparedAtOnce in tests.
	atOnce int
}

// Run updates the manifest's parts.
func (u *Untangler) Run(ctx context.Context) error {
	for _, part := range u.Manifest.Parts {
		if part.Points == 0 || !keys.Span(part.Span).Overlaps(keys.EmptyFeeder) {
			continue
		}
		if err := u.untanglePart(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

func (u *Untangler) untanglePart(ctx context.Context, part Part) error {
	changes, err := u.Archive.changesSince(ctx, u.Points, part)
	if err != nil {
		return err
	}
	changed := func(span keys.Span, from, to int64) bool {
		span = span.Intersect(keys.EmptyFeeder)
		return !span.Empty() && slices.ContainsFunc(changes, func(s keys.Selection) bool { return s.From < to && from < s.To && s.Span.Overlaps(span) })
	}
	unnamed := map[settle.Reading]float64{}
	if err := u.Archive.EachBlock(ctx, &Manifest{Parts: []Part{part}}, changed, func(name keys.Series, times []int64, values []float64) error {
		if keys.IsExchangeChannel(name.Channel) || !changed(keys.Meter(name.Feeder, name.Meter), times[0], times[len(times)-1]+1) {
			return nil
		}
		for i, at := range times {
			unnamed[readingOf(name, at)] = values[i]
		}
		if len(unnamed) < cmp.Or(u.atOnce, comparedAtOnce) {
			return nil
		}
		defer clear(unnamed)
		return u.untangle(ctx, unnamed)
	}); err != nil {
		return err
	}
	return u.untangle(ctx, unnamed)
}

// untangle takes some of the backup's readings with no feeder.
func (u *Untangler) untangle(ctx context.Context, unnamed map[settle.Reading]float64) error {
	times, err := u.keepDeparted(unnamed)
	if err != nil || len(times) == 0 {
		return err
	}
	feeders, err := u.Feeders(slices.Collect(maps.Keys(times)))
	if err != nil {
		return err
	}
	named := Movers(settle.Named(feeders)).piecesOf(slices.Collect(maps.Keys(times)), times)
	holders, err := u.rivals(ctx, unnamed, named, feeders)
	if err != nil || len(holders) == 0 {
		return err
	}
	now, lost, err := u.stored(slices.Collect(maps.Keys(holders)), feeders)
	if err != nil {
		return err
	}
	maps.DeleteFunc(holders, func(_ settle.Reading, on []keys.Key) bool {
		return slices.ContainsFunc(on, func(key keys.Key) bool { return isAmong(lost, key) })
	})
	bare := onEmptyFeeder(unnamed).piecesOf(slices.Collect(maps.Keys(times)), times)
	moved, err := u.Archive.amend(ctx, u.Manifest, amendment{
		wanted: func(span keys.Span, from, to int64) bool { return named(span, from, to) || bare(span, from, to) },
		revise: func(name keys.Series, at int64, old float64) (float64, bool) {
			on, isTangled := holders[readingOf(name, at)]
			switch {
			case !isTangled:
				return old, true
			case name.Feeder == "": // if the reading has moved on again, this is all that the backup has of it
				return old, !slices.ContainsFunc(on, func(key keys.Key) bool { _, stays := now[key]; return stays })
			}
			value, stays := now[keys.Key{Series: name.Key(), Time: at}]
			return value, stays
		},
	})
	u.Moved += moved
	return err
}

// keepDeparted keeps the readings that have surely left the empty feeder, and bounds their times for each meter.
func (u *Untangler) keepDeparted(unnamed map[settle.Reading]float64) (map[string]turns.Times, error) {
	held, lost, err := u.stored(slices.Collect(maps.Keys(unnamed)), onEmptyFeeder(unnamed))
	times := map[string]turns.Times{}
	for r := range unnamed {
		if _, isHeld := held[keyOn("", r)]; isHeld || isAmong(lost, keyOn("", r)) {
			delete(unnamed, r)
		} else {
			times[r.Meter] = cmp.Or(times[r.Meter], noTimes).Hull(turns.Times{From: r.Time, To: r.Time + 1})
		}
	}
	return times, err
}

// rivals returns the backup's named keys of each reading that has another value at one of them.
// It adds to feeders any that a damaged directory has left out.
func (u *Untangler) rivals(ctx context.Context, unnamed map[settle.Reading]float64, wanted func(keys.Span, int64, int64) bool, feeders Movers) (map[settle.Reading][]keys.Key, error) {
	holders, differs := map[settle.Reading][]keys.Key{}, map[settle.Reading]bool{}
	err := u.Archive.EachBlock(ctx, u.Manifest, wanted, func(name keys.Series, times []int64, values []float64) error {
		for i, at := range times {
			r := readingOf(name, at)
			if bare, departed := unnamed[r]; departed && name.Feeder != "" {
				holders[r] = append(holders[r], keyOn(name.Feeder, r))
				if !slices.Contains(feeders[r.Meter], name.Feeder) {
					feeders[r.Meter] = append(feeders[r.Meter], name.Feeder)
				}
				differs[r] = differs[r] || math.Float64bits(bare) != math.Float64bits(values[i])
			}
		}
		return nil
	})
	maps.DeleteFunc(holders, func(r settle.Reading, _ []keys.Key) bool { return !differs[r] })
	return holders, err
}

func (u *Untangler) stored(readings []settle.Reading, feeders Movers) (values map[keys.Key]float64, lost keys.Spans, err error) {
	values = map[keys.Key]float64{}
	lost, err = u.Find(readings, feeders, func(feeder string, r settle.Reading, value float64) { values[keyOn(feeder, r)] = value })
	return values, lost, err
}

func keyOn(feeder string, r settle.Reading) keys.Key {
	return keys.Key{Series: keys.Series{Feeder: feeder, Meter: r.Meter, Channel: r.Channel}.Key(), Time: r.Time}
}

func onEmptyFeeder(readings map[settle.Reading]float64) Movers {
	feeders, empty := Movers{}, []string{""}
	for r := range readings {
		feeders[r.Meter] = empty
	}
	return feeders
}

func isAmong(spans keys.Spans, key keys.Key) bool {
	return slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains(key) })
}
