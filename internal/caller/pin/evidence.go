package pin

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Nodes may know of different splits, and ranges may split between rounds. A key's stamps only rise through all that,
// so answers are compared key by key, in stretches that no answer cuts.

// evidence is what an attempt's rounds have shown so far.
type evidence struct {
	// stretches ascend, and have just the keys that are to be pinned.
	stretches []stretchEvidence
	// bounds has those of all answers, each with the first stretch that is not before it.
	bounds map[keys.Key]int
}

type stretchEvidence struct {
	span keys.Span
	// mark is the latest entry that any seat had applied before the pins, and led says that the leader was among those.
	mark whereabouts.Stamp
	led  bool
	// holders have pins of the range in, which are ready if any says so. earliest and latest bound their entries.
	holders          []cluster.Seat
	in               cluster.RangeID
	ready            bool
	earliest, latest whereabouts.Stamp
	// stir is the earliest that a keeper has named as the latest, in the last round. Each such word is an upper bound.
	stir whereabouts.Stamp
	// last is the latest step that has had an answer. None counts after a step that had none.
	last protocol.PinStep
}

func newEvidence(spans []keys.Span) *evidence {
	e := &evidence{bounds: map[keys.Key]int{}}
	for _, span := range spans {
		e.stretches = append(e.stretches, stretchEvidence{span: span})
	}
	return e
}

// clear is for the next attempt. It keeps the bounds, which are most of the work on a large cluster.
func (e *evidence) clear() {
	for i, s := range e.stretches {
		e.stretches[i] = stretchEvidence{span: s.span, holders: s.holders[:0]}
	}
}

// stirred reports whether a reading may have moved here between the mark and a step.
func (s *stretchEvidence) stirred(step protocol.PinStep) bool {
	return s.last == step && step != protocol.PinMark && s.stir > s.mark
}

// add takes some answers of a round.
func (e *evidence) add(step protocol.PinStep, answers []answer) {
	e.cutAt(answers)
	for i := range answers {
		for j := range answers[i].Ranges {
			r := &answers[i].Ranges[j]
			for at := e.bounds[r.Span.Start]; at < len(e.stretches) && e.stretches[at].span.Start.Less(r.Span.End); at++ {
				if s := &e.stretches[at]; s.last+1 >= step {
					s.add(step, &answers[i], r)
				}
			}
		}
	}
}

func (e *evidence) cutAt(answers []answer) {
	var cuts []keys.Key
	for i := range answers {
		for j := range answers[i].Ranges {
			span := &answers[i].Ranges[j].Span
			for _, bound := range [...]keys.Key{span.Start, span.End} {
				if _, known := e.bounds[bound]; !known {
					e.bounds[bound], cuts = 0, append(cuts, bound)
				}
			}
		}
	}
	if len(cuts) == 0 {
		return
	}
	slices.SortFunc(cuts, keys.Key.Compare)
	finer := make([]stretchEvidence, 0, len(e.stretches)+len(cuts))
	for _, s := range e.stretches {
		for ; len(cuts) > 0 && cuts[0].Less(s.span.End); cuts = cuts[1:] {
			if before := s; s.span.Start.Less(cuts[0]) {
				before.span.End, s.span.Start, s.holders = cuts[0], cuts[0], slices.Clone(s.holders)
				finer = append(finer, before)
			}
		}
		finer = append(finer, s)
	}
	e.stretches = finer
	for bound := range e.bounds { // in any order, since each is by itself
		e.bounds[bound] = sort.Search(len(finer), func(i int) bool { return !finer[i].span.Start.Less(bound) })
	}
}

func (s *stretchEvidence) add(step protocol.PinStep, by *answer, r *protocol.PinnedRange) {
	if s.last < step {
		s.last, s.stir = step, math.MaxUint64
	}
	s.stir = min(s.stir, r.Stamp)
	switch step {
	case protocol.PinMark:
		s.mark, s.led = max(s.mark, r.Stamp), s.led || r.Ready
	case protocol.PinTake:
		s.holders = append(s.holders, cluster.Seat{Node: cluster.Node{Name: by.Node, Addr: by.addr}, Keeper: true, Order: r.Order})
		s.earliest, s.latest = min(cmp.Or(s.earliest, r.Pinned), r.Pinned), max(s.latest, r.Pinned)
		s.in, s.ready = r.ID, s.ready || r.Ready
	}
}
