package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// A reading that gets two values while a command ends ids per feeder keeps both, and is marked until it is written again.

const disputeMark = "one value under a feeder and another under none"

// mayBeDisputed reports whether a reading was sent with a feeder and with none, and one of those while such a command ran.
func (b *readingBook) mayBeDisputed(r settle.Reading) bool {
	writes := slices.DeleteFunc(slices.Clone(b.writes[r]), func(w *sending) bool { return w.refused })
	if !slices.ContainsFunc(writes, func(w *sending) bool { return w.feeder == "" }) || !slices.ContainsFunc(writes, func(w *sending) bool { return w.feeder != "" }) {
		return false
	}
	for i, next := range b.rules[1:] {
		command := act{began: next.prepared, ended: next.ended}
		if b.rules[i].ids == declared.IDsPerFeeder && slices.ContainsFunc(writes, func(w *sending) bool {
			return (!w.succeeded || !w.before(&command)) && !command.before(&w.act)
		}) {
			return true
		}
	}
	return false
}

// disputedIn returns the readings that explain a gap, and fails if there are none.
func (b *readingBook) disputedIn(gap scan.Gap) (disputed []point, err error) {
	for _, r := range slices.SortedFunc(maps.Keys(b.writes), settle.Reading.Compare) {
		for _, feeder := range joinedFeeders {
			p := point{time: r.Time}
			if p.Feeder, p.Meter, p.Channel = feeder, r.Meter, r.Channel; gap.Span.Contains(p.key()) && b.mayBeDisputed(r) {
				disputed = append(disputed, p)
			}
		}
	}
	if len(disputed) == 0 || !strings.Contains(gap.Reason, disputeMark) {
		return nil, fmt.Errorf("no change of ids explains the gap at %s: %s", gap.Span, gap.Reason)
	}
	return disputed, nil
}

// readAroundDisputes requires that each gap of an answer holds readings that may be marked, and returns those.
// A gap is the hull of a range's marks, so all else in it must be served whole.
func (d *declarer) readAroundDisputes(c *client, request read.Request) (disputed []point, err error) {
	request.Partial = true
	if err := d.w.await(func(then func(error)) { c.query(request, then) }); err != nil {
		return nil, err
	}
	var rest keys.Spans
	for _, gap := range c.gaps {
		some, err := d.book.disputedIn(gap)
		if err != nil {
			return nil, err
		}
		disputed, rest = append(disputed, some...), append(rest, gap.Span)
	}
	for _, p := range disputed {
		rest = rest.Without(keys.Span{Start: p.key(), End: p.key().Next()})
	}
	if len(rest) == 0 {
		return disputed, nil
	}
	request = read.Request{From: request.From, To: request.To, Spans: rest.Disjoint()}
	if err := d.w.await(func(then func(error)) { c.query(request, then) }); err != nil {
		return nil, fmt.Errorf("reading beside the disputed readings: %w", err)
	}
	return disputed, nil
}

// endDisputes does what the mark asks for.
func (d *declarer) endDisputes() {
	disputed, err := d.readAroundDisputes(d.w.newClient(), everything)
	d.w.complain(err)
	for _, p := range disputed {
		p.Feeder = "20"
		d.w.counts["disputed readings written again"]++
		d.insist("writing a disputed reading again", func(c *client, then func(error)) {
			c.straggles, c.timeout = false, writeTimeout
			d.write(c, []point{p}, then)
		})
	}
}
