package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/exchange"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// An exchange changes the increase between the readings beside it, so a pull gives those again. It asks what has been declared before
// it asks any range of points, and adds those readings to the ranges' records. Its cursor moves past the exchanges only at its end.

// pulledExchanges is a pull's part in the keys of exchanges.
type pulledExchanges struct {
	// marks are those of the old cursor, and after what they become. A cursor from before version 6 has none.
	marks, after []changes.Mark
	asked        bool
	// beside ascend by span.
	beside []keys.Selection
	// unnamed says that some may have been taken from among readings, and that the range cannot tell which.
	unnamed bool
	// suspects then has the series that they may have been of.
	suspects []changes.Box
}

// takeMarks removes its own from the front of a cursor's, and reports whether they are sound.
func (x *pulledExchanges) takeMarks(old *changes.Cursor) bool {
	n := 0
	for n < len(old.Marks) && exchange.Space.Covers(old.Marks[n].Span) {
		n++
	}
	x.marks, old.Marks = old.Marks[:n:n], old.Marks[n:]
	return n == 0 || (&changes.Cursor{Marks: x.marks}).Tiles([]keys.Span{exchange.Space})
}

// askForExchanges returns selections that cover the exchanges which have been declared or withdrawn since the marks, and those which have been removed.
func (p *Pull) askForExchanges() (written, removed []keys.Selection, err error) {
	x := p.exchanges
	marks := x.marks
	if len(marks) == 0 {
		marks = []changes.Mark{{Span: exchange.Space}}
	}
	after, written, removed, err := p.askForRecords(marks)
	if err == nil {
		x.after = after
	}
	return written, removed, err
}

// askForRecords is for the marks of some of keys.MeterRecords. It returns what they become, and selections that cover what has been written and removed since.
func (p *Pull) askForRecords(marks []changes.Mark) (after []changes.Mark, written, removed []keys.Selection, err error) {
	err = p.ask(marks, func(old changes.Mark, report *changes.Report) error {
		// A restore's marks on the directory say nothing of these keys, and whatever cannot be told can be read again.
		forgotten := old.Index < report.Record.Since
		report.Restored, report.Record.Since = 0, 0
		mark, err := report.After(p.cursor.Cluster, old)
		if err != nil {
			return err
		}
		all := keys.All(old.Span)
		switch p.cursor.Cluster, after = report.Cluster, append(after, mark); {
		case old.Index == 0:
			written = append(written, all)
		case old.Unread || forgotten:
			if written, removed = append(written, all), append(removed, all); p.exchanges != nil {
				p.exchanges.unnamed = true
			}
		default:
			written, removed = append(written, report.Record.Reads(all)...), append(removed, report.Record.Deletions(all)...)
		}
		return nil
	})
	return after, written, removed, err
}

// findBesideExchanges comes before all else.
func (p *Pull) findBesideExchanges() error {
	x := p.exchanges
	x.asked = true
	written, removed, err := p.askForExchanges()
	first := !slices.ContainsFunc(p.ahead, func(m changes.Mark) bool { return !m.Unread })
	if err != nil || first {
		return err
	}
	facts, err := p.run.requireDeclarations()
	if err != nil {
		return err
	}
	feeders := spansOfMarks(p.ahead)
	steps := exchange.Steps{
		Store: &exchange.Store{Reader: &p.run, Declared: facts.Channels}, IDs: facts.IDs,
		Wanted: func(feeder string) bool { return len(feeders.Near(keys.Feeders(feeder, feeder))) > 0 },
	}
	for _, each := range written {
		if err := steps.Each(exchange.Within(each, p.within.Channels), steps.OfChanged); err != nil {
			return err
		}
	}
	records, meters := x.nameRemoved(removed, p.within.Channels)
	if err := steps.OfChanged(records); err != nil {
		return err
	}
	if err := steps.OfMeters(meters); err != nil {
		return err
	}
	if x.unnamed {
		if x.suspects, err = p.findSuspects(); err != nil {
			return err
		}
	}
	if facts.IDs != declared.IDsUnique {
		if err := p.findUnsettled(&steps, feeders, len(removed) > 0); err != nil {
			return err
		}
	}
	x.beside = slices.SortedFunc(slices.Values(steps.Beside), func(a, b keys.Selection) int {
		return cmp.Or(a.Span.Start.Compare(b.Span.Start), cmp.Compare(a.From, b.From))
	})
	return nil
}

// findSuspects returns the series of all the deletes with two ends that the ranges remember. An exchange goes after its readings,
// so the last pull may have had their delete already.
func (p *Pull) findSuspects() (suspects []changes.Box, err error) {
	for some := range slices.Chunk(p.ahead, marksAtOnce) {
		var marks []changes.Mark
		for _, m := range some {
			marks = append(marks, changes.Mark{Span: m.Span, Index: 1})
		}
		if err := p.ask(marks, func(_ changes.Mark, report *changes.Report) error {
			for _, each := range report.Record.Removed {
				if s := each.Selection; (exchange.HasTwoEnds(s) || each.Blurred) && s.From < s.To {
					suspects = append(suspects, changes.Box{First: s.Span.Start.Series, Last: s.Span.End.Series, Oldest: keys.MinTime, Newest: keys.MaxTime - 1})
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return suspects, nil
}

// ManyExchanges take longer to read than a few feeders' meters do to list. Only tests change it.
var ManyExchanges = 1024

// maxPulledMeters bounds that list.
const maxPulledMeters = 1 << 14

var errFewerMeters = errors.New("the pulled meters' exchanges are to be read by themselves")

// findUnsettled goes through all exchanges, unless they are many and the pulled meters are few.
func (p *Pull) findUnsettled(steps *exchange.Steps, feeders keys.Spans, anyRemoved bool) error {
	take := func(some []exchange.Record) error { return steps.OfUnsettled(some, anyRemoved) }
	var meters []string
	mayList := !slices.Contains(feeders, allPoints)
	err := steps.Each(exchange.Within(keys.All(exchange.Space), p.within.Channels), func(some []exchange.Record) error {
		if mayList && len(some) >= ManyExchanges {
			if meters, mayList = p.metersOn(feeders); mayList {
				return errFewerMeters
			}
		}
		return take(some)
	})
	if !errors.Is(err, errFewerMeters) {
		return err
	} else if len(meters) == 0 {
		return nil
	}
	return steps.Each(exchange.Selection{Meters: meters, Channels: p.within.Channels, From: keys.MinTime, To: keys.MaxTime}, take)
}

// metersOn reports false unless it has listed them all. One that gets its first reading later is pulled for that.
func (p *Pull) metersOn(feeders keys.Spans) (meters []string, all bool) {
	rows := p.run.read(read.Request{Spans: feeders, Channels: p.within.Channels, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Meters}})
	defer rows.Close()
	for len(meters) <= maxPulledMeters && rows.Next() {
		meters = append(meters, rows.Digested().Meter)
	}
	return meters, len(meters) <= maxPulledMeters && rows.Err() == nil
}

// nameRemoved returns, in order, the records of some channels that have been taken from among readings, and the meters of those that a purge has unnamed.
func (x *pulledExchanges) nameRemoved(removed []keys.Selection, channels []string) (records []exchange.Record, meters []string) {
	for _, each := range removed {
		switch r, named := exchange.RemovedBy(each); {
		case !named && exchange.HasTwoEnds(each):
			if meter, one := exchange.MeterOf(each.Span); one {
				meters = append(meters, meter)
			} else {
				x.unnamed = true
			}
		case named && (len(channels) == 0 || slices.Contains(channels, r.Channel)):
			records = append(records, r)
		}
	}
	slices.SortFunc(meters, keys.CompareIDs)
	return exchange.Merged(nil, records), slices.Compact(meters)
}

// addTo counts the readings beside exchanges as written, in the record of a span.
func (x *pulledExchanges) addTo(record *changes.Record, span keys.Span) {
	if x == nil {
		return
	}
	for _, box := range x.suspects {
		if box.Selection().Span.Overlaps(span) {
			record.Written = append(record.Written, box)
		}
	}
	at, _ := slices.BinarySearchFunc(x.beside, span.Start, func(s keys.Selection, key keys.Key) int { return s.Span.End.Compare(key) })
	for _, s := range x.beside[at:] {
		if !s.Span.Start.Less(span.End) {
			break
		}
		record.Written = append(record.Written, changes.Box{First: s.Span.Start.Series, Last: s.Span.Start.Series, Oldest: s.From, Newest: s.To - 1})
	}
}

// cursorMarks returns those of a reader who has had all of the pull, or only some.
func (x *pulledExchanges) cursorMarks(whole bool) []changes.Mark {
	switch {
	case x == nil:
		return nil
	case whole:
		return x.after
	case len(x.marks) > 0:
		return x.marks
	}
	// A reader who stops halfway through its first pull must still hear of what becomes of those that it was given.
	marks := slices.Clone(x.after)
	for i := range marks {
		marks[i].Unread = true
	}
	return marks
}

// A pull of the exchanges themselves has rows like any other. Each exchange is a point on each of two channels, whose names end so.
const finalTag, initialTag = ",exchange=final", ",exchange=initial"

// exchangeRows is what such a pull has yet to give.
type exchangeRows struct {
	feeders keys.Spans
	records []exchange.Record
	// gaveFinal says that the first record is half given. point is the current row.
	gaveFinal bool
	point     read.Columns
}

// findExchanges turns withdrawals into deletions. If any exchange has been removed, it has all deleted and given again.
func (p *Pull) findExchanges() error {
	p.exchanges.asked = true
	gate, err := p.run.openGate(exchange.Space, false)
	if err != nil {
		return err
	}
	if !gate.facts.ExchangesMoved {
		return fmt.Errorf("%w: it is not known that exchanges have been moved under their meters; see `meterline status`, and pull again", route.ErrUnavailable)
	}
	written, gone, err := p.askForExchanges()
	if err != nil {
		return err
	}
	rows, first := p.themselves, len(p.exchanges.marks) == 0
	if len(gone) == 0 {
		err = p.readExchanges(written)
	}
	// One that was corrected before the pull, and removed before it was read, would keep its old readings in the copy.
	if err == nil && len(gone) == 0 && !first && len(written) > 0 {
		_, _, gone, err = p.askForRecords(p.exchanges.after)
	}
	if err == nil && len(gone) > 0 {
		for _, span := range rows.feeders {
			p.deletions = append(p.deletions, keys.Selection{Span: span, From: p.within.From, To: p.within.To})
		}
		err = p.readExchanges([]keys.Selection{keys.All(exchange.Space)})
	}
	if err != nil {
		return err
	}
	rows.records = slices.DeleteFunc(rows.records, func(r exchange.Record) bool {
		for _, tag := range []string{finalTag, initialTag} {
			if series := (keys.Series{Feeder: r.Feeder, Meter: r.Meter, Channel: r.Channel + tag}); !r.Listed() && len(gone) == 0 && !first {
				p.deletions = append(p.deletions, keys.Selection{Span: series.Span(), From: r.Time, To: r.Time + 1})
			}
		}
		return !r.Listed()
	})
	return gate.pass()
}

// readExchanges replaces the records that are to be given.
func (p *Pull) readExchanges(within []keys.Selection) error {
	var records []exchange.Record
	rows, store := p.themselves, exchange.Store{Reader: &p.run, Whole: true}
	for _, each := range within {
		each.From, each.To = max(each.From, p.within.From), min(each.To, p.within.To)
		if err := store.Each(exchange.Within(each, p.within.Channels), func(some []exchange.Record) error {
			records = append(records, slices.DeleteFunc(some, func(r exchange.Record) bool { return len(rows.feeders.Near(keys.Feeders(r.Feeder, r.Feeder))) == 0 })...)
			return nil
		}); err != nil {
			return err
		}
	}
	rows.records = exchange.Merged(nil, records)
	return nil
}

// next makes the next point, if there is one.
func (x *exchangeRows) next() bool {
	if x == nil || len(x.records) == 0 {
		return false
	}
	r, tag, value := x.records[0], finalTag, x.records[0].Final
	if x.gaveFinal = !x.gaveFinal; !x.gaveFinal {
		x.records, tag, value = x.records[1:], initialTag, r.Initial
	}
	x.point = read.Columns{Feeder: r.Feeder, Meter: r.Meter, Channel: r.Channel + tag, Times: []int64{r.Time}, Values: []float64{value}}
	return true
}
