package route

import (
	"bytes"
	"slices"
	"strings"

	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// metersPerLookUp bounds the work of one call.
const metersPerLookUp = 2048

// lookUp reads the directory for the meters of some entries. It finds their joined feeders, and makes the rows
// that tell ranges of their other feeders.
type lookUp struct {
	// query serves the scan, and is never let in by itself.
	query *Query
	scan  *scan
	// entries ascend, and are those whose meters have yet to be read.
	entries []string
	ids     declared.IDs
	// shared are the ascending entries whose meters have been found with others.
	shared []string
	// joins has, for the pair of each entry, the pairs that are joined to it.
	joins map[string][]string
	// tells says that rows are wanted, and mutual that the other feeders are to be told too.
	tells, mutual bool
	// meter is being read, as the start of its entries' keys, and feeders are its ids so far.
	meter, feeders []byte
	ends           []int
	rows           *batch.Builder
	row            []byte
}

var emptyID = keys.AppendID(nil, "")

func (l *lookUp) begin(parent *env) *lookUp {
	l.query = &Query{env: env{router: parent.router, net: parent.net, deadline: parent.deadline, looksUp: true}, partial: true, losses: map[lossID]bool{}}
	var wanted []string
	for _, entry := range l.entries {
		switch meter := keys.FirstID(entry); {
		case len(wanted) > 0 && strings.HasPrefix(wanted[len(wanted)-1], meter):
		case l.tells || l.ids == declared.IDsUnique || entry[len(meter):] == string(emptyID):
			wanted = append(wanted, meter)
		default: // an id may be on thousands of other feeders, none of which matters
			wanted = append(wanted, meter+string(emptyID))
		}
	}
	l.scan, l.rows, l.joins = newEntriesScan(l.query, wanted), new(batch.Builder), map[string][]string{}
	return l
}

// newEntriesScan reads the directory's entries of some meters, given as the ascending starts of their keys.
func newEntriesScan(q *Query, meters []string) *scan {
	return newScan(q, keys.All(keys.Span{}), &digest.Spec{Kind: digest.Entries, Meters: meters}, spansOfFew(meters)...)
}

// EntriesOf asks for the directory's entries of some meters, given as for newEntriesScan.
func EntriesOf(meters []string) Request {
	return Request{Spans: spansOfFew(meters), From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Entries, Meters: meters}}
}

// spansOfFew covers the ascending starts of some meters' keys, with as many in each span as one call may name.
func spansOfFew(meters []string) (spans []keys.Span) {
	for some := range slices.Chunk(meters, metersPerLookUp) {
		spans = append(spans, keys.Span{Start: keys.First(some[0]), End: keys.Under(some[len(some)-1]).End})
	}
	return spans
}

// step reports whether the look-up has ended. It has failed if the query has an error, or a gap other than a loss.
func (l *lookUp) step(parent *env) (ended bool) {
	l.query.begin(parent.now)
	l.scan.step()
	state := l.scan.next()
	for ; state == ready; state = l.scan.next() {
		entry := l.scan.records.Series()
		meter := keys.FirstID(entry)
		if !bytes.Equal(meter, l.meter) {
			l.endMeter()
			l.meter = append(l.meter, meter...)
		}
		l.feeders = append(l.feeders, entry[len(meter):]...)
		l.ends = append(l.ends, len(l.feeders))
	}
	if parent.wake = min(parent.wake, l.query.wake); state == finished {
		l.endMeter()
	}
	return state == finished || l.query.err != nil || l.unread() != nil
}

func (l *lookUp) unread() *Gap {
	if at := slices.IndexFunc(l.query.gaps, func(gap Gap) bool { return !gap.Lost }); at >= 0 {
		return &l.query.gaps[at]
	}
	return nil
}

func (l *lookUp) endMeter() {
	for ; len(l.entries) > 0 && keys.FirstID(l.entries[0]) <= string(l.meter); l.entries = l.entries[1:] {
		if entry := l.entries[0]; keys.FirstID(entry) == string(l.meter) && string(l.feeders) != entry[len(l.meter):] {
			l.shared = append(l.shared, entry)
			l.addRows([]byte(entry[len(l.meter):]))
		}
	}
	l.meter, l.feeders, l.ends = l.meter[:0], l.feeders[:0], l.ends[:0]
}

func (l *lookUp) addRows(own []byte) {
	meter, start := l.meter[1:], 0
	// So many would cost the square of their number in rows.
	crowded := len(l.ends) > maxGuess
	for _, end := range l.ends {
		other := l.feeders[start:end]
		switch l.join(own, meter, other); {
		case bytes.Equal(other, own):
		case crowded:
			if l.add(own, meter, own); l.mutual {
				l.add(other, meter, other)
			}
		default:
			if l.add(own, meter, other); l.mutual {
				l.add(other, meter, own)
			}
		}
		start = end
	}
}

func (l *lookUp) join(feeder, meter, other []byte) {
	if turns.Joined(l.ids, string(keys.AppendIDText(nil, feeder)), string(keys.AppendIDText(nil, other))) {
		pair := pointSpace.Start.Series + string(feeder) + string(meter)
		l.joins[pair] = append(l.joins[pair], pointSpace.Start.Series+string(other)+string(meter))
	}
}

func (l *lookUp) add(feeder, meter, other []byte) {
	if !l.tells {
		return
	}
	l.row = whereabouts.AppendRow(l.row[:0], feeder, meter, other)
	l.rows.Add(l.row, 0, 0)
}

func (l *leg) method() protocol.Method {
	if l.env.looksUp {
		return protocol.MethodLookUp
	}
	return protocol.MethodScan
}

// skipUnwanted moves the leg of a digest that picks meters or probes on to the next that it is for, so that ranges with none need not even be up.
func (l *leg) skipUnwanted() {
	if l.digest == nil || !l.digest.Picks() && l.digest.Kind != digest.Probed || len(l.calls) > 0 {
		return
	}
	span := &l.selection.Span
	first := span.End
	if within := l.digest.Within(*span); len(within.Probes) > 0 {
		first = within.Probes[0].Start
	} else if len(within.Meters) > 0 {
		first = keys.First(within.Meters[0])
	}
	if span.Start.Less(first) {
		span.Start = first
	}
}
