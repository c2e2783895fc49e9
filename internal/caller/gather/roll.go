package gather

import (
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

// A flight of directory entries takes the first two steps of a registration. It calls an entry Saved only if its meter has no other that matters.
// An entry may be saved late or twice, and so is never in doubt.

// roll is what such a flight has besides.
type roll struct {
	// notify and ids are the most that any of its offers has asked for.
	notify bool
	ids    declared.IDs
	// fence is the greatest that its entries have met.
	fence whereabouts.Stamp
	// familiar are the places of the saved entries that are to be looked up, at lookAt or when the last is saved.
	familiar []int
	lookAt   time.Duration
	checks   []rollCheck
}

// rollCheck is a look-up, with the places of its entries.
type rollCheck struct {
	*write.LookUp
	places []int
}

func newRoll(boarded []ref) *roll {
	r := &roll{ids: boarded[0].ids}
	for _, p := range boarded {
		r.notify, r.ids = r.notify || p.notify, write.JoinsMore(r.ids, p.ids)
	}
	return r
}

// noteListed needs relay.mu.
func (f *flight) noteListed(p *write.Piece, result *protocol.WriteResult) {
	r, roll := f.relay, f.roll
	fence, isOpen := result.Listed.Get()
	if !isOpen { // a delete by meter is raising it. To vouch without it would close the meter's range.
		f.unloadAll(p, r.turnBack)
		return
	}
	r.gatherer.sender.learnEra(fence.Era)
	if roll.fence = max(roll.fence, fence.Era); len(roll.familiar) == 0 {
		roll.lookAt = f.Now + flow.Late
	}
	var familiar []int
	if roll.notify || roll.ids != declared.IDsPerFeeder {
		familiar = write.FamiliarIn(p, result)
		slices.Sort(familiar)
	}
	for i := p.From; i < p.To; i++ {
		if _, found := slices.BinarySearch(familiar, i); found {
			roll.familiar = append(roll.familiar, i)
		} else {
			f.leave(i, nil, f.settleAsListed)
		}
	}
}

func (f *flight) settleAsListed(p ref) {
	p.listed = max(p.listed, f.roll.fence)
	f.relay.settle(p, protocol.Saved)
}

// lookUp returns the checks that have ended.
func (f *flight) lookUp() (ended []rollCheck) {
	roll := f.roll
	if roll == nil {
		return nil
	}
	if len(roll.familiar) > 0 && (f.rounds.Complete() || f.Due(roll.lookAt)) {
		slices.Sort(roll.familiar)
		var entries []string
		for _, i := range roll.familiar {
			entries = append(entries, f.merged.Key(i).Series)
		}
		// Any other entry matters, even where ids are undeclared: a line with no feeder may have been filed under it.
		l := write.NewSharingLookUp(&f.Env, entries, declared.IDsUnique, roll.notify)
		roll.checks, roll.familiar = append(roll.checks, rollCheck{l, roll.familiar}), nil
	}
	roll.checks = slices.DeleteFunc(roll.checks, func(c rollCheck) bool {
		if !c.Step(&f.Env) {
			return false
		}
		c.Close()
		ended = append(ended, c)
		return true
	})
	return ended
}

// takeLookUps needs relay.mu.
func (f *flight) takeLookUps(ended []rollCheck) {
	for _, c := range ended {
		for _, i := range c.places {
			if c.IsAlone(f.merged.Key(i).Series) {
				f.leave(i, nil, f.settleAsListed)
			} else if c.HasFailed() { // most likely for load, to which hundreds of senders would add
				f.leave(i, nil, f.relay.turnBack)
			} else {
				f.leave(i, nil, func(p ref) { f.relay.settle(p, protocol.Alone) })
			}
		}
	}
}

func (r *roll) close() {
	if r == nil {
		return
	}
	for _, c := range r.checks {
		c.Close()
	}
}
