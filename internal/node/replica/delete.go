package replica

import (
	"iter"

	"meterline/internal/node/replica/deletes"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// deletingSeat is a seat as package deletes sees it.
type deletingSeat struct{ seat *seat }

func (d deletingSeat) State() *rangestate.State { return d.seat.state }

func (d deletingSeat) Fault(code protocol.Code, message string) protocol.Fault {
	return d.seat.fault(code, message)
}

func (d deletingSeat) Queued() iter.Seq[deletes.Write] {
	return func(yield func(deletes.Write) bool) { yieldWrites(d.seat.leader.queued, yield) }
}

func (d deletingSeat) Proposed() iter.Seq[deletes.Write] {
	return func(yield func(deletes.Write) bool) {
		for _, p := range d.seat.leader.proposed {
			if !yieldWrites(p.writes, yield) {
				return
			}
		}
	}
}

func (d deletingSeat) IsSettled() bool {
	l := d.seat.leader
	_, stays := d.seat.commitToProposeOn()
	return stays && (l.changing == 0 || l.changing != l.split) && d.seat.state.Applied.Term == l.term
}

func (d deletingSeat) HasFlushed(index uint64) bool {
	return d.seat.store != nil && d.seat.store.Status().Flushed >= index
}

func (d deletingSeat) AwaitsPins(mayWait func() bool) bool { return d.seat.putsOff(mayWait) }

func (d deletingSeat) Propose(command *rangestate.Command) bool {
	return d.seat.proposeCommand(command)
}

func yieldWrites(writes []Write, yield func(deletes.Write) bool) (more bool) {
	for i := range writes {
		if !yield(writes[i].forDeletes()) {
			return false
		}
	}
	return true
}

func (w *Write) forDeletes() deletes.Write {
	return deletes.Write{ID: w.id(), QueuedAt: w.queuedAt, Points: w.Batch, Stores: w.ordered() && w.Kind.Stores()}
}
