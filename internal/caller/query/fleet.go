package query

import (
	"cmp"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// spareRows more than a Top needs are kept until the sweep is confirmed, since some may be taken back.
const spareRows = 64

// fleet is a total or increase of too many meters to list. It takes two reads.
//
// In the sweep, keepers add up all that they have, but for the meters that the directory had on several feeders. A meter that comes to
// a feeder meanwhile may so count twice. So the stretches of keys that have such a meter are taken back, and their meters listed.
// The second read is of only the meters that have been named, and so cannot be upset by a move.
//
// No meter is in both, or in the sweep twice. Its entry is saved before its first point on a feeder, and is never removed, and the directory is
// read again after the sweep and after each listing. Readings can be removed, so what those are by then excuses no meter.
type fleet struct {
	*source
	// steps are the source's if its rows are each meter's, and so whole as they come. The rows of a feeder, or of all, must be added up first.
	steps  *steps
	total  read.Request
	ledger ledger
	// unseen are marked once both reads have been added up.
	unseen []digest.Unseen
	// aside are left out of the sweep, and named are for the second read. Each is the start of a meter's keys under a feeder.
	aside, named digest.SeriesSet
	namedBytes   int
	// takenBack are the keys that have left the sweep.
	takenBack keys.Spans
}

// sweep makes the first read of a searched request, and returns the second.
func (f *fleet) sweep(total read.Request) (second read.Request, err error) {
	total.Summand, total.Newcomer = true, nil // it follows a meter to any feeder
	if f.total = total; total.Digest.Group == digest.EachMeter {
		f.steps = f.source.steps
	} else {
		f.unseen, f.total.Unseen, total.Unseen = total.Unseen, nil, nil
	}
	if err = f.setAside(); err == nil {
		err = f.readUnnamed()
	}
	if err == nil {
		err = f.mend()
	}
	if err == nil && f.steps != nil {
		err = f.redoSteps()
	}
	total.Known = &read.Known{Meters: f.named.Keys, Within: new(append(read.SpansByFeeder(f.named.Keys), f.takenBack...).Disjoint())}
	// No keeper has a whole group of these.
	total.Digest, total.Stepped = new(*total.Digest), nil
	total.Digest.Steps = nil
	return total, err
}

// setAside leaves in the sweep each meter that has points on only one of its feeders, as most do that have moved.
func (f *fleet) setAside() (err error) {
	active := f.total.Known.Meters // an increase by feeder has found them in its search
	if f.total.TakesCensus() {
		if active, err = f.list(keys.Spans(f.total.Spans).Disjoint(), f.relied.SeriesSet); err != nil {
			return err
		}
	}
	feeders := map[string]int{}
	// The second read marks these, so it must have all of their meters' rows.
	var unseen []string
	for _, u := range f.total.Unseen {
		key := keys.Series{Feeder: u.Feeder, Meter: u.Meter}.Key()
		unseen = append(unseen, key)
		feeders[meterOf(key)]++
	}
	for _, key := range active {
		feeders[meterOf(key)]++
	}
	for _, key := range f.relied.Keys {
		if _, has := slices.BinarySearch(active, key); !has {
			f.aside.Keys = append(f.aside.Keys, key)
		} else if feeders[meterOf(key)] > 1 {
			f.aside.Keys, f.named.Keys = append(f.aside.Keys, key), append(f.named.Keys, key)
		}
	}
	if len(unseen) > 0 {
		f.aside.Keys = union(f.aside.Keys, unseen)
		f.name(unseen)
	}
	return nil
}

// meterOf returns the meter's id in the start of its keys, still encoded.
func meterOf(key string) string { return key[len(keys.FirstID(key)):] }

// list returns, in order, those of some meters in ascending spans that may bear on the total.
func (f *fleet) list(spans keys.Spans, among digest.SeriesSet) (names []string, err error) {
	request := read.Request{Spans: spans, Channels: f.total.Channels, Digest: &digest.Spec{Kind: digest.Meters, Meters: among.Keys, Listed: !among.All}}
	if request.From, request.To = f.total.Digest.Margins(); f.total.Far.All {
		request.From, request.To = f.total.Digest.Horizon()
	}
	rows := f.run.read(request)
	defer rows.Close()
	for rows.Next() {
		name := rows.Digested().Key()
		names, f.namedBytes = append(names, name), f.namedBytes+sharedKeyBytes+len(name)
		if among.All && f.namedBytes > sharedBytes || f.chargeAll() != nil {
			return nil, errHoldsMuch
		}
	}
	for _, series := range f.total.Far.Series {
		if name := (keys.Series{Feeder: series.Feeder, Meter: series.Meter}).Key(); among.Has(name) && len(spans.Near(keys.Under(name))) > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), rows.Err()
}

func (f *fleet) chargeAll() error {
	if f.steps == nil {
		return f.charge(f.ledger.bytes + f.namedBytes)
	}
	return f.charge(f.ledger.bytes + f.namedBytes + f.steps.merger.Bytes())
}

func (f *fleet) readUnnamed() error {
	request := f.total
	request.Digest, request.ManyFeeders, request.Known, request.Stretched = new(*request.Digest), false, nil, f.ledger.begin
	request.Digest.Absences, request.Digest.Aside, request.Unseen = false, f.aside.Keys, nil
	if f.steps != nil {
		f.steps.merger.KeepTop(f.steps.steps.Top.K + spareRows)
		f.ledger.keepEntriesOf(&request)
	}
	rows := f.run.read(request)
	defer rows.Close()
	return f.takeAll(rows)
}

// takeAll gives all of a read to the ledger, and to any steps.
func (f *fleet) takeAll(rows *Reader) (err error) {
	for news := rows.await(); news != theEnd; news = rows.await() {
		if f.steps == nil {
			if err = f.ledger.add(rows.Digested()); err == nil && f.chargeAll() != nil {
				err = errHoldsMuch
			}
		} else if err = f.chargeAll(); f.steps.holdsMuch() {
			err = errHoldsMuch
		} else if d := rows.Digested(); news == nextRun {
			f.ledger.keepLoads(d)
			err = cmp.Or(err, f.steps.merger.AddBuckets(d.Series, nil, d.Loads))
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}

// mend takes back the stretches of every meter that has moved, and then the other stretches of any meter in those.
// None is taken back a second time, so this ends however many meters go on moving.
func (f *fleet) mend() (err error) {
	var listed digest.SeriesSet
	leaves := func(key string) bool { return !f.relied.Has(key) }
	for {
		now := f.run.sharedMeters(f.total.Spans, &f.listsCharged[1])
		if now.All {
			return errUnconfirmed
		}
		leaving := keysOfMetersWith(now.Keys, leaves)
		if len(leaving) > 0 && f.ledger.forgotten {
			return errMeterMoved
		}
		// A meter that was named earlier may have been filed anew since the sweep, and is followed there.
		followed := slices.DeleteFunc(keysOfMetersWith(now.Keys, f.named.Has), f.relied.Has)
		f.name(listed.Keys, leaving, followed)
		sweepConfirmed := len(f.takenBack) > 0
		spans := f.takeBack(leaving)
		if err := f.confirmSoFar(sweepConfirmed); err != nil || len(spans) == 0 {
			return err
		}
		if listed.Keys, err = f.list(spans, digest.SeriesSet{All: true}); err != nil {
			return err
		}
		leaves = func(key string) bool {
			return listed.Has(key) || len(spans.Near(keys.Under(key))) > 0 && !f.aside.Has(key)
		}
	}
}

// confirmSoFar passes over the refilings of meters that have been named since, and have yet to be read. The empty feeder is not read if it had no point at first.
// Once the sweep has been confirmed, those of unnamed meters can do no harm either. But what the search has found of a meter does not follow it.
func (f *fleet) confirmSoFar(sweepConfirmed bool) error {
	if f.filing == nil || len(f.takenBack) == 0 {
		return nil
	}
	unnamed := func(on []string) bool { return !slices.ContainsFunc(on, f.named.Has) }
	f.filing.harmless = func(on []string) bool {
		return sweepConfirmed && unnamed(on) || !f.run.passes.marked.mayHave(meterOf(on[0])) && !slices.ContainsFunc(on, func(key string) bool { return !f.named.Has(key) || turns.Unnamed(key) })
	}
	_, err := f.filing.confirm()
	f.filing.harmless = unnamed
	return err
}

// takeBack removes some meters from the sweep, with all else in their stretches. It returns the keys that were still in it.
func (f *fleet) takeBack(meters []string) (spans keys.Spans) {
	for _, key := range meters {
		if !f.aside.Has(key) {
			spans = append(spans, keys.Spans(f.total.Spans).Within(f.ledger.takeBack(keys.First(key)))...)
		}
	}
	f.takenBack = append(f.takenBack, spans...)
	return spans.Disjoint()
}

// keysOfMetersWith returns all of each meter's keys if any of them passes a test.
func keysOfMetersWith(all []string, test func(key string) bool) (some []string) {
	meters := map[string]bool{}
	for _, key := range all {
		if test(key) {
			meters[meterOf(key)] = true
		}
	}
	for _, key := range all {
		if meters[meterOf(key)] {
			some = append(some, key)
		}
	}
	return some
}

func (f *fleet) name(more ...[]string) { f.named.Keys = union(append(more, f.named.Keys)...) }

func union(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// redoSteps takes them again without what has been taken back.
func (f *fleet) redoSteps() (err error) {
	s := f.steps
	if len(f.takenBack) > 0 {
		s.merger = s.merger.Anew()
		err = f.ledger.replay(s.merger)
	}
	s.merger.KeepTop(s.steps.Top.K)
	f.ledger.forget()
	return err
}

// finish adds the second read to the sweep, unless the steps take both as they come.
func (f *fleet) finish() {
	err := f.ledger.join(len(f.ledger.pages))
	if err == nil {
		err = f.takeAll(f.rows)
	}
	if err == nil {
		err = f.ledger.pages[0].markUnseen(f.total.Digest, f.unseen)
	}
	if f.rows.Close(); err != nil {
		f.rows.Fail(err)
	} else {
		f.ready = f.ledger.pages[0].pieces(&f.request)
	}
}
