// Package lineproto turns InfluxDB line protocol into points.
//
// A field whose value cannot be stored is refused by itself. Any other fault
// refuses its whole line, and never costs the lines around it.
package lineproto

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// ErrNoTimestamp refuses a line that has no time, when Parser.Now is zero.
var ErrNoTimestamp = errors.New("no timestamp, so a retry would save the reading twice; add one, or accept that with stamp=true")

// Sink takes the points of good lines. It must not keep the slices.
type Sink interface {
	AddBytes(feeder, meter, channel []byte, time int64, value float64) error
}

// Parser reads one stream of lines, which may arrive in several pieces.
type Parser struct {
	// FeederTag and MeterTag name the tags that hold the two ids.
	FeederTag, MeterTag string
	// IgnoredTags are left out of channels.
	IgnoredTags []string
	Precision   Precision
	// Now is the time of lines that have none. If it is zero, they are refused.
	Now time.Time
	// Stream, if set, refuses what would let a command report points that are not stored as they were meant.
	Stream *Stream
	// Yield, if set, is called after every few kilobytes of text.
	Yield func()
	// MaxFeederless, if set, has Parse stop at the first line end after so many points with no feeder, refused ones too.
	MaxFeederless int

	// Points counts the points given to sinks so far.
	Points int
	// PartBytes is about the memory of the points that the last Parse gave its sink. One line can take megabytes.
	PartBytes int
	// Stamped counts the lines that were given the time Now.
	Stamped int
	// Refused lists the lines that were refused, in whole or in part.
	Refused Refusals
	// Postponed, if set, says why a sound line cannot be read yet. The write must fail, so that its sender keeps it.
	Postponed error

	// feederless counts towards MaxFeederless.
	feederless int

	linesRead int
	line      line
	channel   []byte
	shapes    shapes
	readings  readings
}

// line is one parsed line. Its slices are reused.
type line struct {
	measurement []byte
	tags        []tag
	// ignored are those that takeIDs has taken out of tags.
	ignored   []ignoredTag
	fields    []field
	timestamp int64
	hasTime   bool
	// unstorable says why fields were left out.
	unstorable error
	// unescaped holds the names that could not be cut from the text as they stood.
	unescaped []byte
}

type tag struct{ key, value []byte }

type ignoredTag struct {
	place int
	value []byte
}

type field struct {
	key   []byte
	value float64
}

// pointOverhead is roughly what a sink spends on a point besides its names.
const pointOverhead = 40

// Parse gives sink the points of the lines at the front of text, and returns
// the rest. It stops at the first line end after about maxBytes of points and refusals.
// Unless text is the final piece, it leaves a last line that may be unfinished.
func (p *Parser) Parse(text []byte, final bool, sink Sink, maxBytes int) (rest []byte) {
	const yieldBytes = 4 << 10
	p.PartBytes, p.feederless = 0, 0
	maxFeederless := cmp.Or(p.MaxFeederless, math.MaxInt)
	for yieldAt := len(text) - yieldBytes; len(text) > 0 && maxBytes > 0 && p.feederless < maxFeederless; {
		if len(text) < yieldAt && p.Yield != nil {
			p.Yield()
			yieldAt = len(text) - yieldBytes
		}
		size, lines := p.shapes.read(text), 1
		var added int
		var err error
		if size > 0 {
			added, err = p.emitShaped(sink)
		} else if size = p.line.readPlain(text); size > 0 {
			added, err = p.emit(sink, text[:size])
		} else {
			if size = lineSize(text, final); size == 0 {
				break
			}
			size, lines, added, err = p.parseAny(text[:size], sink)
		}
		maxBytes, p.PartBytes = maxBytes-added, p.PartBytes+added
		if err != nil {
			p.Refused.add(p.linesRead+1, err)
			maxBytes -= pointOverhead
		}
		p.linesRead += lines
		text = text[size:]
	}
	return text
}

// parseAny takes a line of any kind, which spans several if a string in it does.
func (p *Parser) parseAny(text []byte, sink Sink) (size, lines, addedBytes int, err error) {
	err = p.line.readAny(text)
	if first := physicalSize(text, 0, true); err != nil && first < len(text) {
		// What closed the string was likely the opening quote of a later line.
		text = text[:first]
		err = cmp.Or(p.line.readAny(text), err)
	}
	lines = 1 + bytes.Count(text[:len(text)-1], []byte{'\n'})
	if err == nil && len(p.line.fields) > 0 && text[len(text)-1] != '\n' {
		err = p.Stream.checkLast(&p.line)
	}
	if err == nil && len(p.line.fields) > 0 {
		addedBytes, err = p.emit(sink, nil)
	}
	if err = cmp.Or(err, p.line.unstorable); err != nil && lines > 1 {
		err = fmt.Errorf("a string runs on to line %d; %w", p.linesRead+lines, err)
	}
	return len(text), lines, addedBytes, err
}

// Mark returns a function that puts the counts back as they are now, for text that is to be parsed again.
func (p *Parser) Mark() (rewind func()) {
	points, stamped, refused, linesRead := p.Points, p.Stamped, p.Refused, p.linesRead
	return func() { p.Points, p.Stamped, p.Refused, p.linesRead = points, stamped, refused, linesRead }
}

// LinesRead counts the lines that Parse has consumed.
func (p *Parser) LinesRead() int { return p.linesRead }

// RetryAdvice tells the sender of a write that failed whether its lines can be sent again.
func (p *Parser) RetryAdvice() string {
	if p.Stamped > 0 {
		return "lines with no timestamp may be saved, and would count twice if sent again"
	}
	return "it is safe to send everything again"
}

func (p *Parser) timeOf(timestamp int64, given bool) (int64, error) {
	p.Stream.noteLine(timestamp, given)
	switch {
	case given:
		return p.Precision.nanoseconds(timestamp)
	case p.Now.IsZero():
		return 0, ErrNoTimestamp
	}
	p.Stamped++
	return p.Now.Truncate(p.Precision.unit()).UnixNano(), nil
}

// emitShaped adds the points of a line whose shape, and so whose channels, have been accepted before.
func (p *Parser) emitShaped(sink Sink) (addedBytes int, err error) {
	s := &p.shapes
	at, err := p.timeOf(s.timestamp, s.hasTime)
	if err != nil {
		return 0, err
	}
	var pt point
	var refused fieldErrors
	pt.feeder, pt.meter, pt.time, pt.stamped = s.ids[holeFeeder], s.ids[holeMeter], at, !s.hasTime
	pt.ignored = s.ignored
	for i, channel := range s.last.channels {
		pt.channel, pt.value = channel, s.values[i]
		addedBytes += p.add(sink, &pt, &refused)
	}
	return addedBytes, refused.err(addedBytes > 0)
}

type point struct {
	feeder, meter, channel []byte
	time                   int64
	value                  float64
	stamped                bool
	ignored                ignoredTags
}

// add notes why a point was refused, so that its line can go on.
func (p *Parser) add(sink Sink, pt *point, refused *fieldErrors) (addedBytes int) {
	if len(pt.feeder) == 0 {
		p.feederless++
	}
	var err error
	if pt.stamped {
		err = p.Stream.claim(pt, p.linesRead+1)
	}
	if err == nil && len(p.IgnoredTags) > 0 {
		err = p.readings.claim(pt, p.linesRead+1)
	}
	if err == nil {
		err = sink.AddBytes(pt.feeder, pt.meter, pt.channel, pt.time, pt.value)
	}
	if err != nil {
		refused.add(err)
		return 0
	}
	p.Points++
	return len(pt.feeder) + len(pt.meter) + len(pt.channel) + pointOverhead
}

// emit checks the whole line before it adds any of its points. It is given the text of a plain line.
func (p *Parser) emit(sink Sink, plainText []byte) (addedBytes int, err error) {
	l := &p.line
	feeder, meter, err := p.takeIDs()
	if err != nil {
		return 0, err
	}
	at, err := p.timeOf(l.timestamp, l.hasTime)
	if err != nil {
		return 0, err
	}
	for _, f := range l.fields {
		p.channel = l.appendChannel(p.channel[:0], f.key)
		if err := keys.CheckName("channel", p.channel, keys.MaxChannelLength); err != nil {
			return 0, err
		}
	}
	var refused fieldErrors
	var ignored ignoredTags
	for _, t := range l.ignored {
		ignored = ignored.with(t.place, t.value)
	}
	for _, f := range l.fields {
		p.channel = l.appendChannel(p.channel[:0], f.key)
		addedBytes += p.add(sink, &point{feeder, meter, p.channel, at, f.value, !l.hasTime, ignored}, &refused)
	}
	if err := refused.err(addedBytes > 0); err != nil {
		return addedBytes, err
	}
	if plainText != nil && p.shapes.worthTrying() {
		p.shapes.learn(plainText, l, feeder, meter)
	}
	return addedBytes, nil
}

// takeIDs removes the two id tags and the ignored ones from the line, and sorts the others.
func (p *Parser) takeIDs() (feeder, meter []byte, err error) {
	others := p.line.tags[:0]
	for _, t := range p.line.tags {
		switch {
		case string(t.key) == p.FeederTag && feeder == nil:
			feeder = t.value
		case string(t.key) == p.MeterTag && meter == nil:
			meter = t.value
		default:
			others = append(others, t)
		}
	}
	p.line.tags = others
	slices.SortFunc(others, func(a, b tag) int { return bytes.Compare(a.key, b.key) })
	for i, t := range others {
		if string(t.key) == p.FeederTag || string(t.key) == p.MeterTag || i > 0 && bytes.Equal(t.key, others[i-1].key) {
			return nil, nil, fmt.Errorf("tag %.64q is given twice", t.key)
		}
	}
	if meter == nil {
		return nil, nil, errors.New("no " + p.MeterTag + " tag, which names the meter")
	}
	if len(others) > 0 && slices.Contains(p.IgnoredTags, declared.LostTags) {
		p.Postponed = declared.ErrLostTags
		return nil, nil, p.Postponed
	}
	p.line.ignored = p.line.ignored[:0]
	p.line.tags = slices.DeleteFunc(others, func(t tag) bool {
		place := slices.IndexFunc(p.IgnoredTags, func(name string) bool { return name == string(t.key) })
		if place >= 0 {
			p.line.ignored = append(p.line.ignored, ignoredTag{place, t.value})
		}
		return place >= 0
	})
	return feeder, meter, nil
}

// appendChannel appends measurement.field,key=value,... In each part, a
// backslash goes before any byte that could end that part, so that different
// lines never share a channel.
func (l *line) appendChannel(dst, fieldKey []byte) []byte {
	dst = append(appendEscaped(dst, l.measurement, '.'), '.')
	dst = appendEscaped(dst, fieldKey, ',')
	for _, t := range l.tags {
		dst = appendEscaped(append(dst, ','), t.key, '=')
		dst = appendEscaped(append(dst, '='), t.value, ',')
	}
	return dst
}

func appendEscaped(dst, part []byte, end byte) []byte {
	for _, c := range part {
		if c == end || c == '\\' {
			dst = append(dst, '\\')
		}
		dst = append(dst, c)
	}
	return dst
}
