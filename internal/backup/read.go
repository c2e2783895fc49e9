package backup

import (
	"errors"
	"slices"

	"meterline/internal/batch"
	"meterline/internal/keys"
)

// writePoints is about the size of a restore's writes.
const writePoints = 1 << 18

// read checks a part's objects and, for Load, writes their points to the cluster.
func (j *job) read() error {
	x, err := j.index(j.Part.Index)
	if err != nil {
		return err
	}
	// A restore that is repeated passes over the bands that the cluster has.
	var held []fingerprint
	if j.Action == Load && len(j.Only) == 0 {
		if held, _, err = j.fingerprints(x); err != nil {
			return err
		}
	}
	for i, b := range x.Bands {
		if held != nil && held[i] == b.fingerprint() {
			j.result.Points += held[i].Points
			continue
		}
		for _, p := range b.Pieces {
			if !Wanted(j.Only, keys.Feeders(p.FirstFeeder, p.LastFeeder)) {
				continue
			}
			if err := j.readPiece(p, keys.Selection{Span: keys.Span(j.Part.Span), From: b.From, To: x.end(i)}); err != nil {
				return err
			}
		}
	}
	if len(j.Only) == 0 && j.result.Points != j.Part.Points {
		return damaged(j.folder+"/"+j.Part.Index, errors.New("its count of points is not the manifest's"))
	}
	return nil
}

// Wanted reports whether a span meets any of only, or that is empty.
func Wanted(only []Span, span keys.Span) bool {
	return len(only) == 0 || slices.ContainsFunc(only, func(s Span) bool { return span.Overlaps(keys.Span(s)) })
}

func (j *job) readPiece(p piece, bounds keys.Selection) error {
	data, err := j.get(p.Name, maxPieceBytes)
	if err != nil {
		return err
	}
	j.result.Moved += p.Bytes
	r, more := newPieceReader(data, bounds), true
	// advance moves on by one block, and reports whether its points are asked for.
	advance := func() bool {
		if more = r.next(); !more || len(j.Only) > 0 && !Wanted(j.Only, keys.Span{Start: keys.First(string(r.series)), End: keys.Key{Series: string(r.series), Time: keys.MaxTime}}) {
			return false
		}
		j.result.Points += int64(len(r.Times))
		return true
	}
	for more && err == nil {
		if err = j.pace(0); err != nil || j.Action == Check {
			advance()
			continue
		}
		err = j.Points.Write(j.ctx, func(points *batch.Builder) {
			for more && points.Len() < writePoints {
				if j.turn.Yield(); advance() {
					for i, t := range r.Times {
						points.Add(r.series, t, r.Values[i])
					}
				}
			}
		})
	}
	if err != nil {
		return err
	}
	if err := r.end(p.fingerprint); err != nil {
		return damaged(j.folder+"/"+p.Name, err)
	}
	return nil
}
