// Package attributes keeps meters' attributes. Each row is stored once, under its meter, and an index leads from a value to meters.
//
// The index has every meter that has an entry with a value, and may have others. So a load writes it first, and readers go by the entries alone.
package attributes

import (
	"cmp"
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/points/attribute"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

var (
	// Space is the keys of the entries. The catalog comes first, under the empty id.
	Space   = keys.Space(keys.SpaceAttributes)
	catalog = keys.Records(keys.SpaceAttributes, "")
	entries = keys.Span{Start: catalog.End, End: Space.End}
)

// Store reads and changes the attributes of a cluster.
type Store struct {
	// Reader is enough for reading.
	Reader  settle.Reader
	Cluster settle.Cluster
	// Whole has a read fail as soon as it comes to marked keys.
	Whole bool
	// Lost are the keys that its reads have found marked.
	Lost []scan.Gap
}

// scan gives the runs of some spans, or those under some ascending ids. The two ids come in the order of the key.
func (s *Store) scan(spans []keys.Span, starts []string, take func(first, second, channel string, points []digest.Row) (goOn bool)) error {
	return s.scanFrames(spans, starts, func(d *read.Digested, _ keys.Span) bool { return take(d.Feeder, d.Meter, d.Channel, d.Rows) })
}

// scanFrames is scan with the keys of each run's frame.
func (s *Store) scanFrames(spans []keys.Span, starts []string, take func(run *read.Digested, frame keys.Span) (goOn bool)) error {
	spec := &digest.Spec{Kind: digest.ExchangePoints, Meters: starts, Listed: len(starts) > 0}
	query := s.Reader.Read(read.Request{Spans: append(spans, scan.SpansOfFew(starts)...), From: keys.MinTime, To: keys.MaxTime, Digest: spec, Partial: !s.Whole}, func(q *read.Query) bool {
		d := q.Digested()
		return !slices.ContainsFunc(q.Gaps(), isDown) && (len(d.Rows) == 0 || take(d, q.Frame()))
	})
	gaps, err := query.Outcome()
	for _, gap := range gaps {
		if isDown(gap) {
			return fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, gap.Span, gap.Reason)
		}
		s.Lost = scan.AddGap(s.Lost, gap, true)
	}
	return err
}

func isDown(gap scan.Gap) bool { return !gap.Lost }

func startsOf(space byte, ids []string) []string {
	starts := make([]string, len(ids))
	for i, id := range ids {
		starts[i] = keys.Records(space, id).Start.Series
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// Catalog is what concerns all meters.
type Catalog struct {
	// Names ascend.
	Names []string
	// firstLoad and lastLoad bound the numbers that loads have taken, and lastDelete is drawn anew by each delete.
	firstLoad, lastLoad int64
	lastDelete          float64
}

// Catalog reads it.
func (s *Store) Catalog() (c Catalog, err error) {
	c.firstLoad = restoresEnd
	err = s.scan([]keys.Span{catalog}, nil, func(_, _, channel string, points []digest.Row) bool {
		if name, last := keys.Exchanged(channel), &points[len(points)-1]; name == "" {
			c.lastDelete = last.First
		} else {
			c.Names, c.firstLoad, c.lastLoad = append(c.Names, name), min(c.firstLoad, points[0].Start), max(c.lastLoad, last.Start)
		}
		return true
	})
	c.Names = slices.Compact(c.Names)
	return c, err
}

// InUse reports whether the cluster has attributes, or a restore is about to bring some.
func (c *Catalog) InUse() bool { return len(c.Names) > 0 || c.lastDelete != 0 }

// Require fails with ErrInvalid for a name that has never been loaded.
func (c *Catalog) Require(names []string) error {
	for _, name := range names {
		if !slices.Contains(c.Names, name) {
			return route.Invalid(fmt.Errorf("no meter has been given the attribute %q; the attributes are %s", name, c.Names))
		}
	}
	return nil
}

// Each gives those of some meters that have entries, in the order of their ids.
func (s *Store) Each(meters []string, take func(attribute.Meter) (goOn bool)) error {
	if len(meters) == 0 {
		return nil
	}
	return s.each(nil, startsOf(keys.SpaceAttributes, meters), take)
}

// EachWithin is Each for the meters that have keys in a span.
func (s *Store) EachWithin(span keys.Span, take func(attribute.Meter) (goOn bool)) error {
	if Space.Contains(span.Start) {
		span.Start = keys.First(keys.FirstID(span.Start.Series))
	}
	if first := keys.FirstID(span.End.Series + "\x00"); Space.Contains(span.End) && span.End != keys.First(first) {
		span.End = keys.Under(first).End
	}
	if span = span.Intersect(entries); span.Empty() {
		return nil
	}
	return s.each([]keys.Span{span}, nil, take)
}

// each gives every meter as it was at one moment. No range ends among a meter's entries, but a frame may, and a delete or load can come before the next.
func (s *Store) each(spans []keys.Span, starts []string, take func(attribute.Meter) bool) error {
	var failure error
	err := s.eachAsScanned(spans, starts, func(own []attribute.Entry, cut bool) bool {
		if cut {
			own, failure = s.readUntilSteady(own)
		}
		return failure == nil && (len(own) == 0 || take(attribute.MeterOf(own)))
	})
	return cmp.Or(failure, err)
}

// readUntilSteady reads a meter's entries again, until they come in one frame or twice the same.
func (s *Store) readUntilSteady(last []attribute.Entry) ([]attribute.Entry, error) {
	meter := last[0].Meter
	for range mostTries {
		var own []attribute.Entry
		cut := false
		if err := s.eachAsScanned([]keys.Span{keys.Records(keys.SpaceAttributes, meter)}, nil, func(all []attribute.Entry, inParts bool) bool {
			own, cut = all, inParts
			return true
		}); err != nil || !cut || slices.Equal(own, last) {
			return own, err
		}
		last = own
	}
	return nil, fmt.Errorf("%w: the attributes of meter %q keep changing while they are read", route.ErrUnavailable, meter)
}

// eachAsScanned gives the entries of each meter that has any. cut says that no one frame had all its keys.
func (s *Store) eachAsScanned(spans []keys.Span, starts []string, take func(own []attribute.Entry, cut bool) (goOn bool)) error {
	var own []attribute.Entry
	wanted, cut := true, false
	err := s.scanFrames(spans, starts, func(d *read.Digested, frame keys.Span) bool {
		name, last := keys.Series{Feeder: d.Meter, Meter: d.Feeder, Channel: d.Channel}, d.Rows[len(d.Rows)-1]
		if len(own) > 0 && own[0].Meter != name.Meter {
			wanted, own = take(own, cut), nil
		}
		if len(own) == 0 {
			cut = !frame.Covers(keys.Records(keys.SpaceAttributes, name.Meter))
		}
		own = append(own, attribute.EntryOf(name, last.Start, last.First))
		return wanted
	})
	if err == nil && wanted && len(own) > 0 {
		take(own, cut)
	}
	return err
}
