package replica

import (
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A witness leads for as long as it alone reaches both sides of a partition. It has no store to tell it which meters have their
// directory entries, so it remembers those that it has saved. That is a part of what a store would hold, if it were fed all that is applied.

// knownMeters has each pair of feeder and meter that a machine has saved while it led as a witness, with that leader's memo at the time.
type knownMeters struct {
	memos map[string]memo
	last  memo
}

// memo names a stretch of one leader's term in which its range lost no point. Zero is none.
type memo uint64

// mostKnownMeters take about 20 MB. Beyond them all are forgotten, which costs each one more registration.
const mostKnownMeters = 250_000

// noteMeters is for each entry that a leader applies.
func (s *seat) noteMeters(command *rangestate.Command, effect *rangestate.Effect) {
	l, known := s.leader, &s.host.knownMeters
	if s.isKeeper() || effect.Changed && mayRemovePoints(command.Change) {
		l.memo = 0
		return
	}
	for i, w := range command.Writes {
		if w.Kind != whereabouts.Points || effect.Verdicts[i] != rangestate.Saved {
			continue
		}
		if l.memo == 0 {
			known.last++
			l.memo = known.last
		}
		for reader := batch.Batch(w.Batch).Reader(); reader.Next(); {
			if series := reader.Series(); series[0] == keys.SpacePoints {
				known.add(turns.PairOf(series), l.memo)
			}
		}
	}
}

func mayRemovePoints(c *rangestate.Change) bool {
	return c.Action == rangestate.Delete || c.Action == rangestate.Drop || c.Action == rangestate.Retain || c.Epoch != 0
}

func (k *knownMeters) add(pair []byte, by memo) {
	if k.memos[string(pair)] == by {
		return
	} else if k.memos == nil || len(k.memos) >= mostKnownMeters {
		k.memos = map[string]memo{}
	}
	k.memos[string(pair)] = by
}

// recallMeters does for a write that met no store what a keeper's store does.
func (s *seat) recallMeters(w *Write) {
	if s.leader == nil || s.leader.memo == 0 || w.Stored != 0 || len(w.Unregistered) == 0 || !w.Readings || w.Adds != nil {
		return
	}
	reader, at := batch.Batch(w.Batch).Reader(), -1
	w.Stored, w.Unregistered = s.state.Applied.Index, slices.DeleteFunc(slices.Clone(w.Unregistered), func(position uint32) bool {
		for ; at < int(position); at++ {
			reader.Next()
		}
		return s.host.knownMeters.memos[string(turns.PairOf(reader.Series()))] == s.leader.memo
	})
	w.Trace()
}
