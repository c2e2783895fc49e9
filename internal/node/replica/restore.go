package replica

import (
	"meterline/internal/cluster/restoring"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A restore passes over the points that are already as its backup has them. So its steps, and not its
// writes, must shut out the writes and deletes that were given up before it began.

// precedesRestore reports whether a write's sender has yet to show that it is still there after a restore's last step.
func (s *seat) precedesRestore(seen uint64) bool { return seen < s.state.RestoreMarked }

// judgeStep turns back a restore's step that may be a late copy. The log judges the rest.
func (s *seat) judgeStep(request *protocol.EraseRequest) (_ protocol.WriteResult, settled bool) {
	last := s.state.RestoreMarked
	return protocol.WriteResult{Fault: s.fault(protocol.Outdated, "it was sent before a restore's last step"), Index: s.stampAt(last)}, s.indexOf(request.Since) < last
}

// stepResult is the outcome of a restore's step whose entry has just been applied.
func (s *seat) stepResult(request *protocol.EraseRequest, changed bool) protocol.WriteResult {
	if changed {
		result := s.result(&Write{Generation: s.state.Descriptor.Generation()}, rangestate.Saved)
		result.Restores = s.state.Restores
		return result
	}
	result, settled := s.judgeErase(request)
	if _, err := s.state.Restores.After(request.Mark, s.state.Descriptor.Span); !settled && err != nil {
		return protocol.WriteResult{Fault: s.fault(protocol.Fenced, err.Error())}
	}
	return result
}

// debtsBeforeRestore returns those that a claim waits for. Their payers could otherwise bring an overwritten value to another feeder.
func (s *seat) debtsBeforeRestore(order *restoring.Order) []uint64 {
	var written keys.Spans
	for _, hold := range order.Holds {
		if order.Step == restoring.Claim && !hold.Guard {
			written = append(written, hold.Span)
		}
	}
	return s.state.Turns.DebtsOn(written)
}

func (s *seat) heldFault() protocol.Fault {
	return s.fault(protocol.Restoring, "a restore has yet to write some of these points, and could undo the change; "+
		"try again once it has finished, or has been given up with `meterline loss resent --all`")
}
