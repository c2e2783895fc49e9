package backup

import (
	"cmp"
	"context"
	"math"
	"slices"

	"meterline/internal/points/keys"
)

// Replacing returns the feeders outside only that may have replaced a reading of the empty feeder: they have one of the same
// meter and channel, between its first and last. A backup holds the replaced copy too, and nothing else would hide it.
func (a *Archive) Replacing(ctx context.Context, m *Manifest, only []Span) (feeders []string, err error) {
	if len(only) == 0 || !Wanted(only, keys.EmptyFeeder) {
		return nil, nil
	}
	return a.overlapping(ctx, m, only, true)
}

// overlapping is Replacing. Unless it must be sure, it passes over what the backup may lack.
func (a *Archive) overlapping(ctx context.Context, m *Manifest, only []Span, sure bool) (feeders []string, err error) {
	type window struct{ first, last int64 }
	windows, all := map[keys.Series]window{}, window{keys.MaxTime, keys.MinTime}
	err = a.EachFeederless(ctx, m, func(name keys.Series, times []int64, _ []float64) error {
		w, known := windows[name]
		if !known {
			w = window{keys.MaxTime, keys.MinTime}
		}
		w = window{min(w.first, times[0]), max(w.last, times[len(times)-1])}
		windows[name], all = w, window{min(all.first, w.first), max(all.last, w.last)}
		return nil
	})
	if err != nil || len(windows) == 0 {
		return nil, err
	}
	leftOut := func(span keys.Span, from, to int64) bool {
		return from <= all.last && all.first < to && !slices.ContainsFunc(only, func(s Span) bool { return keys.Span(s).Covers(span) })
	}
	if err := m.requireWhole(leftOut); err != nil && sure {
		return nil, err
	}
	err = a.EachBlock(ctx, m, leftOut, func(name keys.Series, times []int64, _ []float64) error {
		w, known := windows[keys.Series{Meter: name.Meter, Channel: name.Channel}]
		at, _ := slices.BinarySearch(times, w.first)
		if known && at < len(times) && times[at] <= w.last && !Wanted(only, keys.Feeders(name.Feeder, name.Feeder)) {
			if at, listed := slices.BinarySearchFunc(feeders, name.Feeder, keys.CompareIDs); !listed {
				feeders = slices.Insert(feeders, at, name.Feeder)
			}
		}
		return nil
	})
	return feeders, err
}

// copiesAtOnce bounds the readings with no feeder that share one look through the other feeders' files of their times.
const copiesAtOnce = 1 << 22

// Copies are the readings with no feeder that a backup has under a feeder too.
type Copies struct {
	Count int64
	// Differing counts those of them that have another value there.
	Differing int64
	// ReplacedIn covers those feeders.
	ReplacedIn keys.Span
}

// Copies finds those from a time on.
func (a *Archive) Copies(ctx context.Context, m *Manifest, oldest int64) (copies Copies, err error) {
	feeders, err := a.overlapping(ctx, m, []Span{Span(keys.EmptyFeeder)}, false)
	if err != nil || len(feeders) == 0 {
		return copies, err
	}
	var spans keys.Spans
	for _, feeder := range feeders {
		spans = append(spans, keys.Feeders(feeder, feeder))
	}
	return a.CopiesOf(ctx, m, spans, oldest)
}

// CopiesOf is Copies for some ascending spans of named feeders.
func (a *Archive) CopiesOf(ctx context.Context, m *Manifest, spans keys.Spans, oldest int64) (copies Copies, err error) {
	type bareReading struct {
		time             int64
		bits             uint64
		matched, differs bool
	}
	unmatched, held, first, last := map[keys.Series][]bareReading{}, 0, int64(keys.MaxTime), int64(keys.MinTime)
	match := func() error {
		wanted := func(span keys.Span, from, to int64) bool {
			return from <= last && first < to && len(spans.Near(span)) > 0
		}
		err := a.EachBlock(ctx, m, wanted, func(name keys.Series, times []int64, values []float64) error {
			bare := keys.Series{Meter: name.Meter, Channel: name.Channel}
			own := unmatched[bare]
			if name == bare || len(own) == 0 || len(spans.Near(keys.Feeders(name.Feeder, name.Feeder))) == 0 {
				return nil
			}
			before := copies.Count
			for i, t := range times {
				at, found := slices.BinarySearchFunc(own, t, func(r bareReading, t int64) int { return cmp.Compare(r.time, t) })
				if found && !own[at].matched {
					own[at].matched = true
					copies.Count++
				}
				if found && !own[at].differs && own[at].bits != math.Float64bits(values[i]) {
					own[at].differs = true
					copies.Differing++
				}
			}
			if copies.Count > before {
				copies.ReplacedIn = copies.ReplacedIn.Hull(keys.Feeders(name.Feeder, name.Feeder))
			}
			return nil
		})
		clear(unmatched)
		held, first, last = 0, keys.MaxTime, keys.MinTime
		return err
	}
	err = a.EachFeederless(ctx, m, func(name keys.Series, times []int64, values []float64) error {
		expired, _ := slices.BinarySearch(times, oldest)
		if times = times[expired:]; len(times) == 0 || keys.IsExchangeChannel(name.Channel) {
			return nil
		}
		for i, t := range times {
			unmatched[name] = append(unmatched[name], bareReading{time: t, bits: math.Float64bits(values[expired+i])})
		}
		first, last = min(first, times[0]), max(last, times[len(times)-1])
		if held += len(times); held < copiesAtOnce {
			return nil
		}
		return match()
	})
	if err == nil {
		err = match()
	}
	return copies, err
}

// requireWhole fails if the backup may lack a replacement in keys that the restore would leave unmarked.
func (m *Manifest) requireWhole(leftOut func(span keys.Span, from, to int64) bool) error {
	for _, part := range m.Parts {
		for _, lost := range part.Lost {
			if leftOut(keys.Span(lost), keys.MinTime, keys.MaxTime) {
				return invalidf("readings with no feeder may have been replaced by ones in %s, which the backup may lack; make a partial restore of all feeders", keys.Span(lost))
			}
		}
	}
	return nil
}

// Visitor takes ascending points of one series, which are valid until it returns.
type Visitor func(name keys.Series, times []int64, values []float64) error

// EachFeederless visits the blocks of the empty feeder.
func (a *Archive) EachFeederless(ctx context.Context, m *Manifest, visit Visitor) error {
	wanted := func(span keys.Span, _, _ int64) bool { return span.Overlaps(keys.EmptyFeeder) }
	return a.EachBlock(ctx, m, wanted, func(name keys.Series, times []int64, values []float64) error {
		if name.Feeder != "" {
			return nil
		}
		return visit(name, times, values)
	})
}

// EachBlock visits all blocks of the pieces whose keys and times are wanted.
func (a *Archive) EachBlock(ctx context.Context, m *Manifest, wanted func(span keys.Span, from, to int64) bool, visit Visitor) error {
	for _, part := range m.Parts {
		if part.Points == 0 || !wanted(keys.Span(part.Span), keys.MinTime, keys.MaxTime) {
			continue
		}
		folder := part.Span.folder()
		x, err := getIndex(ctx, a.store, folder, part.Index)
		if err != nil {
			return err
		}
		for i, b := range x.Bands {
			for _, p := range b.Pieces {
				if !wanted(keys.Feeders(p.FirstFeeder, p.LastFeeder), b.From, x.end(i)) {
					continue
				}
				data, err := getObject(ctx, a.store, folder, p.Name, maxPieceBytes)
				if err != nil {
					return err
				}
				r := newPieceReader(data, keys.Selection{Span: keys.Span(part.Span), From: b.From, To: x.end(i)})
				for r.next() {
					name, _ := keys.ParseSeries(r.series) // the reader has checked it
					if err := visit(name, r.Times, r.Values); err != nil {
						return err
					}
				}
				if err := r.end(p.fingerprint); err != nil {
					return damaged(folder+"/"+p.Name, err)
				}
			}
		}
	}
	return nil
}
