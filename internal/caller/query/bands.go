package query

import (
	"errors"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A total stands only if no reading got or changed its feeder while it was read, and that can go on for hours. But it is a sum over meters.
// So one that keeps being overtaken is made a band of meter ids at a time, each on all of its feeders and with a watch of its own.
// A band that is overtaken is cut into narrower ones, which take less time and have fewer meters to move.

const (
	// A band is cut into bandsPerCut, and a total is given up after maxBandReads.
	bandsPerCut, maxBandReads = 4, 4096
	// A band that cannot be cut is read up to narrowestReads times.
	narrowestReads = 2 * maxReads
	// maxBandCuts bounds the places to cut a band that are kept.
	maxBandCuts = 1024
)

// band is the meters from <= id < to, where the ids are encoded as in keys.
type band struct{ from, to string }

var everyMeter = band{to: "\xff"}

func (b band) under(prefix string) keys.Span {
	return keys.Span{Start: keys.First(prefix + b.from), End: keys.First(prefix + b.to)}
}

// bands makes such a total. It gives no partial one.
type bands struct {
	*source
	bandReads int
	// sums has the rows of feeders or of all, and ofMeters the others.
	sums     ledger
	ofMeters []piece
	bytes    int
}

// readInBands replaces what a source holds with the whole total, and reports whether it could.
func (s *source) readInBands() bool {
	b := bands{source: s, sums: newLedger()}
	s.banded = true
	_, cuts, err := b.survey(everyMeter)
	if err != nil || b.addParts(everyMeter, cuts) != nil {
		return false
	}
	slices.SortStableFunc(b.ofMeters, func(a, b piece) int { return keys.CompareIDs(a.digested.Feeder, b.digested.Feeder) })
	s.ready, s.gaps, s.relied, s.fleet = append(b.ofMeters, b.sums.pages[0].pieces(&s.request)...), nil, nil, nil
	if s.steps != nil {
		s.stop(s.steps.takeReady())
	}
	return true
}

// addParts cuts a band at a few of some ascending ids, and adds each part.
func (b *bands) addParts(whole band, cuts []string) error {
	for parts := min(bandsPerCut, len(cuts)+1); parts > 1; parts-- {
		at := len(cuts) / parts
		if err := b.add(band{whole.from, cuts[at]}); err != nil {
			return err
		}
		whole.from, cuts = cuts[at], cuts[at+1:]
	}
	return b.add(whole)
}

func (b *bands) add(of band) error {
	for tries := 1; ; tries++ {
		spans, cuts, err := b.survey(of)
		if err == nil {
			err = b.try(of, spans)
		}
		switch b.bandReads++; {
		case !errors.Is(err, read.ErrMoved) && !errors.Is(err, errRefiled), errors.Is(err, errHoldsMuch), tries == narrowestReads, b.bandReads >= maxBandReads:
			return err
		case len(cuts) > 0:
			return b.addParts(of, cuts)
		}
	}
}

// survey returns a band's keys on the total's feeders, and some ids that part those of its meters which have had no feeder, or several.
func (b *bands) survey(of band) (spans keys.Spans, cuts []string, err error) {
	rows := b.run.read(read.Request{Spans: []keys.Span{of.under(directory.Start.Series)}, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Meters}})
	feeders, movers, stride := map[string]bool{"": true}, 0, 1
	var meter, mover string
	for rows.Next() {
		entry := rows.Digested() // its two ids are the other way round
		moves := entry.Meter == "" || entry.Feeder == meter
		if feeders[entry.Meter], meter = true, entry.Feeder; !moves || meter == mover {
			continue
		}
		if mover = meter; movers > 0 && movers%stride == 0 {
			cuts = append(cuts, string(keys.AppendID(nil, meter)))
		}
		if movers++; len(cuts) == maxBandCuts {
			for i := range len(cuts) / 2 {
				cuts[i] = cuts[2*i+1]
			}
			cuts, stride = cuts[:len(cuts)/2], 2*stride
		}
	}
	for feeder := range feeders {
		if takesIn(&b.request, feeder) {
			spans = append(spans, of.under(keys.Feeders(feeder, feeder).Start.Series))
		}
	}
	return spans.Disjoint(), cuts, rows.Err()
}

// try reads a band once, and keeps its rows if they stand.
func (b *bands) try(of band, spans keys.Spans) error {
	part := source{run: b.run, request: b.request, search: b.search, reads: maxReads - 1, banded: true}
	part.request.Spans, part.request.Partial, part.request.Summand = spans, false, b.request.Digest.Group != digest.EachMeter
	defer part.stop(nil)
	var rows []piece
	bytes := 0
	for part.begin(); part.next(); {
		row, size := part.copy()
		rows, bytes = append(rows, row), bytes+size
		if held := b.bytes + b.sums.bytes + bytes; held > ReliedBytes || b.charge(held) != nil {
			return errHoldsMuch
		}
	}
	if part.err != nil {
		return part.err
	}
	if now, _, err := b.survey(of); err != nil {
		return err
	} else if !slices.Equal(now, spans) {
		return errMeterMoved
	}
	if b.request.Digest.Group == digest.EachMeter {
		b.ofMeters, b.bytes = append(b.ofMeters, rows...), b.bytes+bytes
		return nil
	}
	for i := range rows {
		if err := b.sums.add(&rows[i].digested); err != nil {
			return err
		}
	}
	return nil
}
