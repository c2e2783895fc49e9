// Package attributes keeps meters' attributes. Each row is stored once, under its meter, and an index leads from a value to meters.
//
// The index has every meter that has an entry with a value, and may have others. So a load writes it first, and readers go by the entries alone.
package attributes

import (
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
	spec := &digest.Spec{Kind: digest.ExchangePoints, Meters: starts, Listed: len(starts) > 0}
	query := s.Reader.Read(read.Request{Spans: append(spans, scan.SpansOfFew(starts)...), From: keys.MinTime, To: keys.MaxTime, Digest: spec, Partial: !s.Whole}, func(q *read.Query) bool {
		d := q.Digested()
		return !slices.ContainsFunc(q.Gaps(), isDown) && (len(d.Rows) == 0 || take(d.Feeder, d.Meter, d.Channel, d.Rows))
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
	// lastLoad is the greatest number that a load has taken, and lastDelete is drawn anew by each delete.
	lastLoad   int64
	lastDelete float64
}

// Catalog reads it.
func (s *Store) Catalog() (c Catalog, err error) {
	err = s.scan([]keys.Span{catalog}, nil, func(_, _, channel string, points []digest.Row) bool {
		if name, last := keys.Exchanged(channel), &points[len(points)-1]; name == "" {
			c.lastDelete = last.First
		} else {
			c.Names, c.lastLoad = append(c.Names, name), max(c.lastLoad, last.Start)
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

func (s *Store) each(spans []keys.Span, starts []string, take func(attribute.Meter) bool) error {
	var own []attribute.Entry
	wanted := true
	err := s.scan(spans, starts, func(meter, feeder, channel string, points []digest.Row) bool {
		last := &points[len(points)-1]
		if len(own) > 0 && own[0].Meter != meter {
			wanted, own = take(attribute.MeterOf(own)), nil
		}
		own = append(own, attribute.EntryOf(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}, last.Start, last.First))
		return wanted
	})
	if err == nil && wanted && len(own) > 0 {
		take(attribute.MeterOf(own))
	}
	return err
}
