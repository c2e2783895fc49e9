package replica

import (
	"slices"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
)

// logged is false of a piece that only shuts out writes of its keys. No delete of those readings need reach this range, and so clear its log.
// Only this leader needs the keys, as a later one takes the entry for a write of all.
func (w *Write) logged() bool { return w.Kind != whereabouts.ShutOut }

// mixture keeps those out of any entry that has a wave's piece, which a later leader takes for whole.
type mixture struct{ wave, unlogged bool }

func (m mixture) with(w *Write) mixture {
	return mixture{m.wave || w.logged() && w.Tickets != nil, m.unlogged || !w.logged()}
}

func (m mixture) allowed() bool { return !m.wave || !m.unlogged }

// withUnlogged completes the verdicts of an entry that has just been applied. A split may have come before it.
func (s *seat) withUnlogged(writes []Write, verdicts []rangestate.Verdict) []rangestate.Verdict {
	if len(verdicts) == len(writes) {
		return verdicts
	}
	all := slices.Clone(verdicts)
	for i := range writes {
		if w := &writes[i]; !w.logged() {
			all = slices.Insert(all, i, s.state.Judge(&w.Write))
		}
	}
	return all
}
