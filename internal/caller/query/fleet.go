package query

import (
	"cmp"
	"errors"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// FleetBytes bounds what a fleet's sweep holds, unless the answer cannot be made in any other way. Only tests change it.
var FleetBytes = 32 << 20

var errHoldsMuch = errors.New("the answer is too long to hold back")

// Nothing on a feeder shows that a meter is also on another. A read may rely on the directory's list of such meters, so that keepers can finish all others by themselves.

// rely returns the meters that are on several of a request's feeders, or all if the read is not to rely on the directory.
func (s *source) rely(request *read.Request) sharedMeters {
	if s.relied == nil && !s.untrusted && s.reads < maxReads {
		shared := s.run.sharedMeters(request.Spans, &s.listsCharged[0])
		if s.untrusted = shared.All; !shared.All {
			s.relied = &shared
		}
	}
	if s.relied == nil {
		return sharedMeters{SeriesSet: digest.SeriesSet{All: true}}
	}
	return *s.relied
}

// spareListing has a total look into only the meters that are on several feeders, so that the others' names never leave the keepers.
// That is for a census that has been too large, and for an increase of every feeder. It is not for rows of each meter, which stream and bring their names anyway.
func (s *source) spareListing(request *read.Request) {
	switch spec := request.Digest; {
	case request.Partial:
		return
	case request.TakesCensus() && !spec.Absences:
		if request.YieldsCensus = !s.manyMeters; request.YieldsCensus {
			return
		}
	case !spec.Absences || !readsAll(request) || s.steps == nil && spec.Group == digest.EachMeter:
		return
	}
	if shared := s.rely(request); !shared.All && (!shared.crowded || s.manyMeters) {
		request.Known, s.fleet = &read.Known{Meters: shared.Keys}, &fleet{source: s, sums: sums{of: map[string]*digest.Total{}}}
	} else if s.steps == nil || !s.steps.steps.JudgesMeters() {
		s.relied = nil
	}
}

// fleet is a total or increase of too many meters to list. It takes two reads.
// In the sweep, keepers add up all that they have, but for the meters that the directory has on several feeders. The second read is of only those.
type fleet struct {
	*source
	// steps are the source's if its rows are each meter's, and so whole as they come. The rows of a feeder, or of all, must be added up first.
	steps *steps
	total read.Request
	sums  sums
	// aside are left out of the sweep, and named are for the second read. Each is the start of a meter's keys under a feeder.
	aside, named []string
	namedBytes   int
}

// sweep makes the first read of a searched request, and returns the second.
func (f *fleet) sweep(total read.Request) (second read.Request, err error) {
	f.sums.most = total.Digest.MostRows()
	total.Summand, total.Newcomer = true, nil // it follows a meter to any feeder
	if f.total = total; total.Digest.Group == digest.EachMeter {
		f.steps = f.source.steps
	}
	if err = f.setAside(); err == nil {
		err = f.readUnnamed()
	}
	total.Known = &read.Known{Meters: f.named, Within: new(read.SpansByFeeder(f.named).Disjoint())}
	// No keeper has a whole group of these.
	total.Digest, total.Stepped = new(*total.Digest), nil
	total.Digest.Steps = nil
	return total, err
}

// setAside leaves in the sweep each meter that has points on only one of its feeders, as most do that have moved.
func (f *fleet) setAside() (err error) {
	active := f.total.Known.Meters // an increase by feeder has found them in its search
	if f.total.TakesCensus() {
		if active, err = f.listActive(); err != nil {
			return err
		}
	}
	feeders := map[string]int{}
	for _, key := range active {
		feeders[meterOf(key)]++
	}
	for _, key := range f.relied.Keys {
		if _, has := slices.BinarySearch(active, key); !has {
			f.aside = append(f.aside, key)
		} else if feeders[meterOf(key)] > 1 {
			f.aside, f.named = append(f.aside, key), append(f.named, key)
		}
	}
	return nil
}

// meterOf returns the meter's id in the start of its keys, still encoded.
func meterOf(key string) string { return key[len(keys.FirstID(key)):] }

// listActive returns, in order, those of the shared meters that may bear on the total.
func (f *fleet) listActive() (names []string, err error) {
	spans := keys.Spans(f.total.Spans).Disjoint()
	request := read.Request{Spans: spans, Channels: f.total.Channels, Digest: &digest.Spec{Kind: digest.Meters, Meters: f.relied.Keys, Listed: true}}
	if request.From, request.To = f.total.Digest.Margins(); f.total.Far.All {
		request.From, request.To = f.total.Digest.Horizon()
	}
	rows := f.run.read(request)
	defer rows.Close()
	for rows.Next() {
		name := rows.Digested().Key()
		if names, f.namedBytes = append(names, name), f.namedBytes+sharedKeyBytes+len(name); f.chargeAll() != nil {
			return nil, errHoldsMuch
		}
	}
	for _, series := range f.total.Far.Series {
		if name := (keys.Series{Feeder: series.Feeder, Meter: series.Meter}).Key(); f.relied.Has(name) && len(spans.Near(keys.Under(name))) > 0 {
			names = append(names, name)
		}
	}
	return union(names), rows.Err()
}

func (f *fleet) chargeAll() error {
	if f.steps == nil {
		return f.charge(f.sums.bytes + f.namedBytes)
	}
	return f.charge(f.namedBytes + f.steps.merger.Bytes())
}

func (f *fleet) readUnnamed() error {
	request := f.total
	request.Digest, request.ManyFeeders, request.Known = new(*request.Digest), false, nil
	request.Digest.Absences, request.Digest.Aside = false, f.aside
	rows := f.run.read(request)
	defer rows.Close()
	return f.takeAll(rows)
}

// takeAll gives all of a read to the sums, or to any steps.
func (f *fleet) takeAll(rows *Reader) (err error) {
	for news := rows.await(); news != theEnd; news = rows.await() {
		if f.steps == nil {
			if err = f.sums.add(rows.Digested()); err == nil && (f.sums.bytes > FleetBytes || f.chargeAll() != nil) {
				err = errHoldsMuch
			}
		} else if err = f.chargeAll(); f.steps.merger.Ready() > FleetBytes && !f.steps.steps.JudgesMeters() {
			err = errHoldsMuch
		} else if d := rows.Digested(); news == nextRun {
			err = cmp.Or(err, f.steps.merger.AddBuckets(d.Series, nil, d.Loads))
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}

func union(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// finish adds the second read to the sweep, unless the steps take both as they come.
func (f *fleet) finish() {
	err := f.takeAll(f.rows)
	if f.rows.Close(); err != nil {
		f.rows.Fail(err)
	} else {
		f.ready = f.sums.pieces(&f.request)
	}
}
