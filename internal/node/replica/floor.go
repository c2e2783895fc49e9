package replica

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
)

// A point is safe in three logs, or in the synced files of three keepers. The
// floor is where the one gives way to the other: the highest index that three
// whole keepers have flushed, by their own reports. The leader raises it by a
// log entry, and no seat drops an entry above it. Keepers flush at checkpoint
// entries, where every seat keeps a snapshot of the state to trim its log to.

func (s *seat) raiseFloor() {
	var flushed []uint64
	for _, other := range s.state.Descriptor.Seats {
		if report := s.reportOf(other); report != nil && report.Whole && other.Keeper && other.Standing != cluster.Learner {
			flushed = append(flushed, report.Flushed)
		}
	}
	if len(flushed) < cluster.Copies {
		return
	}
	slices.Sort(flushed)
	floor := flushed[len(flushed)-cluster.Copies]
	if floor > s.state.Floor && s.siblingIsSafe() && !s.hasOldDebts() {
		s.proposeChange(&rangestate.Change{Action: rangestate.RaiseFloor, Number: floor})
	}
}

// Filling is the LogFill from which a keeper that holds up the floor is not waited for.
const Filling = 0.5

func (s *seat) logFill() float64 { return float64(s.log.Bytes()) / float64(s.host.Tuning.MaxLogBytes) }

// The floor stands still while a third keeper copies the history, which takes longer the more there is.
// So the log may grow to 1/historyPerLog of that, and writes go on if they come at under that share of the copy's rate.
const historyPerLog = 4

func (s *seat) logIsFull() bool {
	logged := s.log.Bytes()
	if logged <= s.host.Tuning.MaxLogBytes {
		return false
	}
	var history int64
	short := false
	for _, other := range s.state.Descriptor.Seats {
		report := s.reportOf(other)
		if report != nil && other.Keeper {
			history = max(history, report.Bytes)
		}
		short = short || other.Keeper && (report == nil || !report.Whole)
	}
	if short {
		s.leader.copyEndsBy = s.host.now + flushesIn
	}
	return s.host.now >= s.leader.copyEndsBy || logged > history/historyPerLog && logged > s.roomForLog()
}

// A slower copy, or a keeper that cannot be replaced, is borne while the disks have room. A start reads the whole log, so even then it has a bound.
const mostLogs = 16

// roomForLog returns how large the log may be if all seats of each live machine had one like it, at twice its size on disk.
func (s *seat) roomForLog() int64 {
	room := mostLogs * s.host.Tuning.MaxLogBytes
	for _, other := range s.state.Descriptor.Seats {
		if m, known := s.host.Peers.Machine(other.Node.Name); known && s.reportOf(other) != nil {
			room = min(room, (m.Capacity-m.Bytes)/int64(2*max(m.Seats, 1)))
		}
	}
	return room
}

// flushesIn is time for a keeper that has become whole to report its flush, and for the log to be trimmed.
const flushesIn = 10 * time.Second

// holdsUpFloor reports whether the log is filling, and a whole keeper has yet to flush the
// first checkpoint above the floor though another has. Why it is behind does not matter.
func (s *seat) holdsUpFloor(keeper cluster.Seat) bool {
	if s.logFill() <= Filling {
		return false
	}
	next := slices.IndexFunc(s.checkpoints, func(c checkpoint) bool { return c.at.Index > s.state.Floor })
	flushed := func(other cluster.Seat) bool {
		report := s.reportOf(other)
		return report != nil && other.Keeper && report.Flushed >= s.checkpoints[next].at.Index
	}
	report := s.reportOf(keeper)
	return next >= 0 && keeper.Keeper && report != nil && report.Whole && !flushed(keeper) && slices.ContainsFunc(s.state.Descriptor.Seats, flushed)
}

// siblingIsSafe reports whether the right half of the last split has stopped
// depending on this log for its earlier points.
func (s *seat) siblingIsSafe() bool {
	h, l, state := s.host, s.leader, s.state
	if state.Sibling == 0 || state.Floor >= state.LastSplit {
		return true
	}
	if route, ok := h.Route(state.Sibling); ok {
		s.noteSibling(&route)
	}
	if l.siblingSafe != state.LastSplit && h.now >= l.findSiblingAt && h.now-s.changedAt > resendAfter {
		l.findSiblingAt = h.now + resendAfter
		h.Index.Find(state.Descriptor.Span.End)
	}
	return l.siblingSafe == state.LastSplit
}

func (s *seat) noteSibling(route *cluster.Route) {
	if s.leader != nil && route.ID == s.state.Sibling && route.Floor >= s.state.LastSplit {
		s.leader.siblingSafe = s.state.LastSplit
	}
}

func (s *seat) checkpointIfDue() {
	tuning, u := &s.host.Tuning, &s.usage
	if s.strayAt > s.state.Checkpoint || s.snapshotIsOversized() {
		s.proposeChange(&rangestate.Change{Action: rangestate.Checkpoint})
		return
	}
	long := s.log.Bytes() > tuning.MaxLogBytes/4 || s.outrunsLearner() || s.outrunsWitness()
	if u.sinceCheckpoint == 0 && !long && s.log.Last().Index < s.state.Checkpoint+maxIdleEntries {
		return
	}
	rested := u.sinceCheckpoint >= tuning.CheckpointBytes/pressedShare || s.host.now-u.checkpointedAt >= pressedEvery
	// While the floor is stuck, a checkpoint frees no log, so only the head's size calls for one.
	pressed := s.log.Base().Index >= s.state.Checkpoint && (long || rested && slices.ContainsFunc(s.state.Descriptor.Seats, func(other cluster.Seat) bool {
		report := s.reportOf(other)
		return report != nil && report.Pressed && (report.Backlogged || s.worthFlushing())
	}))
	limit := tuning.CheckpointBytes
	if s.state.Descriptor.Span.Start.Less(firstPoint) && s.host.now-u.checkpointedAt >= directoryAge {
		limit = min(limit, directoryBytes)
	}
	if pressed || u.sinceCheckpoint >= limit || s.host.now-u.checkpointedAt >= tuning.CheckpointAge {
		s.proposeChange(&rangestate.Change{Action: rangestate.Checkpoint})
	}
}

// maxSnapshotBytes leaves room in a message of 16 MiB.
const maxSnapshotBytes = 15 << 20

// snapshotIsOversized reports whether it cannot be sent, and a later one is worth trying. Version 4 let one write's debt grow so large.
func (s *seat) snapshotIsOversized() bool {
	return len(s.log.Snapshot()) > maxSnapshotBytes && s.log.Base().Index >= s.state.Checkpoint && s.state.Applied.Index > s.state.Checkpoint &&
		!s.state.Turns.Indebted() && s.host.now-s.usage.checkpointedAt >= pressedEvery
}

// A seat that is short of space gets a checkpoint for each pressedShare-th of the usual bytes, or after
// pressedEvery. One after each write would free next to nothing, and have every keeper write a file for it.
const pressedShare, pressedEvery = 64, 30 * time.Second

// outrunsLearner reports whether a new seat would do better to copy files than to replay the
// log. Replaying is no faster than writing was, so in a range at its limit it would never end.
func (s *seat) outrunsLearner() bool {
	learner, moving := s.state.Descriptor.InStanding(cluster.Learner)
	return moving && s.host.now-s.changedAt > reportGrace && !s.keepsUp(learner.ID) && s.usage.sinceCheckpoint > int64(s.host.Tuning.window())
}

// A witness is worth a flush once it has lacked farBehind committed entries at farChecks checks in a row.
const farBehind, farChecks = 4 * maxInflight, 5

// outrunsWitness reports whether a witness that runs is so far behind that the range would wait for it, should two other
// seats stop. It needs none of the entries below the floor, so after a checkpoint it skips them.
func (s *seat) outrunsWitness() bool {
	return s.usage.sinceCheckpoint > int64(s.host.Tuning.window()) && slices.ContainsFunc(s.state.Descriptor.Seats, func(other cluster.Seat) bool {
		return !other.Keeper && s.reportOf(other) != nil && s.leader.progressOf(other.ID).farChecks >= farChecks
	})
}

// A flush and its merges cost about as much for each series as copying
// logBytesPerSeries forward in the log does, which is the other way to free a file.
const logBytesPerSeries = 256

func (s *seat) worthFlushing() bool {
	return s.store == nil || s.usage.sinceCheckpoint >= logBytesPerSeries*int64(s.store.Status().Series)
}

// In a head a directory entry takes as much memory as a live series, and nothing is
// ever added to it. So directoryBytes of them are flushed once they are directoryAge old.
const directoryBytes, directoryAge = 64 << 10, 10 * time.Second

var firstPoint = keys.Space(keys.SpacePoints).Start

// maxIdleEntries bounds the log of a range that takes no points.
const maxIdleEntries = 1000

// trim drops the log up to the latest of its bases that the floor has passed.
func (s *seat) trim() {
	if len(s.bases) == 0 || s.bases[0].at.Index > s.state.Floor {
		return
	}
	limit := s.state.Floor
	if s.isKeeper() {
		if s.store == nil {
			return
		}
		// A keeper that lags the other three keeps what it would need after a crash.
		limit = min(limit, s.store.Status().Flushed)
	}
	passed, _ := slices.BinarySearchFunc(s.bases, limit+1, func(c base, index uint64) int { return cmp.Compare(c.at.Index, index) })
	if passed == 0 {
		return
	}
	base, was := s.bases[passed-1], s.log.Base()
	s.log.Trim(base.at, base.snapshot)
	letsGo := s.baseSpan != base.span || s.strayAt > was.Index
	named := s.baseNamed
	s.baseSpan, s.baseErased, s.baseNamed = base.span, base.erased, base.named
	s.noteDropped(was.Index, letsGo)
	s.noteUnnamed(named)
	s.bases = slices.Delete(s.bases, 0, passed)
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(c checkpoint) bool { return c.at.Index <= base.at.Index })
	kept, _ := s.noteAt(base.at.Index + 1)
	s.notes = slices.Delete(s.notes, 0, kept)
	s.host.Index.Changed(s.rangeID)
}

// relievePressure asks for checkpoints in the ranges that pin old log files.
// When memory runs short it flushes the largest heads at once: that must not
// wait for an entry, since a machine that is short of memory takes none.
func (h *Host) relievePressure() {
	if h.expungeIfDue(); h.diskFull {
		h.Stores.HurryPurges()
	}
	pinning := h.Log.Maintain(h.relog)
	var fed []*seat
	for _, s := range h.ordered {
		if s.pressed = slices.Contains(pinning, s.rangeID) || h.diskFull; s.pressed {
			s.rouse()
		}
		if s.store != nil && s.store.Status().Flushed >= s.flushedEarly {
			fed = append(fed, s)
		}
	}
	excess := h.Stores.HeadBytes() - h.Tuning.MaxHeadBytes/2
	if excess <= 0 {
		return
	}
	headBytes := func(s *seat) int64 { return s.store.Status().HeadBytes }
	slices.SortStableFunc(fed, func(a, b *seat) int { return cmp.Compare(headBytes(b), headBytes(a)) })
	for _, s := range fed {
		if excess > 0 && s.fed > s.store.Status().Flushed {
			excess -= headBytes(s)
			s.flushedEarly = s.fed
			s.store.Checkpoint(s.fed)
		}
	}
}
