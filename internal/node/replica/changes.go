package replica

import (
	"meterline/internal/cluster/changes"
	"meterline/internal/wire/protocol"
)

// reportingChanges adds the range's record to a grant. It is copied here on the loop, since Apply changes it in place.
func (h *Host) reportingChanges(request *protocol.ScanRequest, done func(ReadGrant)) func(ReadGrant) {
	return func(grant ReadGrant) {
		switch s := h.seats[request.Range]; {
		case grant.Fault.Code != protocol.OK:
		case grant.Branch == Unbranched:
			grant.Fault = s.fault(protocol.Unavailable, "this seat has only just recovered")
		default:
			past, _ := s.state.Past.Get()
			grant.Changes = &changes.Report{
				Epoch: s.state.Descriptor.Epoch, Index: s.state.Applied.Index, Branches: past.BackTo(request.ChangesSince, s.state.Branches), Restored: s.state.Restored(),
				Record: *s.state.Changes.Part(request.Selection.Span, request.ChangesSince),
			}
			grant.Recorded = s.state.Descriptor.Span
		}
		done(grant)
	}
}
