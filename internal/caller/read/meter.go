package read

import (
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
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
	word  scan.Word
	// peek and directory are set while they are being read.
	peek      *scan.Peek
	directory *scan.Scan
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
}

func newMeterRead(query *Query, meter string) *meterRead {
	m := &meterRead{query: query, meter: meter}
	m.guess, m.began = m.query.reader.guess(m.meter), m.query.reader.deletions.Now()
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

func (m *meterRead) readsPoints() bool { return len(m.cursors) > 0 && m.cursors[0].scan.Digest == nil }

func (m *meterRead) read(feeder string) {
	i, found := slices.BinarySearchFunc(m.feeders, feeder, m.query.copies.compareFeeders)
	if found || len(m.spansOn(feeder)) == 0 {
		return
	}
	if m.gaveParts {
		m.query.Doom(ErrMoved)
		return
	}
	if len(m.feeders) == MaxFeedersOfMeter {
		m.query.Doom(fmt.Errorf("%w: meter %q is on more than %d feeders; name the feeders to read", route.ErrInvalid, m.meter, MaxFeedersOfMeter))
		return
	}
	if m.query.spread != nil { // other reads are spared the key
		m.query.spreadTo(keys.Series{Feeder: feeder, Meter: m.meter}.Key())
	}
	spec := m.query.digest
	if m.asPoints {
		spec = nil
	} else if spec != nil && spec.Kind.Buckets() && len(m.cursors) > 0 && (m.query.IDRule.Joins() || m.cursors[0].scan.Digest == nil) {
		// Two feeders may hold the same reading, which only their points can show.
		spec = nil
		m.askFirstFor(nil)
	}
	m.feeders = slices.Insert(m.feeders, i, feeder)
	m.cursors = slices.Insert(m.cursors, i, m.newCursor(feeder, spec))
}

// askFirstFor begins the first cursor again, if it is for a digest.
func (m *meterRead) askFirstFor(spec *digest.Spec) {
	if first := m.cursors[0]; first.scan.Digest != nil {
		first.close()
		m.cursors[0] = m.newCursor(m.feeders[0], spec)
	}
}

func (m *meterRead) spansOn(feeder string) []keys.Span {
	return without([]keys.Span{m.unread(feeder)}, m.query.holes)
}

func (m *meterRead) newCursor(feeder string, spec *digest.Spec) *cursor {
	far := m.horizonOn(feeder, spec)
	s := far.NewScan(&m.query.Group, m.query.selection, spec, m.query.short && spec == nil, m.spansOn(feeder))
	s.Listen(&m.word)
	s.Admit = m.admitFrom(feeder)
	c := &cursor{scan: s}
	if m.leadsWith(feeder) {
		m.leading, s.Admit = c, m.admitLeading()
	}
	return c
}

// share returns how much of QueryBytes it takes. Once all its frames have come that is usually little, so a meter that waits for a slow range holds up no later ones.
func (m *meterRead) share() int {
	if m.held == 0 {
		return (1 + max(1, len(m.cursors))) * (scan.QueryBytes / scansAhead)
	}
	return m.held
}

// noteHeld sets held if nothing is left to fetch.
func (m *meterRead) noteHeld() {
	held := scan.LegBytes
	for _, c := range m.cursors {
		bytes, fetched := c.scan.Held()
		if !fetched {
			return
		}
		held += bytes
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
	case m.word.Given:
		m.settle(m.word.Feeders)
	case m.directory != nil || m.guess.unsure || !slices.ContainsFunc(m.cursors, func(c *cursor) bool { return c.scan.Unanswered() }):
		m.readDirectory()
	}
	if len(m.cursors) > guessed || m.crowded() {
		m.stepCursors()
	}
}

func (m *meterRead) stepCursors() {
	if m.leading != nil {
		if m.leading.scan.Step(); m.leading.scan.Unanswered() {
			return
		}
		m.leading = nil
	}
	for _, c := range m.cursors {
		c.scan.Step()
	}
	for _, probe := range m.probes {
		probe.Step()
	}
}

func (m *meterRead) readDirectory() {
	if m.directory == nil {
		m.directory = m.query.NewMeterScan(keys.All(keys.Span{}), nil, true, keys.Directory(m.meter))
	}
	m.directory.Step()
	state := m.directory.Next()
	for ; state == scan.Ready; state = m.directory.Next() {
		feeder := listedFeeder(m.directory.Blocks.Series)
		m.fetch(feeder)
		if len(m.listed) <= maxGuess {
			m.listed = append(m.listed, feeder)
		}
	}
	if state == scan.Finished {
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
			m.query.StepAgain()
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
		m.directory.Close()
	}
	m.settled, m.directory, m.listed = true, nil, feeders
}

// end keeps what was found, once the ranges have had their say.
func (m *meterRead) end() scan.Progress {
	if m.told {
		return scan.Finished
	}
	slices.Sort(m.listed)
	m.query.reader.guesses.correct(m.meter, m.guess, guess{feeders: m.listed, unsure: !m.word.Given})
	return scan.Finished
}

// fill has each cursor hold a point, and drops those that have ended.
func (m *meterRead) fill() scan.Progress {
	for filled := 0; filled < len(m.cursors); {
		c := m.cursors[filled]
		switch c.fill() {
		case scan.Waiting:
			return scan.Waiting
		case scan.Ready:
			filled++
		default:
			c.close()
			m.cursors = slices.Delete(m.cursors, filled, filled+1)
		}
	}
	if len(m.cursors) == 0 {
		return m.end()
	}
	return scan.Ready
}

func (m *meterRead) next(out *Columns) scan.Progress {
	if !m.settled || m.stale || !m.probed() {
		return scan.Waiting
	}
	if m.finishReading(out) {
		return scan.Ready
	}
	state, q := m.fill(), m.query
	switch {
	case state == scan.Waiting:
	case q.last != nil && q.IDRule.Apart && q.IDRule.Shares() || len(m.lasts.list) > 0:
		return m.nextOfLasts(out)
	case state == scan.Finished:
	case q.digest != nil && !q.IDRule.Joins():
		if m.last.Meter != "" {
			q.Doom(errIDsChanged)
			return scan.Waiting
		}
		m.gaveParts = true
		merge(m.cursors[:1], everyPoint, ofNothing, out) // each feeder has rows of its own
	case m.settlesClashes() && !m.passClash():
		return scan.Waiting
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
	switch ids := &m.query.IDRule; {
	case ids.Joins():
		return m.query.copies
	case ids.Shares():
		return everyFeeder
	}
	return everyPoint
}

// nextPart is next for a digest.
func (m *meterRead) nextPart(out *Part) scan.Progress {
	if !m.settled {
		return scan.Waiting
	}
	if m.readsPoints() {
		state := m.next(&out.Points)
		out.Form, out.Series = PointsForm, keys.Series{Feeder: out.Points.Feeder, Meter: out.Points.Meter, Channel: out.Points.Channel}
		out.Billed = slices.Contains(m.billed, out.Feeder)
		if out.Elsewhere, out.Crowded = slices.Contains(m.others, out.Feeder), m.crowded(); m.only != nil {
			out.Feeder = *m.only
		}
		return state
	}
	if m.query.copies == everyName && m.heedsMoves() {
		return m.nextOfNames(out)
	}
	for len(m.cursors) > 0 {
		if state := m.cursors[0].nextPart(out); state != scan.Finished {
			m.gaveParts = m.gaveParts || state == scan.Ready
			return state
		}
		m.cursors = m.cursors[1:]
	}
	return m.end()
}

func (m *meterRead) close() {
	if m.endPeek(); m.directory != nil {
		m.directory.Close()
	}
	for _, c := range m.cursors {
		c.close()
	}
	for _, probe := range m.probes {
		probe.Close()
	}
	if m.probes, m.leading = nil, nil; m.inquiry != nil {
		m.inquiry.Scan.Close()
		m.inquiry = nil
	}
}
