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
	// Movers has the feeders of each meter that has been on several named ones.
	Movers map[string][]string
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
	// Meters of the same feeders share their pieces.
	return u.unify(ctx, slices.SortedFunc(maps.Keys(u.changed), func(a, b string) int {
		return cmp.Or(slices.CompareFunc(u.Movers[a], u.Movers[b], keys.CompareIDs), keys.CompareIDs(a, b))
	}))
}

func (u *Unifier) keysOf(meters []string) (pairs keys.Spans) {
	for _, meter := range meters {
		for _, feeder := range u.Movers[meter] {
			pairs = append(pairs, keys.Meter(feeder, meter))
		}
	}
	slices.SortFunc(pairs, func(a, b keys.Span) int { return a.Start.Compare(b.Start) })
	return pairs
}

func (u *Unifier) findChanges(ctx context.Context) error {
	pairs := u.keysOf(slices.Collect(maps.Keys(u.Movers)))
	u.changed = map[string]turns.Times{}
	for _, part := range u.Manifest.Parts {
		if len(pairs.Near(keys.Span(part.Span))) == 0 {
			continue
		}
		x, err := getIndex(ctx, u.Archive.store, part.Span.folder(), part.Index)
		if err != nil {
			return err
		}
		changes, _, err := u.Points.Changes(ctx, keys.Span(part.Span), x.Cursor)
		if err != nil {
			return err
		}
		for _, change := range changes {
			for _, pair := range pairs.Near(change.Span) {
				name, _ := keys.ParseSeries(pair.Start.Series) // keysOf made it
				times := cmp.Or(u.changed[name.Meter], noTimes)
				u.changed[name.Meter] = times.Hull(turns.Times{From: change.From, To: change.To})
			}
		}
	}
	return nil
}

var noTimes = turns.Times{From: keys.MaxTime, To: keys.MinTime}

func readingOf(name keys.Series, at int64) settle.Reading {
	return settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at}
}

// piecesOf picks those that may have the meters' changed readings.
func (u *Unifier) piecesOf(meters []string) func(span keys.Span, from, to int64) bool {
	pairs, times := u.keysOf(meters), noTimes
	for _, meter := range meters {
		times = times.Hull(u.changed[meter])
	}
	return func(span keys.Span, from, to int64) bool {
		return from < times.To && times.From < to && len(pairs.Near(span)) > 0
	}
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
	wanted := u.piecesOf(meters)
	for i := range u.Manifest.Parts {
		if part := &u.Manifest.Parts[i]; len(values) > 0 && wanted(keys.Span(part.Span), keys.MinTime, keys.MaxTime) {
			if err := u.amend(ctx, part, wanted, values); err != nil {
				return err
			}
		}
	}
	return nil
}

// clashes returns one value of each changed reading that the backup has with several.
func (u *Unifier) clashes(ctx context.Context, meters []string) (map[settle.Reading]float64, error) {
	changed := map[string]turns.Times{}
	for _, meter := range meters {
		changed[meter] = u.changed[meter]
	}
	seen, clashes := map[settle.Reading]uint64{}, map[settle.Reading]float64{}
	return clashes, u.Archive.EachBlock(ctx, u.Manifest, u.piecesOf(meters), func(name keys.Series, times []int64, values []float64) error {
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

// amend keeps the part's cursor, since each point that it sets has changed after that.
func (u *Unifier) amend(ctx context.Context, part *Part, wanted func(span keys.Span, from, to int64) bool, values map[settle.Reading]float64) error {
	task := Task{Action: Copy, Place: u.Archive.Place, Backup: u.Manifest.ID, Part: *part}
	c := copier{job: &job{Worker: new(Worker), Task: &task, ctx: ctx, store: u.Archive.store, folder: part.Span.folder()}}
	x, err := c.index(part.Index)
	if err != nil {
		return err
	}
	for i, b := range x.Bands {
		x.Bands[i].Pieces = nil
		for _, p := range b.Pieces {
			amended := []piece{p}
			if wanted(keys.Feeders(p.FirstFeeder, p.LastFeeder), b.From, x.end(i)) {
				if amended, err = c.amendPiece(p, b.From, x.end(i), values); err != nil {
					return err
				}
			}
			x.Bands[i].Pieces = append(x.Bands[i].Pieces, amended...)
		}
	}
	if c.result.Moved == 0 {
		return nil
	}
	err = c.putIndex(part, x)
	u.Moved += c.result.Moved
	return err
}

func (c *copier) amendPiece(old piece, from, to int64, values map[settle.Reading]float64) (pieces []piece, err error) {
	data, err := c.get(old.Name, maxPieceBytes)
	if err != nil {
		return nil, err
	}
	c.spare = map[string]string{old.Name[idLength:]: old.Name} // in case it has none of the readings
	w := pieceWriter{store: func(p piece, data []byte) (err error) {
		p.Name, err = c.putPiece(p, data, from, to)
		pieces = append(pieces, p)
		return err
	}}
	r := newPieceReader(data, keys.Selection{Span: keys.Span(c.Part.Span), From: from, To: to})
	for r.next() {
		name, _ := keys.ParseSeries(r.series) // the reader has checked it
		for i, at := range r.Times {
			if value, isDue := values[readingOf(name, at)]; isDue && isJoined(name) {
				r.Values[i] = value
			}
		}
		if err := w.add(r.series, r.Times, r.Values); err != nil {
			return nil, err
		}
	}
	if err := r.end(old.fingerprint); err != nil {
		return nil, damaged(c.folder+"/"+old.Name, err)
	}
	err = w.flush()
	return pieces, err
}
