package backup

import (
	"context"
	"slices"

	"meterline/internal/points/keys"
)

// amendment changes a backup that has been copied and is yet to be finished.
// The parts keep their cursors, so it may change only points that have changed in the cluster since those.
type amendment struct {
	// wanted picks the pieces to store again. Those include any with the feeder and the time of an added point.
	wanted func(span keys.Span, from, to int64) bool
	// revise returns a point's new value, and whether it stays.
	revise func(name keys.Series, at int64, old float64) (float64, bool)
	// added ascend, and none has the key of a point that stays.
	added []point
}

type point struct {
	keys.Key
	value float64
}

// amend updates the manifest's parts, and returns the bytes that it has stored.
func (a *Archive) amend(ctx context.Context, m *Manifest, change amendment) (moved int64, err error) {
	for i := 0; i < len(m.Parts) && err == nil; i++ {
		if part := &m.Parts[i]; change.wanted(keys.Span(part.Span), keys.MinTime, keys.MaxTime) {
			task := Task{Action: Copy, Place: a.Place, Backup: m.ID, Part: *part}
			c := copier{job: &job{Worker: new(Worker), Task: &task, ctx: ctx, store: a.store, folder: part.Span.folder()}, spare: map[string]string{}}
			err = c.amend(part, change)
			moved += c.result.Moved
		}
	}
	return moved, err
}

func (c *copier) amend(part *Part, change amendment) error {
	x, err := c.index(part.Index)
	if err != nil {
		return err
	}
	differs := false
	for i, b := range x.Bands {
		if x.Bands[i].Pieces, err = c.amendBand(b.Pieces, keys.Selection{Span: keys.Span(part.Span), From: b.From, To: x.end(i)}, change); err != nil {
			return err
		}
		differs = differs || !slices.Equal(b.Pieces, x.Bands[i].Pieces)
	}
	if !differs {
		return nil
	}
	part.Holds = Join(slices.Concat(part.Holds, c.held.extents))
	return c.putIndex(part, x)
}

func (c *copier) amendBand(old []piece, bounds keys.Selection, change amendment) (pieces []piece, err error) {
	var w mergingWriter
	w.store = func(p piece, data []byte) (err error) {
		p.Name, err = c.putPiece(p, data, bounds.From, bounds.To)
		pieces = append(pieces, p)
		return err
	}
	for _, p := range change.added {
		if bounds.From <= p.Time && p.Time < bounds.To && bounds.Span.Contains(p.Key) {
			w.waiting = append(w.waiting, p)
		}
	}
	for _, p := range old {
		if feeders := keys.Feeders(p.FirstFeeder, p.LastFeeder); change.wanted(feeders, bounds.From, bounds.To) {
			err = c.revisePiece(p, bounds, change, &w)
		} else if err = w.flushBefore(feeders.Start); err == nil {
			pieces = append(pieces, p)
		}
		if err != nil {
			return nil, err
		}
	}
	err = w.flushBefore(keys.Everything.End)
	return pieces, err
}

func (c *copier) revisePiece(old piece, bounds keys.Selection, change amendment, w *mergingWriter) error {
	data, err := c.get(old.Name, maxPieceBytes)
	if err != nil {
		return err
	}
	c.spare[old.Name[idLength:]] = old.Name // in case it has none of the readings
	r := newPieceReader(data, bounds)
	for r.next() {
		series := string(r.series)
		name, _ := keys.ParseSeries(series) // the reader has checked it
		for i, at := range r.Times {
			var stays bool
			if r.Values[i], stays = change.revise(name, at, r.Values[i]); !stays {
				continue
			}
			if err := w.addBefore(keys.Key{Series: series, Time: at}); err != nil {
				return err
			}
			if err := w.add(r.series, r.Times[i:i+1], r.Values[i:i+1]); err != nil {
				return err
			}
		}
	}
	if err := r.end(old.fingerprint); err != nil {
		return damaged(c.folder+"/"+old.Name, err)
	}
	return w.flush()
}

// mergingWriter puts some ascending points among others.
type mergingWriter struct {
	pieceWriter
	waiting []point
}

func (w *mergingWriter) addBefore(key keys.Key) error {
	for ; len(w.waiting) > 0 && w.waiting[0].Less(key); w.waiting = w.waiting[1:] {
		p := w.waiting[0]
		if err := w.add([]byte(p.Series), []int64{p.Time}, []float64{p.value}); err != nil {
			return err
		}
	}
	return nil
}

func (w *mergingWriter) flushBefore(key keys.Key) error {
	if err := w.addBefore(key); err != nil {
		return err
	}
	return w.flush()
}
