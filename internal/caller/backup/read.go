package backup

import (
	"errors"
	"slices"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// writePoints is about the size of a restore's writes.
const writePoints = 1 << 18

// read checks a part's objects and, for Load, writes their points to the cluster.
func (j *job) read() error {
	x, err := j.index(j.Part.Index)
	if err != nil {
		return err
	}
	for _, span := range j.Only {
		j.only = append(j.only, keys.Span(span))
	}
	j.only = j.only.Disjoint()
	slice, _ := j.Part.Slice.Get()
	// A restore that is repeated passes over the bands that the cluster has.
	var held []fingerprint
	if j.Action == Load && len(j.Only) == 0 {
		if held, _, err = j.fingerprints(x, slice.timesIn(x)...); err != nil {
			return err
		}
	}
	var all tally
	if all.extents, err = j.startSample(); err != nil {
		return err
	}
	for i, b := range x.Bands {
		if !slice.has(i) {
			continue
		}
		if held != nil && held[i] == b.fingerprint() {
			all.points += held[i].Points
			continue
		}
		for _, p := range b.Pieces {
			if !j.wants(keys.Feeders(p.FirstFeeder, p.LastFeeder)) {
				continue
			}
			if j.Action == Count && x.end(i) <= j.Oldest {
				continue
			}
			if j.Action == Count && j.Oldest <= b.From && len(j.Only) == 0 || j.trusts(p) {
				all.points += p.Points
				continue
			}
			found, err := j.readPiece(p, b.From, x.end(i))
			if err != nil {
				return err
			}
			all.merge(found)
			j.result.Moved += p.Bytes
		}
	}
	if j.Action != Count && len(j.Only) == 0 && j.Part.Slice.IsZero() && all.points != j.Part.Points {
		return damaged(j.folder+"/"+j.Part.Index, errors.New("its count of points is not the manifest's"))
	}
	j.result.Points, j.result.Extents = all.points, Join(all.extents)
	return nil
}

// Wanted reports whether a span meets any of only, or that is empty.
func Wanted(only []Span, span keys.Span) bool {
	return len(only) == 0 || slices.ContainsFunc(only, func(s Span) bool { return span.Overlaps(keys.Span(s)) })
}

// wants is Wanted for the task, which asks it of every block.
func (j *job) wants(span keys.Span) bool { return len(j.Only) == 0 || len(j.only.Near(span)) > 0 }

// readPiece checks a piece of the band between two times, and sums up the points that are asked for.
func (j *job) readPiece(p piece, from, to int64) (found tally, err error) {
	data, err := j.get(p.Name, maxPieceBytes)
	if err != nil {
		return found, err
	}
	r, more := newPieceReader(data, keys.Selection{Span: keys.Span(j.Part.Span), From: from, To: to}), true
	// advance moves on by one block, and reports whether its points are asked for.
	advance := func() bool {
		if more = r.next(); !more || len(j.Only) > 0 && !j.wants(keys.Span{Start: keys.First(string(r.series)), End: keys.Key{Series: string(r.series), Time: keys.MaxTime}}) {
			return false
		}
		times := r.Times
		if j.Action == Count {
			expired, _ := slices.BinarySearch(times, j.Oldest)
			times = times[expired:]
		}
		if len(times) > 0 {
			found.add(r.series, times)
		}
		if !j.OnlyReadings.IsZero() && keys.HoldsExchanges(r.series) {
			j.result.Exchanged = j.OnlyReadings
			return false
		}
		return true
	}
	for more && err == nil {
		if err = j.pace(0); err != nil || j.Action != Load {
			advance()
			continue
		}
		err = j.Points.Write(j.ctx, j.Task, func(points *batch.Builder) {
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
		return found, err
	}
	if err := r.end(p.fingerprint); err != nil {
		return found, damaged(j.folder+"/"+p.Name, err)
	}
	return found, nil
}
