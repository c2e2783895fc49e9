package route

import (
	"fmt"
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// MaxFeedersOfMeter bounds the feeders merged for one meter, since each needs a stream and buffers.
const MaxFeedersOfMeter = 1024

// meterRead answers for one meter. It fetches from the feeders that it guesses, and
// learns which there are from one of their ranges or else from the directory.
// So a right guess saves a scan, and a wrong one cannot hide a feeder.
type meterRead struct {
	query *Query
	meter string
	guess guess
	word  word
	// peek and directory are set while they are being read.
	peek      *leg
	directory *scan
	listed    []string
	// settled means that cursors is complete, and told that it was given its feeders, which may not be all.
	settled, told bool
	// cursors is in feeder order. It has one for each of feeders until reading begins.
	cursors []*cursor
	feeders []string
	// held, unless zero, is the memory that it had once all its frames had come.
	held int
	rereading
	// only, if set, is the one feeder that is asked for. An increase also reads the others, which are not, unless they are too many.
	only   *string
	others []string
	// billed is as in a surveyRead. asPoints has even a lone feeder read as points.
	billed   []string
	asPoints bool
	// further, if set, are the only channels that are read, and to the horizon.
	further []string
}

// word is a range's word, under its read check, that a meter is on no feeders but these.
type word struct {
	given   bool
	feeders []string
}

func (w *word) wanted() bool { return w != nil && !w.given }

func (w *word) hear(head *protocol.ScanFrame) {
	if !w.wanted() || !head.Vouched || slices.ContainsFunc(head.Others, func(feeder string) bool { return keys.CheckName("feeder", feeder, keys.MaxIDLength) != nil }) {
		return
	}
	if name, err := keys.ParseSeries(head.Covered.Start.Series); err == nil {
		w.given, w.feeders = true, append(head.Others, name.Feeder)
	}
}

func newMeterRead(query *Query, meter string) *meterRead {
	return (&meterRead{query: query, meter: meter}).begin()
}

func (m *meterRead) begin() *meterRead {
	m.guess, m.began = m.query.router.guess(m.meter), m.query.router.deletions.moment.Load()
	for _, feeder := range m.guess.feeders {
		m.fetch(feeder)
	}
	m.beginPeek()
	return m
}

// fetch reads a feeder if it is asked for, and otherwise notes it.
func (m *meterRead) fetch(feeder string) {
	if m.only != nil || m.query.admits(keys.Meter(feeder, m.meter)) {
		m.read(feeder)
	} else if m.query.unsurveyed != nil && m.query.canClaim(feeder) && len(m.others) <= MaxOtherFeeders && !slices.Contains(m.others, feeder) {
		m.others = append(m.others, feeder)
	}
}

func (m *meterRead) crowded() bool { return len(m.others) > MaxOtherFeeders }

func (m *meterRead) read(feeder string) {
	i, found := slices.BinarySearchFunc(m.feeders, feeder, m.query.copies.compareFeeders)
	if found || len(m.spansOn(feeder)) == 0 {
		return
	}
	if m.gaveParts {
		m.query.fail(ErrMoved)
		return
	}
	if len(m.feeders) == MaxFeedersOfMeter {
		m.query.fail(fmt.Errorf("%w: meter %q is on more than %d feeders; name the feeders to read", ErrInvalid, m.meter, MaxFeedersOfMeter))
		return
	}
	if m.query.spread != nil { // other reads are spared the key
		m.query.spreadTo(keys.Series{Feeder: feeder, Meter: m.meter}.Key())
	}
	spec := m.query.digest
	if m.asPoints {
		spec = nil
	} else if spec != nil && spec.Kind.Buckets() && len(m.cursors) > 0 && (m.query.idRule.joins() || m.cursors[0].scan.digest == nil) {
		// Two feeders may hold the same reading, which only their points can show.
		spec = nil
		m.askFirstFor(nil)
	}
	m.feeders = slices.Insert(m.feeders, i, feeder)
	m.cursors = slices.Insert(m.cursors, i, m.newCursor(feeder, spec))
}

// askFirstFor begins the first cursor again, if it is for a digest.
func (m *meterRead) askFirstFor(spec *digest.Spec) {
	if first := m.cursors[0]; first.scan.digest != nil {
		first.close()
		m.cursors[0] = m.newCursor(m.feeders[0], spec)
	}
}

func (m *meterRead) spansOn(feeder string) []keys.Span {
	return without([]keys.Span{m.unread(feeder)}, m.query.holes)
}

func (m *meterRead) newCursor(feeder string, spec *digest.Spec) *cursor {
	far := m.query.farInMeters.horizon(m.query.digest, feeder, m.meter)
	s := far.newScan(m.query, m.selection(), spec, m.query.short && spec == nil, m.spansOn(feeder))
	s.legs[0].word, s.admit = &m.word, m.admitFrom(feeder)
	c := &cursor{scan: s}
	if m.leadsWith(feeder) {
		m.leading, s.admit = c, m.admitLeading()
	}
	return c
}

// share returns how much of queryBytes it takes. Once all its frames have come that is usually little, so a meter that waits for a slow range holds up no later ones.
func (m *meterRead) share() int {
	if m.held == 0 {
		return (1 + max(1, len(m.cursors))) * (queryBytes / scansAhead)
	}
	return m.held
}

// noteHeld sets held if nothing is left to fetch.
func (m *meterRead) noteHeld() {
	held := legBytes
	for _, c := range m.cursors {
		if len(c.scan.later) > 0 {
			return
		}
		for _, l := range c.scan.legs {
			if !l.fetched() {
				return
			}
			held += legBytes + l.heldBytes()
		}
	}
	m.held = held
}

func (m *meterRead) step() {
	if m.held > 0 {
		return
	}
	if m.stepInquiry(); m.stale {
		m.reread()
	}
	if m.fetchMore(); m.settled && m.inquiry == nil && len(m.probes) == 0 {
		m.noteHeld()
	}
}

func (m *meterRead) fetchMore() {
	m.stepPeek()
	m.stepCursors()
	if m.settled {
		return
	}
	guessed := len(m.cursors)
	switch {
	case m.word.given:
		m.settle(m.word.feeders)
	case m.directory != nil || m.guess.unsure || !slices.ContainsFunc(m.cursors, (*cursor).unanswered):
		m.readDirectory()
	}
	if len(m.cursors) > guessed || m.crowded() {
		m.stepCursors()
	}
}

func (c *cursor) unanswered() bool {
	first := c.scan.legs[0]
	return len(first.frames) == 0 && !first.fetched()
}

func (m *meterRead) stepCursors() {
	if m.leading != nil {
		if m.leading.scan.step(); m.leading.unanswered() {
			return
		}
		m.leading = nil
	}
	for _, c := range m.cursors {
		c.scan.step()
	}
	for _, probe := range m.probes {
		probe.step()
	}
}

func (m *meterRead) readDirectory() {
	if m.directory == nil {
		m.directory = newMeterScan(m.query, keys.All(keys.Span{}), nil, true, keys.Directory(m.meter))
	}
	m.directory.step()
	state := m.directory.next()
	for ; state == ready; state = m.directory.next() {
		feeder := listedFeeder(m.directory.blocks.series)
		m.fetch(feeder)
		if len(m.listed) <= maxGuess {
			m.listed = append(m.listed, feeder)
		}
	}
	if state == finished {
		m.settle(m.listed)
	}
}

// listedFeeder takes an entry of the directory that has been checked with its frame.
func listedFeeder(entry []byte) string {
	_, id, _, _ := keys.Cut(entry)
	var text [keys.MaxIDLength]byte
	return string(keys.AppendIDText(text[:0], id))
}

func (m *meterRead) settle(feeders []string) {
	m.endPeek()
	for _, feeder := range feeders {
		if m.fetch(feeder); m.clashReads >= firstProbedRead && !slices.Contains(m.feeders, feeder) {
			m.probe(feeder)
			m.query.stepAgain()
		}
	}
	switch {
	case len(m.cursors) == 0:
	case m.crowded():
		m.askFirstFor(m.query.unsurveyed)
	default:
		for _, feeder := range m.others {
			m.read(feeder)
		}
	}
	if m.directory != nil {
		m.directory.close()
	}
	m.settled, m.directory, m.listed = true, nil, feeders
}

// end keeps what was found, once the ranges have had their say.
func (m *meterRead) end() progress {
	if m.told {
		return finished
	}
	slices.Sort(m.listed)
	m.query.router.guesses.correct(m.meter, m.guess, guess{feeders: m.listed, unsure: !m.word.given})
	return finished
}

// fill has each cursor hold a point, and drops those that have ended.
func (m *meterRead) fill() progress {
	for filled := 0; filled < len(m.cursors); {
		c := m.cursors[filled]
		switch c.fill() {
		case waiting:
			return waiting
		case ready:
			filled++
		default:
			c.close()
			m.cursors = slices.Delete(m.cursors, filled, filled+1)
		}
	}
	if len(m.cursors) == 0 {
		return m.end()
	}
	return ready
}

func (m *meterRead) next(out *Columns) progress {
	if !m.settled || m.stale || !m.probed() {
		return waiting
	}
	if m.finishReading(out) {
		return ready
	}
	state, q := m.fill(), m.query
	switch {
	case state == waiting:
	case q.last != nil && q.idRule.apart && q.idRule.shares() || len(m.lasts.list) > 0:
		return m.nextOfLasts(out)
	case state == finished:
	case q.digest != nil && !q.idRule.joins():
		if m.last.Meter != "" {
			q.fail(errIDsChanged)
			return waiting
		}
		m.gaveParts = true
		merge(m.cursors[:1], everyPoint, ofNothing, out) // each feeder has rows of its own
	case m.settlesClashes() && !m.passClash():
		return waiting
	default:
		merge(m.cursors, m.copyRule(), m.wariness(), out)
		return m.give(out)
	}
	return state
}

func (m *meterRead) wariness() wariness {
	switch {
	case m.changed:
		return ofCopies
	case m.settlesClashes():
		return ofClashes
	}
	return ofNothing
}

func (m *meterRead) copyRule() copyRule {
	switch ids := &m.query.idRule; {
	case ids.joins():
		return m.query.copies
	case ids.shares():
		return everyFeeder
	}
	return everyPoint
}

// nextPart is next for a digest.
func (m *meterRead) nextPart(out *Part) progress {
	if !m.settled {
		return waiting
	}
	if len(m.cursors) > 0 && m.cursors[0].scan.digest == nil {
		state := m.next(&out.Points)
		out.Form, out.Series = PointsForm, keys.Series{Feeder: out.Points.Feeder, Meter: out.Points.Meter, Channel: out.Points.Channel}
		out.Billed, out.ToHorizon = slices.Contains(m.billed, out.Feeder), m.further != nil
		if out.Elsewhere, out.Crowded = slices.Contains(m.others, out.Feeder), m.crowded(); m.only != nil {
			out.Feeder = *m.only
		}
		return state
	}
	if m.query.copies == everyName && m.heedsMoves() {
		return m.nextOfNames(out)
	}
	for len(m.cursors) > 0 {
		if state := m.cursors[0].nextPart(out); state != finished {
			m.gaveParts = m.gaveParts || state == ready
			return state
		}
		m.cursors = m.cursors[1:]
	}
	return m.end()
}

func (m *meterRead) close() {
	if m.endPeek(); m.directory != nil {
		m.directory.close()
	}
	for _, c := range m.cursors {
		c.close()
	}
	for _, probe := range m.probes {
		probe.close()
	}
	if m.probes, m.leading = nil, nil; m.inquiry != nil {
		m.inquiry.close()
		m.inquiry = nil
	}
}
