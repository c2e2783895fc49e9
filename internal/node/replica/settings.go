package replica

import (
	"time"

	"meterline/internal/node/replica/readcheck"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// TellSettings gives the copies that some range of points holds, after a read check. It calls done exactly once.
// Any will do, since a change is acknowledged only once all have it.
func (h *Host) TellSettings(now time.Duration, done func(protocol.SettingsReply)) {
	h.now = now
	var serving []*seat
	fault := protocol.Fault{Code: protocol.Unavailable, Message: "it has no seat in a sound range of points that has a leader"}
	for _, s := range h.ordered {
		switch {
		case s.recovery != nil || !s.isKeeper() && s.leader == nil || !s.serves() || !s.keepsSettings():
		case !s.hasLiveMajority():
			fault = s.fault(protocol.Unavailable, s.majorityProblem())
		case s.hasLiveLeader() && s.reads.Waiting() < maxWaitingReads:
			serving = append(serving, s)
		}
	}
	if len(serving) == 0 {
		done(protocol.SettingsReply{Fault: fault})
		return
	}
	s := serving[h.Rand.IntN(len(serving))]
	h.Peers.NoteWork(now)
	s.reads.Add(readcheck.Read{Arrived: now, Selection: new(keys.Selection), OfState: true, Done: func(fault protocol.Fault) {
		reply := protocol.SettingsReply{Fault: fault}
		if fault.Code == protocol.OK && !s.keepsSettings() {
			reply.Fault = s.fault(protocol.Unavailable, "it has changed meanwhile")
		} else if fault.Code == protocol.OK {
			reply.Copies, _ = s.state.Settings.Get()
		}
		done(reply)
	}})
	s.touch()
}

// keepsSettings is false while a loss marks the range, which may have taken a copy.
func (s *seat) keepsSettings() bool {
	span := s.state.Descriptor.Span
	return span.Overlaps(pointsOnward) && !span.Overlaps(s.state.Lost)
}
