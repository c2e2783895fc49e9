package sim

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// A scattered write may end as unknown if a node that carried it failed, and one of its own points then turns out to have another value
// or to have been deleted. These checks hold such an outcome to both conditions, by what the simulator itself has seen.

// leftInDoubt reports whether a write has ended so.
func leftInDoubt(err error) bool {
	return errors.Is(err, route.ErrUnknown) && says(err, "a node failed while it carried some of the points")
}

// contests reports whether some other value was written to one of an attempt's keys, or a delete may have removed one of its own.
// A delete that had ended when the attempt began cannot have.
func (l *ledger) contests(a attempt) bool {
	for i, f := range l.values {
		if !f.refused && !slices.Contains(a.values, float64(i)) && slices.Contains(a.points, f.entry.point) {
			return true
		}
	}
	return slices.ContainsFunc(a.values, func(value float64) bool { return l.disturbed(value, a.began) })
}

// checkDoubt takes a write that was left in doubt, and reports whether that is no loss of service if a carrier has failed.
// A range cannot tell a delete of the same keys that ended before the offer from one that came after it, unless the sender knew of a later era.
func (w *world) checkDoubt(a attempt, err error) (contested bool) {
	switch {
	case w.ledger.contests(a):
		return true
	case slices.ContainsFunc(a.values, w.ledger.everSelected):
		w.counts["writes left in doubt by an earlier delete"]++
	case !w.lossAccepted:
		w.failf("a gathered write has no outcome, though nobody has corrected or deleted its points: %v", err)
	}
	return false
}

func (l *ledger) everSelected(value float64) bool {
	return slices.ContainsFunc(l.erasures, func(x *erasure) bool { return x.selects(l.values[int(value)].entry) })
}

// carriage is a call that has brought points to a process.
type carriage struct {
	to      *machine
	process *process
	at      time.Duration
	x       *exchange
}

// noteCarriage keeps those of the last while, which is longer than any write.
func (w *world) noteCarriage(to *machine, x *exchange) {
	if w.scattered == 0 || !carriesPoints(x.method, x.request) {
		return
	}
	for len(w.carriages) > 0 && w.carriages[0].at+4*writeTimeout < w.now {
		w.carriages = w.carriages[1:]
	}
	w.carriages = append(w.carriages, carriage{to, to.process, w.now, x})
}

// carrierFailedSince reports whether a call with points has gone since then to a machine that has failed, or is cut off from some other, and has had no outcome.
func (w *world) carrierFailedSince(began time.Duration) bool {
	return slices.ContainsFunc(w.carriages, func(c carriage) bool {
		m := c.to
		failed := m.process != c.process || !m.sound() || slices.ContainsFunc(w.machines, func(other *machine) bool { return !w.linked(m, other) })
		return c.at >= began && failed && !c.x.concluded
	})
}

// concludes reports whether a leader's answer leaves no piece unknown.
func concludes(reply *protocol.WriteReply) bool {
	return !slices.ContainsFunc(reply.Results, func(result protocol.WriteResult) bool { return result.Fault.Code == protocol.Unknown })
}

// countAdds takes a seat's answer.
func (w *world) countAdds(request *protocol.WriteRequest, reply *protocol.WriteReply) {
	for i, result := range reply.Results {
		adds, isAdds := request.Pieces[i].Adds.Get()
		added, _ := result.Added.Get()
		switch code := result.Fault.Code; {
		case !isAdds:
		case adds.InDoubt && code == protocol.OK:
			w.counts["adds in doubt saved"]++
		case adds.InDoubt && code == protocol.Differs:
			w.counts["adds in doubt that differ"]++
		case adds.InDoubt && code == protocol.OldEra:
			w.counts["adds in doubt that may be deleted"]++
		case code == protocol.OldEra:
			w.counts["adds stale"]++
		case code == protocol.OK:
			series := len(batch.Batch(request.Pieces[i].Batch).Positions(func([]byte, []int64) bool { return true }))
			w.counts["adds saved"] += min(series-len(added.Back)-len(result.Unregistered), 1)
			w.counts["adds sent back"] += min(len(added.Back), 1)
			w.counts["adds unlisted"] += min(len(result.Unregistered), 1)
		}
	}
}
