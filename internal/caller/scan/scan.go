// Package scan fetches spans of keys in order, from whichever keepers answer. It tiles them with frames,
// checks each frame, and names the keys that it could not read. What they mean is left to its Sink.
package scan

import (
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A scan fetches from legsAhead ranges at once. While each has little to give, its time goes on
// round trips, so it takes on more, up to as many as QueryBytes has room for.
const (
	legsAhead, mostAhead = 8, QueryBytes / protocol.SmallReplyBytes
	// widenBy for each such range is fourfold in a round trip.
	widenBy = 3
	// A digest that gives little may take on legsPerNode for each node that the client knows of, so that it keeps them all at work. They hold up to widestLegs small replies.
	legsPerNode, widestLegs = 2, 1024
)

// Progress is the outcome of asking a reader for more.
type Progress uint8

// The outcomes.
const (
	Ready Progress = iota
	Waiting
	Finished
)

// Scan yields the stored blocks of ascending, disjoint spans in key order, or
// the records of their digest.
// Every kind of query reads through it.
type Scan struct {
	Env  *Group
	legs []*leg
	// later are the spans that have no leg yet, which takes far more memory.
	later []keys.Span
	// listed takes their place if each has times of its own.
	listed    []keys.Selection
	selection keys.Selection
	horizon   Horizon
	trimmer   *digest.Trimmer
	// Only the first legsAhead+wider legs have calls or frames.
	wider  int
	Digest *digest.Spec
	brief  bool
	// Blocks, or Records for a digest, is in the first frame of the first leg, if reading is set.
	Blocks  blocks
	Records digest.Reader
	reading bool
	// Opened, if set, sees each frame before its blocks are read.
	Opened func(*Frame)
	// Admit, if set, sees each frame first, and may keep it from being read.
	Admit func(*Frame) bool
}

// NewScan applies selection's window and channels to each of the spans. A nil spec asks for blocks.
func (e *Group) NewScan(selection keys.Selection, spec *digest.Spec, spans ...keys.Span) *Scan {
	return e.NewMeterScan(selection, spec, false, spans...)
}

// NewMeterScan is NewScan for one meter's points or its directory entries, which may be brief.
func (e *Group) NewMeterScan(selection keys.Selection, spec *digest.Spec, brief bool, spans ...keys.Span) *Scan {
	return new(Horizon).NewScan(e, selection, spec, brief, spans)
}

// NewListedScan reads selections one after another, each with its own times and channels.
func (e *Group) NewListedScan(listed []keys.Selection, spec *digest.Spec) *Scan {
	s := &Scan{Env: e, listed: listed, Digest: spec}
	s.addLegs()
	return s
}

func (s *Scan) addLegs() {
	for ; len(s.later) > 0 && len(s.legs) <= max(mostAhead, legsAhead+s.wider); s.later = s.later[1:] {
		s.legs = append(s.legs, s.newLeg(s.selection, s.later[0]))
	}
	for ; len(s.listed) > 0 && len(s.legs) <= mostAhead; s.listed = s.listed[1:] {
		s.legs = append(s.legs, s.newLeg(s.listed[0], s.listed[0].Span))
	}
}

func (s *Scan) newLeg(selection keys.Selection, span keys.Span) *leg {
	selection.Span = span
	return &leg{
		env: s.Env, selection: s.horizon.widen(selection), digest: s.Digest, flanks: s.horizon.Flanks, start: span.Start,
		brief: s.brief, follows: keys.DirectorySpace.Contains(span.Start),
	}
}

// Step takes in replies and makes the calls that are due.
func (s *Scan) Step() {
	if s.wider > 0 && len(s.legs) > 0 && s.legs[0].long && (s.Digest == nil || !s.legs[0].slight) {
		s.narrow() // or the long one would have only a small share of QueryBytes
	}
	for i := 0; i < len(s.begun()); i++ {
		l := s.legs[i]
		rest, err := l.step()
		if err != nil {
			s.Env.Doom(err)
			return
		}
		if !rest.Empty() {
			s.legs = slices.Insert(s.legs, i+1, s.newLeg(l.selection, rest))
			if ahead := len(s.begun()); len(s.legs) > ahead {
				s.legs[ahead].reset()
			}
		}
	}
}

func (s *Scan) begun() []*leg {
	legs := s.legs[:min(len(s.legs), legsAhead+s.wider)]
	if s.Env.Sink.UnnamedFirst() {
		if named := slices.IndexFunc(legs, func(l *leg) bool { return keys.NamedFeeders.Contains(l.start) }); named > 0 {
			return legs[:named]
		}
	}
	return legs
}

func (s *Scan) widest() int {
	if s.Digest == nil && s.Env.Inquiry == nil || legsAhead+s.wider+widenBy <= mostAhead {
		return mostAhead
	}
	return max(min(legsPerNode*s.Env.Router.NodeCount(), widestLegs), mostAhead)
}

func (s *Scan) narrow() {
	for _, l := range s.begun()[min(len(s.begun()), legsAhead):] {
		l.reset()
	}
	s.wider = 0
}

// Next moves to the next block or record, which is in s.Blocks or s.Records until the next call.
func (s *Scan) Next() Progress {
	for len(s.legs) > 0 {
		if s.reading && s.advance() {
			return Ready
		}
		l := s.legs[0]
		if s.reading {
			l.frames[0].stream.Release(l.frames[0].raw)
			l.frames, s.reading = slices.Delete(l.frames, 0, 1), false
			l.env.StepAgain()
		}
		if len(l.frames) > 0 {
			if s.Admit != nil && !s.Admit(&l.frames[0]) {
				return Waiting
			}
			if lost := l.frames[0].lost; lost != nil && !s.Env.Sink.Skip(*lost) {
				return Waiting
			}
			s.open(&l.frames[0])
			continue
		}
		if !l.fetched() || l.gap != nil && !s.Env.Sink.Skip(*l.gap) {
			return Waiting
		}
		if s.legs[0], s.legs = nil, s.legs[1:]; l.slight {
			s.wider = min(s.wider+widenBy, s.widest()-legsAhead)
		} else if s.wider > 0 {
			s.wider--
		}
		s.addLegs()
		l.env.StepAgain()
	}
	return Finished
}

func (s *Scan) open(f *Frame) {
	if s.Env.Sink.Open(f); s.Opened != nil {
		s.Opened(f)
	}
	if s.reading = true; s.Digest != nil {
		s.Records = digest.NewReader(f.body)
		s.Env.Sink.TakeEntries(f.entries)
	} else {
		s.Blocks = f.blocks()
		if s.Blocks.exchanges = s.Env.WithExchanges; s.trimmer != nil {
			s.Blocks.trimmer, s.Blocks.tight, s.Blocks.even = s.trimmer, false, false
		}
	}
}

func (s *Scan) advance() bool {
	if s.Digest != nil {
		return s.Records.Next()
	}
	return !s.Env.Draining && s.Blocks.next()
}

// Close ends its calls and gives back its frames.
func (s *Scan) Close() {
	for _, l := range s.begun() {
		l.reset()
	}
	s.legs, s.later, s.reading = nil, nil, false
}

// Widen has it fetch from as many ranges as it may at once, which suits those that have little to give.
func (s *Scan) Widen() { s.wider = mostAhead - legsAhead }

// Listen has its first range asked for its word on the meter's other feeders.
func (s *Scan) Listen(w *Word) { s.legs[0].word = w }

// Frame returns the one that is being read.
func (s *Scan) Frame() *Frame { return &s.legs[0].frames[0] }

// Reached returns a key of the span that is being read.
func (s *Scan) Reached() keys.Key { return s.legs[0].start }

// Unanswered reports whether the range that it has come to has given nothing so far.
func (s *Scan) Unanswered() bool {
	first := s.legs[0]
	return len(first.frames) == 0 && !first.fetched()
}

// FailedRounds counts how often all keepers of that range have failed it.
func (s *Scan) FailedRounds() int { return s.legs[0].rounds }

// TurnedBack reports whether they have refused it twice. Keepers that are only slow or busy have not.
func (s *Scan) TurnedBack() bool {
	l := s.legs[0]
	return l.rounds > 1 && len(l.calls) == 0 && l.crowded == 0
}

// Held returns its memory, if nothing is left to fetch.
func (s *Scan) Held() (bytes int, fetched bool) {
	if len(s.later) > 0 {
		return 0, false
	}
	for _, l := range s.legs {
		if !l.fetched() {
			return 0, false
		}
		bytes += LegBytes + l.heldBytes()
	}
	return bytes, true
}

// GiveUp is for an owner that has run out of time. It says what the scan was waiting for, if anything, and whether a node had failed it.
func (s *Scan) GiveUp() (why string, failed bool) {
	if len(s.legs) == 0 {
		return "", false
	}
	l := s.legs[0]
	l.giveUp()
	return l.gap.Reason, len(l.complaints) > 0
}
