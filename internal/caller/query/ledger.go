package query

import (
	"maps"
	"slices"
	"sort"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// ledger keeps apart what each stretch of a read has given, so that it can be taken back. See read.Request.Stretched.
// It stays within ReliedBytes by adding up the sums of neighbours. What is for a plan's steps cannot be added up, and is then forgotten.
type ledger struct {
	// Each page has 1<<shift stretches.
	pages            []*page
	stretches, shift int
	bytes            int
	forgotten        bool
}

// page has what the keys from start up to the next page's have given.
type page struct {
	start keys.Key
	// settled says that no move bears on it, so that it is never taken back.
	takenBack, settled bool
	// sums has each feeder's, or else entries and loads have what was given to the steps.
	sums    map[string]*digest.Total
	entries [][]byte
	loads   []read.Digested
}

func newLedger() ledger { return ledger{pages: []*page{{start: keys.Everything.Start}}} }

func (l *ledger) begin(stretch keys.Key) {
	if l.stretches++; l.stretches>>l.shift == len(l.pages) {
		l.pages = append(l.pages, &page{start: stretch})
	}
}

// add takes the loads of a feeder, or of all.
func (l *ledger) add(d *read.Digested) error {
	err := l.addTo(l.pages[d.InStretch>>l.shift], d.Feeder, digest.ChannelLoads{Channel: d.Channel, Loads: d.Loads})
	for ; err == nil && l.bytes > ReliedBytes; l.shift++ {
		if len(l.pages) == 1 {
			return errHoldsMuch
		}
		err = l.join(2)
	}
	return err
}

func (p *page) sumOf(feeder string) *digest.Total {
	if p.sums == nil {
		p.sums = map[string]*digest.Total{}
	}
	if p.sums[feeder] == nil {
		p.sums[feeder] = new(digest.Total)
	}
	return p.sums[feeder]
}

// markUnseen is for a page that has all of a total.
func (p *page) markUnseen(spec *digest.Spec, all []digest.Unseen) error {
	groups := map[string][]digest.Unseen{}
	for _, u := range all {
		feeder := spec.Group.Of(u.Series).Feeder
		groups[feeder] = append(groups[feeder], u)
	}
	for feeder, unseen := range groups {
		sum := p.sumOf(feeder)
		if sum.MarkUnseen(spec, unseen); sum.Len() > digest.MaxRows {
			return read.ErrTotalTooLarge
		}
	}
	return nil
}

func (l *ledger) addTo(p *page, feeder string, more digest.ChannelLoads) error {
	sum := p.sumOf(feeder)
	before := sum.Len()
	sum.AddLoads([]byte(more.Channel), more.Loads)
	if l.bytes += rowBytes * (sum.Len() - before); sum.Len()-before == len(more.Loads) {
		l.bytes += pieceBytes + len(feeder) + len(more.Channel)
	}
	if sum.Len() > digest.MaxRows {
		return read.ErrTotalTooLarge
	}
	return nil
}

// join makes one page of every so many.
func (l *ledger) join(pages int) error {
	old := l.pages
	l.pages, l.bytes = nil, 0
	for i, p := range old {
		if old[i] = nil; i%pages == 0 {
			l.pages = append(l.pages, &page{start: p.start})
		}
		for _, each := range p.pieces(&read.Request{Summand: true}) {
			d := &each.digested
			if err := l.addTo(l.pages[i/pages], d.Feeder, digest.ChannelLoads{Channel: d.Channel, Loads: d.Loads}); err != nil {
				return err
			}
		}
	}
	return nil
}

// pieces takes its sums, in key order, as a request wants them.
func (p *page) pieces(r *read.Request) (all []piece) {
	for _, feeder := range slices.SortedFunc(maps.Keys(p.sums), keys.CompareIDs) {
		for _, c := range finish(r, p.sums[feeder].Take()) {
			all = append(all, piece{digested: read.Digested{Series: keys.Series{Feeder: feeder, Channel: c.Channel}, Loads: c.Loads}})
		}
	}
	return all
}

// keepEntriesOf has it keep a copy of all that a request gives to its steps.
func (l *ledger) keepEntriesOf(request *read.Request) {
	give := request.Stepped
	request.Stretched, request.Stepped = l.begin, func(entries []byte) error {
		if l.hasRoom(len(entries)) {
			p := l.pages[len(l.pages)-1]
			p.entries = append(p.entries, slices.Clone(entries))
		}
		return give(entries)
	}
}

func (l *ledger) keepLoads(d *read.Digested) {
	if l.hasRoom(pieceBytes + len(d.Feeder) + len(d.Meter) + len(d.Channel) + rowBytes*len(d.Loads)) {
		p := l.pages[d.InStretch]
		p.loads = append(p.loads, read.Digested{Series: d.Series, Loads: slices.Clone(d.Loads)})
	}
}

func (l *ledger) hasRoom(bytes int) bool {
	if l.bytes += bytes; l.forgotten || l.bytes > ReliedBytes {
		l.forget()
	}
	return !l.forgotten
}

func (l *ledger) forget() { *l = ledger{forgotten: true} }

// takeBack empties the page that has a key, and returns its span. That is empty if it has been taken back before.
func (l *ledger) takeBack(key keys.Key) (span keys.Span) {
	next := sort.Search(len(l.pages), func(i int) bool { return key.Less(l.pages[i].start) })
	p := l.pages[next-1]
	if p.takenBack || p.settled {
		return span
	}
	if *p, span = (page{start: p.start, takenBack: true}), (keys.Span{Start: p.start, End: keys.Everything.End}); next < len(l.pages) {
		span.End = l.pages[next].start
	}
	return span
}

// replace puts another's pages in the place of those that have been taken back. Its bytes include these.
func (l *ledger) replace(fresh *ledger) {
	kept := slices.DeleteFunc(l.pages[1:], func(p *page) bool { return p.takenBack })
	l.pages, l.bytes = slices.Concat(l.pages[:1], kept, fresh.pages), fresh.bytes
	slices.SortStableFunc(l.pages, func(a, b *page) int { return a.start.Compare(b.start) })
}

// replay gives steps all that has not been taken back.
func (l *ledger) replay(m *plan.Merger) error {
	for _, p := range l.pages {
		for _, entries := range p.entries {
			if err := m.AddEntries(entries); err != nil {
				return err
			}
		}
		for _, d := range p.loads {
			if err := m.AddBuckets(d.Series, nil, d.Loads); err != nil {
				return err
			}
		}
	}
	return nil
}
