package tickets

import (
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

// The directory is in the order of meters, so a wave's new meters are scattered over all its ranges. In a large cluster the wave therefore offers
// their entries to the gatherers of the directory's spans, as a write offers its points. An entry may be saved late or twice, and so needs no ticket.
//
// A wave of entries takes the first two steps of a registration. It calls an entry Saved only if its meter has no other that matters.

// roll is what a wave of entries has besides.
type roll struct {
	// notify and ids are the most that any member has asked for. Gatherer.mu guards them until the wave has left.
	notify bool
	ids    declared.IDs
	// familiar are the indexes of the saved entries that are to be looked up, at lookAt or when the last is saved.
	familiar []int
	lookAt   time.Duration
	checks   []rollCheck
}

// rollCheck is a look-up, with the indexes of its entries.
type rollCheck struct {
	*write.LookUp
	all []int
}

// rollFor returns the wave that some entries are to join. It needs mu.
func (g *Gatherer) rollFor(now time.Duration, at *gathering, request *protocol.GatherRequest) *Wave {
	w := at.enrolling
	if w == nil || w.Closed {
		w = g.newWave(at, boarding{Departure: gather.Departure{LeaveAt: g.departureOf(now, at)}, Tempo: at.Tempo, roll: &roll{ids: request.IDs}})
		at.enrolling = w
	}
	w.roll.notify, w.roll.ids = w.roll.notify || request.Notify, write.JoinsMore(w.roll.ids, request.IDs)
	if at.traffic.Add(now, at.Beat, batch.Batch(request.Batch).Len()) < gather.ManyPieces { // so few would meet no others in their ranges
		w.LeaveBy(now)
	}
	return w
}

func (w *Wave) noteListed(p *write.Piece, _ *cluster.Route, result *protocol.WriteResult) {
	if w.markSaved(p, nil); len(w.roll.familiar) == 0 {
		w.roll.lookAt = w.Now + flow.Late
	}
	for _, i := range write.FamiliarIn(p, result) {
		if w.fates[i] == protocol.Saved {
			w.fates[i], w.saved, w.roll.familiar = pending, w.saved-1, append(w.roll.familiar, i)
		}
	}
}

// lookUp reports whether each entry that has been saved has its fate.
func (w *Wave) lookUp() (idle bool) {
	roll := w.roll
	if roll == nil {
		return true
	}
	if len(roll.familiar) > 0 && (w.rounds.Complete() || w.Due(roll.lookAt)) {
		slices.Sort(roll.familiar)
		var entries []string
		for _, i := range roll.familiar {
			entries = append(entries, w.merged.Key(i).Series)
		}
		l := write.NewSharingLookUp(&w.Env, entries, roll.ids, roll.notify)
		roll.checks, roll.familiar = append(roll.checks, rollCheck{l, roll.familiar}), nil
	}
	roll.checks = slices.DeleteFunc(roll.checks, func(c rollCheck) bool {
		if !c.Step(&w.Env) {
			return false
		}
		c.Close()
		for _, i := range c.all {
			if c.IsAlone(w.merged.Key(i).Series) {
				w.fates[i], w.saved = protocol.Saved, w.saved+1
			} else {
				w.fates[i] = protocol.Alone
			}
		}
		w.news = true
		return true
	})
	return len(roll.checks) == 0 && len(roll.familiar) == 0
}

func (w *Wave) closeRoll(fate protocol.Fate) {
	if w.roll == nil {
		return
	}
	for _, c := range w.roll.checks {
		c.Close()
	}
	for i := range w.fates {
		if w.fates[i] == pending {
			w.fates[i] = fate
		}
	}
}
