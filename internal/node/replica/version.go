package replica

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/node/replica/rangestate"
)

// The cluster's version rises when the root range commits a SetVersion. Envelopes spread the news, and each leader that hears it logs the same.

// Version is the latest that the cluster is known to have reached.
func (h *Host) Version() format.Version { return h.version }

// RaiseVersion takes the news that the cluster has reached a version.
func (h *Host) RaiseVersion(reached format.Version) { h.version = max(h.version, reached) }

// ProposeVersion has the root range raise the cluster's version, if it is led here.
func (h *Host) ProposeVersion(next format.Version) {
	if s := h.seats[cluster.RootRange]; s != nil && s.leader != nil {
		s.logVersion(next)
	}
}

// VersionOf returns the one that this machine's seat in a range has applied, if it has any state.
func (h *Host) VersionOf(id cluster.RangeID) (v format.Version, known bool) {
	if s := h.seats[id]; s != nil && s.state != nil {
		return s.state.Version(), true
	}
	return 0, false
}

// RangesBehind counts the ranges that are led here, and have yet to log the cluster's version.
func (h *Host) RangesBehind() (behind int) {
	for _, s := range h.ordered {
		if s.leader != nil && s.state.Version() < h.version {
			behind++
		}
	}
	return behind
}

func (s *seat) logVersion(v format.Version) {
	switch {
	case s.state.Version() >= v:
	case s.state.Turns.MayHaveFalseTurns():
		s.proposeChange(&rangestate.Change{Action: rangestate.Turn, Turns: &turns.Change{Resurvey: true}})
	default:
		s.proposeChange(&rangestate.Change{Action: rangestate.SetVersion, Number: uint64(v)})
	}
}

// checkSpoken passes zero, which is no version.
func (h *Host) checkSpoken(v format.Version) error {
	if v == 0 {
		return nil
	}
	return format.CheckUpTo("a range", v, h.Spoken.Latest)
}

// mustSpeak stops the node before a seat goes on under rules that it does not know.
func (h *Host) mustSpeak(v format.Version) {
	if err := h.checkSpoken(v); err != nil {
		panic(DiskError{err})
	}
}
