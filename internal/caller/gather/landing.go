package gather

import (
	"slices"
	"time"

	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// This is what a flight makes of its leaders' answers. All of it needs relay.mu.

// What a leader has not taken waits up to settleWithin for its piece's other attempts, since to leave without their answers would put it in doubt.
const settleWithin = rangePatience / 2

// ending is a piece that is sent no more, with the answer that ended it.
type ending struct {
	piece  *write.Piece
	result *protocol.WriteResult
	// span is that of the range which answered.
	span keys.Span
	by   time.Duration
}

// noteEnded hears of every attempt, even of a piece that has ended or been cut. result is nil if it has had no answer.
func (f *flight) noteEnded(p *write.Piece, result *protocol.WriteResult, maybeSaved bool) {
	answered := result != nil && result.Fault.Code == protocol.OK
	for i := p.From; i < p.To; i++ {
		f.places[i].open--
	}
	if maybeSaved && !answered {
		f.noteUnheard(p, result)
	}
	if !answered || f.roll != nil {
		return
	}
	r, horizon := f.relay, int64(keys.MinTime)
	if result.Horizon != nil {
		horizon = *result.Horizon
	}
	added, _ := result.Added.Get()
	r.gatherer.sender.learnEra(added.Era)
	leftOut := slices.Concat(added.Back, result.Unregistered)
	slices.Sort(leftOut)
	saved := func(point ref) { r.settle(point, protocol.Saved) }
	expired := func(point ref) {
		point.horizon = max(point.horizon, horizon)
		r.settle(point, protocol.Expired)
	}
	land := func(i int) {
		if result.Horizon != nil && f.timeOf(i) < horizon {
			f.leave(i, nil, expired)
		} else {
			f.leave(i, nil, saved)
		}
		if f.places[i].vouched { // its range now has the meter
			f.forgetVoucher(i)
		}
	}
	if len(leftOut) == 0 {
		for i := p.From; i < p.To; i++ {
			land(i)
		}
		return
	}
	for i, position := range f.series(p) {
		if _, found := slices.BinarySearch(leftOut, position); !found {
			land(i)
		}
	}
}

// noteUnheard puts a piece's points in doubt, but for those that its leader had left out when it lost the lead.
func (f *flight) noteUnheard(p *write.Piece, result *protocol.WriteResult) {
	var added protocol.Added
	if result != nil {
		added, _ = result.Added.Get()
	}
	for i, position := range f.series(p) {
		if _, leftOut := slices.BinarySearch(added.Back, position); !leftOut {
			f.places[i].unheard = true
		}
	}
}

// noteSaved follows noteEnded, for the answer that ends a piece.
func (f *flight) noteSaved(p *write.Piece, to *cluster.Route, result *protocol.WriteResult) {
	if added, _ := result.Added.Get(); f.roll != nil {
		f.noteListed(p, result)
	} else if len(added.Back)+len(result.Unregistered) > 0 {
		f.endings = append(f.endings, ending{p, result, to.Span, f.Now + settleWithin})
	}
}

// TakeRefusal implements Proxy.
func (f *flight) TakeRefusal(p *write.Piece, result *protocol.WriteResult) bool {
	switch result.Fault.Code {
	case protocol.Outdated, protocol.Overtaken, protocol.Forgotten:
		if f.roll != nil {
			return false
		}
	case protocol.OldEra:
		added, _ := result.Added.Get()
		f.relay.gatherer.sender.learnEra(added.Era)
		f.relay.leastEra = max(f.relay.leastEra, added.Era)
	case protocol.Invalid, protocol.Restoring, protocol.Fenced, protocol.Undecided, protocol.Unregistered, protocol.Differs:
	default:
		return false
	}
	p.Settle()
	f.endings = append(f.endings, ending{piece: p, result: result, by: f.Now + settleWithin})
	return true
}

// unloadEndings lets their points go on once their other attempts have ended, or at once.
func (f *flight) unloadEndings(atOnce bool) {
	f.endings = slices.DeleteFunc(f.endings, func(e ending) bool {
		if !atOnce && f.places[e.piece.From].open > 0 && f.mayEnd(e) && !f.Due(e.by) {
			return false
		}
		f.unload(e)
		return true
	})
}

// mayEnd reports whether an answer sends some points back to their senders, to whom a doubt then matters.
func (f *flight) mayEnd(e ending) bool {
	added, _ := e.result.Added.Get()
	return f.roll == nil && (e.result.Fault.Code != protocol.OK || len(added.Back) > 0)
}

func (f *flight) unload(e ending) {
	r, p := f.relay, e.piece
	added, _ := e.result.Added.Get()
	why := "turned_back"
	switch e.result.Fault.Code {
	case protocol.OK:
		why = f.unloadLeftOut(e, added.Back)
	case protocol.OldEra:
		why = "old_era"
		f.unloadOld(p, added.Era)
	case protocol.Outdated, protocol.Overtaken, protocol.Forgotten:
		f.unloadAll(p, r.turnBack)
	default:
		f.unloadAll(p, func(point ref) { r.settle(point, protocol.Alone) })
	}
	if hear := r.gatherer.OnReturn; hear != nil {
		hear(why)
	}
}

// unloadLeftOut returns the chief reason.
func (f *flight) unloadLeftOut(e ending, back []uint32) (why string) {
	r := f.relay
	alone := func(point ref) { r.settle(point, protocol.Alone) }
	for i, position := range f.series(e.piece) {
		if _, found := slices.BinarySearch(back, position); found {
			f.leave(i, nil, alone)
		} else if f.isAboard(i) {
			f.enrol(i, e)
		}
	}
	if len(back) > len(e.result.Unregistered) {
		return "sent_back"
	}
	return "new_meter"
}

// unloadOld has those of a piece's points fly again whose eras would pass.
func (f *flight) unloadOld(p *write.Piece, least whereabouts.Stamp) {
	r := f.relay
	f.unloadAll(p, func(point ref) {
		if point.era < least {
			r.settle(point, protocol.Stale)
		} else {
			r.turnBack(point)
		}
	})
	r.schedule(f.Now, true)
}
