package read

import (
	"slices"

	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/lanes"
	"meterline/internal/wire/protocol"
)

// A scan costs far more than a meter's ten minutes. So the reads of many meters are fetched together, in one scan of each range, and then go on from memory.
// Whatever is out of the ordinary is left to a meter's own scans: marks, ranges that refuse, deletes, long series, and stays that cannot be judged by their flanks.

const (
	// sharedBytes bounds a batch. A point counts as a byte more than it takes, and a part as partBytes.
	sharedBytes, partBytes = scan.QueryBytes, 400
	// If a batch has room for only so few meters, their bytes outweigh their scans.
	leastBatch = 16
	// mostPairs bounds the meters that wait, each counted on all the feeders that it came with. A read takes a scan's memory for each.
	mostPairs = 4 * scan.MetersPerLookUp
)

// FewListed are the most meters of a list that each have their own scans, which take fewer round trips. Only tests change it.
var FewListed = 16

// sharing fetches the reads of some meters, a batch at a time and in their order.
type sharing struct {
	query *Query
	// queue has the shares that have not been taken. The first so many are fetched, or else are the batch that is under way.
	queue          []*share
	fetched, batch int
	// room is the most meters of a batch, and pairs adds up those of the queue.
	room, pairs int
	// looksUp says that only the directory has all of a meter's feeders. Until then, they are in entries.
	looksUp bool
	// toHorizon says that loads are read so far, and not only to their margins.
	toHorizon bool
	// putOff, if set, takes the loads for which those are too little, since the horizon may have more of their feeders.
	putOff func(*share)
	judge  lanes.Sufficiency
	mask   digest.Mask
	kept   []lanes.Kept
	fetch
}

// fetch is the scans of a batch.
type fetch struct {
	entries, digests, stays *cursor
	// of has the batch's shares by meter.
	of    map[string][]*share
	bytes int
	// began is the router's moment of deletions then. news says that a frame has named a later one, and repeated that the batch was begun again for that.
	began          uint64
	news, repeated bool
	// troubled says that the meters are to be read by themselves.
	troubled bool
	// times are those of stays, and far says that they reach the horizon.
	times keys.Selection
	far   bool
}

// share is one meter's read.
type share struct {
	meter   string
	feeders []string
	// pairs is how many of those it came with.
	pairs int
	// begin, if set, makes its read, which has yet to make a call. due, if set, reports whether it may be fetched.
	begin    func() *meterRead
	due      func() bool
	sighting *sighting
	// read is nil until it has been planned, and for one that has been put off.
	read *meterRead
	// waits says that it is for the scans under way to fetch.
	waits bool
}

func newSharing(q *Query, looksUp bool) *sharing {
	return &sharing{query: q, looksUp: looksUp, room: scan.MetersPerLookUp, toHorizon: q.far.All}
}

// sharesScans reports whether the query's list of meters does.
func (q *Query) sharesScans() bool {
	kind := digest.KindOf(q.digest)
	return len(q.meters) > FewListed && q.View != protocol.AsStored && q.stepped == nil &&
		(kind == digest.Totals || kind == digest.Summaries || kind == digest.Fringes || kind == digest.Ends)
}

func (s *sharing) isFull() bool { return len(s.queue) >= max(s.room, 1) || s.pairs >= mostPairs }

func (s *sharing) add(each *share) {
	each.pairs = len(each.feeders)
	s.queue, s.pairs = append(s.queue, each), s.pairs+each.pairs
}

// take returns the first share, if it has been fetched.
func (s *sharing) take() (first *share) {
	if s.fetched == 0 {
		return nil
	}
	first, s.queue[0], s.queue, s.fetched = s.queue[0], nil, s.queue[1:], s.fetched-1
	s.pairs -= first.pairs
	return first
}

func (s *sharing) step() {
	if s.fetched+s.batch == 0 {
		for s.batch < min(len(s.queue), max(s.room, 1)) && (s.queue[s.batch].due == nil || s.queue[s.batch].due()) {
			s.batch++
		}
		s.begin(false)
	}
	for s.batch > 0 && s.query.Failure == nil {
		switch {
		case s.troubled:
			s.leaveAlone()
		case s.bytes > sharedBytes:
			s.shorten()
		case s.news && !s.repeated:
			s.begin(true)
		case s.entries != nil:
			if !s.drain(&s.entries, s.takeEntry) {
				return
			}
			if s.entries == nil {
				s.plan()
			}
		case s.digests != nil || s.stays != nil:
			if digests, stays := s.drain(&s.digests, s.takePart), s.drain(&s.stays, s.takeStays); (!digests || !stays) && !s.isUpset() {
				return
			}
		case s.news:
			s.leaveAlone()
		default:
			s.finish()
		}
	}
}

func (s *sharing) isUpset() bool { return s.troubled || s.bytes > sharedBytes || s.news && !s.repeated }

// begin starts the batch afresh.
func (s *sharing) begin(repeated bool) {
	s.close()
	s.fetch = fetch{of: map[string][]*share{}, began: s.query.reader.deletions.Now(), repeated: repeated, troubled: s.room == 0}
	var wanted []string
	for _, each := range s.queue[:s.batch] {
		each.read, each.waits, s.of[each.meter] = nil, false, append(s.of[each.meter], each)
		if s.looksUp {
			wanted = append(wanted, keys.Directory(each.meter).Start.Series)
		}
	}
	switch {
	case s.troubled || s.batch == 0:
	case s.looksUp:
		slices.Sort(wanted)
		s.entries = s.cursorOf(s.query.NewEntriesScan(wanted))
	default:
		s.plan()
	}
}

func (s *sharing) cursorOf(shared *scan.Scan) *cursor {
	shared.Admit = func(f *scan.Frame) bool {
		s.troubled = s.troubled || f.IsMarked()
		// A reading may have gone to a feeder that the look-up lacked, or that was read earlier.
		if q := s.query; s.looksUp && q.Pins == nil && keys.PointSpace.Overlaps(f.Selection.Span) {
			s.news = q.reader.deletions.Hear(f.In, f.At.Era, s.began) < f.At.Era.Deletion || s.news
		}
		return !s.troubled
	}
	return &cursor{scan: shared}
}

// drain gives a scan's records to take. It reports false if it has to wait, and drops the cursor at its end.
func (s *sharing) drain(shared **cursor, take func(*cursor) scan.Progress) bool {
	c := *shared
	if c == nil {
		return true
	}
	for c.step(); !s.isUpset(); {
		switch take(c) {
		case scan.Waiting:
			// It may be for the keys between the meters.
			s.troubled = s.troubled || s.query.Failure == nil && c.scan.TurnedBack()
			return s.isUpset()
		case scan.Finished:
			c.close()
			*shared = nil
			return true
		}
	}
	return true
}

func (s *sharing) takeEntry(c *cursor) scan.Progress {
	var p Part
	state := c.nextPart(&p)
	if state == scan.Ready {
		for _, each := range s.of[p.Feeder] { // an entry has its two ids the other way round
			if !slices.Contains(each.feeders, p.Meter) && len(each.feeders) <= MaxOtherFeeders+1 {
				each.feeders = append(each.feeders, p.Meter)
			}
		}
	}
	return state
}

// plan begins the scans that stand in for those of the meters' reads.
func (s *sharing) plan() {
	for _, each := range s.queue[:s.batch] {
		each.read = s.readOf(each)
		each.waits = s.mayShare(each)
	}
	s.scanDigests()
	s.scanStays(s.toHorizon)
}

func (s *sharing) readOf(each *share) *meterRead {
	if each.begin != nil {
		return each.begin()
	}
	m := &meterRead{query: s.query, meter: each.meter, told: true}
	m.settle(each.feeders)
	return m
}

func (s *sharing) mayShare(each *share) bool {
	q, m := s.query, each.read
	switch {
	case m.crowded() || s.looksUp && (len(each.feeders) > MaxOtherFeeders+1 || slices.Contains(each.feeders, "")):
		return false
	case m.readsPoints() && q.digest.Kind == digest.Totals && !q.digest.Increase:
		return true
	}
	return len(q.farChannels[m.meter]) == 0 && (!m.readsPoints() || q.digest.Increase)
}

// scanOf is for the meters that wait for points, or for digests. It is nil if there are none.
func (s *sharing) scanOf(points bool, times keys.Selection, spec *digest.Spec) *cursor {
	q := s.query
	var wanted []string
	for _, each := range s.queue[:s.batch] {
		if m := each.read; each.waits && m.readsPoints() == points {
			for _, feeder := range m.feeders {
				wanted = append(wanted, keys.Series{Feeder: feeder, Meter: m.meter}.Key())
				q.deletions.NoteRead(keys.Meter(feeder, m.meter))
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	slices.Sort(wanted)
	wanted = slices.Compact(wanted)
	// The empty feeder is read first, by a span of its own.
	named, _ := slices.BinarySearch(wanted, keys.NamedFeeders.Start.Series)
	spans := slices.Concat(scan.SpansOfFew(wanted[:named]), scan.SpansOfFew(wanted[named:]))
	return s.cursorOf(q.NewScan(times, onlyOf(spec, wanted), without(spans, q.holes)...))
}

func (s *sharing) scanDigests() {
	spec := *s.query.digest
	if spec.Kind == digest.Totals {
		spec.Group = digest.EachMeter
	}
	s.digests = s.scanOf(false, s.query.selection, &spec)
}

func (s *sharing) takePart(c *cursor) scan.Progress {
	var p Part
	state := c.nextPart(&p)
	if state == scan.Ready {
		p.Stretch, s.bytes = p.Stretch.Clone(), s.bytes+partBytes+2*c.scan.Records.Size()
		s.eachCursor(p.Series, func(own *cursor) { own.parts = append(own.parts, p) })
	}
	return state
}

// eachCursor gives those that wait for a series.
func (s *sharing) eachCursor(series keys.Series, take func(*cursor)) {
	for _, each := range s.of[series.Meter] {
		if each.waits {
			if at := slices.Index(each.read.feeders, series.Feeder); at >= 0 {
				take(each.read.cursors[at])
			}
		}
	}
}

// shorten begins again with fewer meters.
func (s *sharing) shorten() {
	if s.room = s.batch / 4; s.room < leastBatch {
		s.room = 0
	}
	s.batch = min(s.batch, max(s.room, 1))
	s.begin(false)
}

// finish ends a round of scans.
func (s *sharing) finish() {
	var again []*share
	for _, each := range s.queue[:s.batch] {
		switch m := each.read; {
		case !each.waits && m != nil && m.held > 0:
		case !each.waits:
			s.leave(each)
		case !m.readsPoints() || s.suffice(each):
			m.goOnFromMemory()
		case !s.query.digest.Increase && !s.far && s.putOff == nil:
			again, each.read = append(again, each), s.readOf(each)
		default:
			s.leave(each)
		}
		each.waits = false
	}
	for _, each := range again {
		each.waits = true
	}
	if len(again) > 0 {
		s.scanStays(true)
		return
	}
	if 4*s.bytes < sharedBytes && s.batch == s.room {
		s.room = min(2*s.room, scan.MetersPerLookUp)
	}
	s.end()
}

func (s *sharing) leaveAlone() {
	s.close()
	for _, each := range s.queue[:s.batch] {
		s.leave(each)
	}
	s.end()
}

// leave has a meter read by its own scans.
func (s *sharing) leave(each *share) {
	switch {
	case s.putOff != nil && !s.toHorizon:
		each.read = nil
		s.putOff(each)
	case s.looksUp:
		each.read = newMeterRead(s.query, each.meter)
		for _, feeder := range each.feeders {
			each.read.fetch(feeder)
		}
	default:
		each.read = s.readOf(each)
	}
}

func (s *sharing) end() {
	s.fetched, s.batch, s.fetch = s.batch, 0, fetch{}
	s.query.StepAgain()
}

func (s *sharing) close() {
	for _, c := range []*cursor{s.entries, s.digests, s.stays} {
		if c != nil {
			c.close()
		}
	}
	s.entries, s.digests, s.stays = nil, nil, nil
}

// goOnFromMemory replaces the scans, which have made no call, by what has been fetched for them.
func (m *meterRead) goOnFromMemory() {
	m.held = scan.LegBytes
	for _, c := range m.cursors {
		c.scan.Close()
		for _, stay := range c.blocks {
			m.held += len(stay.Block)
		}
		for i := range c.parts {
			m.held += partBytes + 64*(len(c.parts[i].Rows)+len(c.parts[i].Loads))
		}
	}
}
