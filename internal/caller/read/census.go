package read

import (
	"cmp"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// censusBytes bounds the names that a census holds, each of which takes nameBytes beside its own. That is a million with ids of digits.
var censusBytes = 40 << 20

const nameBytes = 24

// ErrManyMeters ends a request that has YieldsCensus, before it has given anything.
var ErrManyMeters = fmt.Errorf("%w: the meters are too many to list", route.ErrUnavailable)

// census lists the meters of a total over several feeders, and the total then reads those and no others. Keepers would count a
// meter once for each feeder that it is on, so they add up only those that were listed on one. The rest are read by meter.
//
// A meter that comes to a feeder after the listing is left out there. All its points on that feeder were written during the
// query, so none is owed. No move or delete can therefore count a meter twice, and nothing is read again.
//
// If the meters are too many to hold, its caller may have keepers add up most by themselves, and ask again for only some that are Known.
// Or else it lists the directory, where a meter's feeders lie side by side. That can go a part at a time.
type census struct {
	// cursor has no scan while the total is being read.
	cursor
	query *Query
	// known and yields are the Request's Known and YieldsCensus.
	known  *Known
	yields bool
	// names are the starts of the listed meters' keys, each under a feeder.
	names []string
	bytes int
	// inDirectory says that the scan is of entries, and entries is the part of the directory that is left for later scans.
	inDirectory bool
	entries     keys.Span
	// moved has the names of each meter that is on several feeders, until its read is to be fetched. Those of one feeder lie together.
	moved [][]string
	// shared has the loads that have been put off. The horizon is listed for their other feeders, whose readings may decide how they are told apart.
	shared map[string]bool
}

func newCensus(q *Query, request *Request) *census {
	c := &census{query: q, known: request.Known, yields: request.YieldsCensus}
	c.list(q.selection)
	return c
}

func (c *census) list(times keys.Selection) {
	// What a partial answer has given up is not waited for again.
	q := c.query
	var gaps []keys.Span
	for _, gap := range q.gaps {
		if !gap.Lost && q.admits(gap.Span) {
			gaps = append(gaps, gap.Span)
		}
	}
	spec, spans := &digest.Spec{Kind: digest.Meters}, without(q.spans, keys.Union(gaps))
	if c.known != nil {
		spec, spans = onlyOf(spec, c.known.Meters), partsWith(c.known.narrow(spans), c.known.Meters)
	}
	c.cursor = cursor{scan: q.NewScan(times, spec, spans...)}
}

// putOff takes a load that its margins do not settle.
func (c *census) putOff(each *share) {
	if c.shared == nil {
		c.shared = map[string]bool{}
	}
	c.shared[each.meter] = true
	for _, feeder := range each.feeders {
		c.names = append(c.names, keys.Series{Feeder: feeder, Meter: each.meter}.Key())
	}
}

// listHorizon finds the other feeders of those.
func (c *census) listHorizon() {
	q := c.query
	times := q.selection
	times.From, times.To = q.digest.Horizon()
	q.reached = q.reached.With(q.farTimes(""))
	c.list(times)
}

func (c *census) listDirectory() {
	c.cursor = cursor{scan: c.query.NewScan(keys.All(keys.DirectorySpace), &digest.Spec{Kind: digest.Meters}, c.entries)}
	c.inDirectory, c.entries, c.names, c.bytes = true, keys.Span{}, nil, 0
}

func (c *census) counting() bool { return c != nil && c.scan != nil }

func (c *census) step() {
	c.scan.Step()
	for p := new(Part); c.counting() && c.query.Failure == nil; {
		switch state := c.nextPart(p); {
		case state == scan.Waiting:
			return
		case state == scan.Finished:
			c.end()
		case c.inDirectory:
			c.countEntry(keys.Series{Feeder: p.Meter, Meter: p.Feeder}) // its two ids are the other way round
		case c.query.isNewcomer(p.Series), c.shared != nil && !c.shared[p.Meter]:
		case c.bytes < censusBytes || c.known != nil || c.shared != nil:
			c.count(keys.Series{Feeder: p.Feeder, Meter: p.Meter}.Key())
		case c.yields:
			c.query.Doom(ErrManyMeters)
		default:
			c.close()
			c.entries = keys.DirectorySpace
			c.listDirectory()
			c.scan.Step()
		}
	}
}

// count drops the repeats of a name that lies in several frames.
func (c *census) count(name string) {
	if n := len(c.names); n == 0 || c.names[n-1] != name {
		c.names, c.bytes = append(c.names, name), c.bytes+nameBytes+len(name)
	}
}

func (c *census) countEntry(entry keys.Series) {
	name := entry.Key()
	hasMoreThan := func(feeders int) bool {
		return len(c.names) > feeders && meterOf(c.names[len(c.names)-1-feeders]) == meterOf(name)
	}
	switch {
	case !c.query.admits(keys.Under(name)) || c.query.isNewcomer(entry):
	case c.bytes >= censusBytes && !hasMoreThan(0):
		c.entries = keys.Span{Start: keys.Directory(entry.Meter).Start, End: keys.DirectorySpace.End}
		c.end()
	case !hasMoreThan(MaxFeedersOfMeter): // or else its read fails anyway
		c.count(name)
	}
}

// meterOf returns the meter's id in a name, still encoded.
func meterOf(name string) string { return name[len(keys.FirstID(name)):] }

func nameOf(name string) keys.Series {
	series, _ := keys.ParseSeries(name) // it was made by Series.Key
	return series
}

// sameMeter returns how many of the first names are of one meter.
func sameMeter(names []string) (n int) {
	for n < len(names) && meterOf(names[n]) == meterOf(names[0]) {
		n++
	}
	return n
}

// end begins the read of what has been listed.
func (c *census) end() {
	c.close()
	if !c.inDirectory && c.shared == nil {
		// The listing was of the margins, in which these may have no reading.
		for _, series := range c.query.far.Series {
			if name := (keys.Series{Feeder: series.Feeder, Meter: series.Meter}).Key(); c.query.admits(keys.Under(name)) && (c.known == nil || c.known.has(name)) {
				c.count(name)
			}
		}
	}
	slices.SortFunc(c.names, func(a, b string) int { return cmp.Or(cmp.Compare(meterOf(a), meterOf(b)), cmp.Compare(a, b)) })
	var single []string
	for c.names = slices.Compact(c.names); len(c.names) > 0; {
		n := sameMeter(c.names)
		if n == 1 {
			single = append(single, c.names[0])
		} else {
			c.moved = append(c.moved, slices.Clone(c.names[:n]))
		}
		c.names = c.names[n:]
	}
	slices.Sort(single)
	slices.SortFunc(c.moved, func(a, b []string) int { return cmp.Compare(a[0], b[0]) })

	// The feeders that were not asked for may matter too, and only the directory has them.
	q := c.query
	if q.sharing = newSharing(q, q.unsurveyed != nil); c.shared != nil {
		q.sharing.toHorizon, c.names, c.shared = true, nil, nil
		return
	}
	if !c.inDirectory && !q.digest.Increase {
		q.sharing.putOff = c.putOff
	}
	spans := c.known.narrow(without(q.spans, q.holes))
	if c.names = nil; q.unsurveyed != nil {
		q.survey = newSurvey(q, spans, &Known{Meters: single, counted: true})
		return
	}
	q.spreadTo(single...)
	q.readAll(q.newFarScan(onlyOf(q.digest, single), partsWith(spans, single)))
}

// partsWith returns those of ascending spans that have some meters, each with few enough for one call.
func partsWith(spans keys.Spans, meters []string) (parts []keys.Span) {
	for _, few := range scan.SpansOfFew(meters) {
		parts = append(parts, spans.Near(few).Within(few)...)
	}
	return parts
}

// cutAmong is partsWith that leaves out no key.
func cutAmong(spans keys.Spans, meters []string) (parts []keys.Span) {
	for from, i := keys.Everything.Start, scan.MetersPerLookUp; len(spans) > 0 && from != keys.Everything.End; i += scan.MetersPerLookUp {
		few := keys.Span{Start: from, End: keys.Everything.End}
		if i < len(meters) {
			few.End = keys.First(meters[i])
		}
		parts, from = append(parts, spans.Near(few).Within(few)...), few.End
	}
	return parts
}

func onlyOf(total *digest.Spec, meters []string) *digest.Spec {
	spec := *total
	spec.Meters, spec.Listed = meters, true
	return &spec
}

// nextMoved takes a meter that was listed on several feeders.
func (c *census) nextMoved() *share {
	each := new(share)
	for _, name := range c.moved[0] {
		series := nameOf(name)
		each.meter, each.feeders = series.Meter, append(each.feeders, series.Feeder)
	}
	c.moved[0], c.moved = nil, c.moved[1:]
	return each
}

func (c *census) close() {
	if c.scan != nil {
		c.scan.Close()
		c.scan = nil
	}
}

// without returns the keys of spans that are in none of holes. Both ascend, and are disjoint.
func without(spans, holes []keys.Span) (rest []keys.Span) {
	if len(holes) == 0 {
		return spans
	}
	_, rest = keys.Spans(holes).Divide(spans)
	return rest
}
