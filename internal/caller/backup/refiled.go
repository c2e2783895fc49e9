package backup

import (
	"cmp"
	"context"
	"maps"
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
	// Read visits a meter's points on each of its feeders, and reports whether none can be missing.
	Read func(meter string, times turns.Times, visit Visitor) (whole bool, err error)
	// Moved counts the bytes that it has stored.
	Moved int64
}

// Run takes what has been deleted and written since the copying began, and updates the manifest's parts.
func (r *Refiler) Run(ctx context.Context, removed, written []keys.Selection) (err error) {
	refiled := r.Movers.refiled(removed, written)
	for meters := r.Movers.inOrder(refiled); len(meters) > 0 && err == nil; {
		meters, err = r.replaceSome(ctx, meters, refiled)
	}
	return err
}

// refiled bounds the times at which each meter was deleted under one feeder and written under another.
func (m Movers) refiled(removed, written []keys.Selection) map[string]turns.Times {
	pairs, refiled := m.keysOf(slices.Collect(maps.Keys(m))), map[string]turns.Times{}
	arrivals := timesOf(pairs, written)
	for from, left := range timesOf(pairs, removed) {
		for _, feeder := range m[from.Meter] {
			came := arrivals[keys.Series{Feeder: feeder, Meter: from.Meter}]
			if both := (turns.Times{From: max(left.From, came.From), To: min(left.To, came.To)}); feeder != from.Feeder && both.From < both.To {
				refiled[from.Meter] = both.Hull(cmp.Or(refiled[from.Meter], noTimes))
			}
		}
	}
	return refiled
}

// replaceSome does as many of the first meters as memory allows, and returns the rest.
func (r *Refiler) replaceSome(ctx context.Context, meters []string, refiled map[string]turns.Times) (rest []string, err error) {
	type reading struct {
		keys.Series
		time int64
	}
	var change amendment
	read, whole, found := Movers{}, map[string]bool{}, map[reading]bool{}
	for rest = meters; len(rest) > 0 && len(found) < comparedAtOnce; rest = rest[1:] {
		meter := rest[0]
		read[meter] = slices.Clone(r.Movers[meter])
		if whole[meter], err = r.Read(meter, refiled[meter], func(name keys.Series, times []int64, values []float64) error {
			if !isRefilable(name) {
				return nil
			}
			if !slices.Contains(read[meter], name.Feeder) {
				read[meter] = append(read[meter], name.Feeder) // it has been refiled again
			}
			series := name.Key()
			for i, at := range times {
				change.added, found[reading{name, at}] = append(change.added, point{keys.Key{Series: series, Time: at}, values[i]}), true
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(change.added, func(a, b point) int { return a.Compare(b.Key) })
	change.wanted = read.piecesOf(meters[:len(meters)-len(rest)], refiled)
	change.revise = func(name keys.Series, at int64, old float64) (float64, bool) {
		times := refiled[name.Meter]
		return old, at < times.From || times.To <= at || !isRefilable(name) || !whole[name.Meter] && !found[reading{name, at}]
	}
	moved, err := r.Archive.amend(ctx, r.Manifest, change)
	r.Moved += moved
	return rest, err
}

// isRefilable leaves out the readings with no feeder, which are copied before they can leave. A delete may hand an exchange on to any feeder.
func isRefilable(name keys.Series) bool {
	return name.Feeder != "" || keys.IsExchangeChannel(name.Channel)
}
