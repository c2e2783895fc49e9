package rangestate

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/lineage"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Effect is what applying one entry did.
type Effect struct {
	// Verdicts has one for each of the command's writes.
	Verdicts []Verdict
	// Changed says that the command's Change took effect.
	Changed bool
	// Right is the first state of the range that a Split or a Refound made.
	Right *State
	// Fencing has the positions of the saved writes that hold back earlier adds of their own meters: they closed the range, or carried a fence to it.
	Fencing []int
}

// Apply advances the state by one committed entry.
func (s *State) Apply(at cluster.Position, command *Command) Effect {
	s.Applied = at
	before := s.fencedMarks()
	if !command.ShutsOut.IsZero() {
		s.closeToAdds()
	}
	effect := s.apply(at, command)
	if s.LossAccepted != before.lossAccepted {
		s.fenceLoss()
	} else if s.fencedMarks() != before {
		s.closeToAdds()
	}
	return effect
}

func (s *State) apply(at cluster.Position, command *Command) Effect {
	if c := command.Change; c != nil {
		if c.Generation != 0 && c.Generation != s.Descriptor.Generation() {
			return Effect{}
		}
		if c.Action == Split {
			right := s.split(c)
			return Effect{Changed: right != nil, Right: right}
		}
		if c.Action == Refound {
			right := s.refound(c)
			return Effect{Changed: right != nil, Right: right}
		}
		if c.Action == Turn && c.Turns != nil {
			s.changeTurns(c.Turns)
			return Effect{Changed: true}
		}
		if c.Action == Delete || c.Action == Drop {
			return Effect{Changed: s.delete(c)}
		}
		if c.Action == Retain {
			return Effect{Changed: c.Retention != nil && s.retain(*c.Retention)}
		}
		if c.Action == BeginRestore || c.Action == EndRestore {
			return Effect{Changed: s.markRestore(c)}
		}
		if c.Action == StepRestore {
			return Effect{Changed: s.stepRestore(c)}
		}
		s.change(c)
		return Effect{Changed: true}
	}
	verdicts := make([]Verdict, len(command.Writes))
	var fencing []int
	for i := range command.Writes {
		w := &command.Writes[i]
		if w.Kind == whereabouts.Recall {
			verdicts[i] = Repeated
			s.Receipts.Recall(w.Tickets, s.Erased.Retention.Oldest())
		} else if verdicts[i] = s.Judge(w); verdicts[i] == Saved {
			if w.Kind.Stores() {
				s.Changes.Write(at.Index, changes.Outline(w.Outline).Full(w.Batch))
			}
			if w.Tickets != nil {
				s.Receipts.Save(w.Tickets, s.Erased.Retention.Oldest())
			}
			if s.fenceWrite(w) {
				fencing = append(fencing, i)
			}
			if !w.IsGathered() {
				s.Retries.record(w, at.Index, s.Erased.Retention)
			}
			if w.Kind == whereabouts.Notice || w.Kind == whereabouts.Doubt {
				s.note(w)
			}
			if s.noteClaims(w); w.takesTurns() {
				s.Turns = s.Turns.Saving(s.Stamp(), w.Batch, w.Joined, w.Onsets, s.Erased.Retention.Oldest())
			} else if w.Kind == whereabouts.Amend {
				s.Turns = s.Turns.Amending(s.Stamp(), w.Batch)
			} else if s.restoresUnique(w) {
				s.Turns = s.Turns.Joining(s.Stamp(), w.Joined).Amending(s.Stamp(), w.Batch)
			}
		}
	}
	s.Retries.evict()
	return Effect{Verdicts: verdicts, Fencing: fencing}
}

// Judge returns the verdict that w would get as the next entry.
func (s *State) Judge(w *Write) Verdict {
	if w.Kind != whereabouts.Doubt && !batch.Batch(w.Batch).Within(s.Descriptor.Span) {
		return Outside
	}
	if w.Kind == whereabouts.Recall {
		if _, open := s.Receipts.Sort(w.Tickets); len(open.Words) > 0 {
			return Saved
		}
		return Repeated
	}
	if w.IsGathered() {
		return s.judgeGathered(w)
	}
	verdict := s.Retries.Judge(w)
	if verdict == Saved && w.Tickets != nil && !s.isOpen(w.Tickets) {
		return Recalled
	}
	if verdict == Saved {
		verdict = s.judgeByRestores(w)
	}
	if verdict == Saved && s.isOvertaken(w) {
		return Fenced
	}
	if verdict == Saved && w.Kind.Stores() && w.Since < s.Erased.Deleted {
		return Outdated
	}
	if verdict == Saved && w.Since < s.ruledSince(w) {
		return Outdated
	}
	if verdict == Saved && s.IsStale(w) {
		return Stale
	}
	if verdict == Saved && w.takesTurns() {
		return s.judgeByTurns(w)
	}
	if verdict == Saved && s.restoresUnique(w) && !w.registeredSince(s.Turns.RestoreNeeds(w.Batch)) {
		return OutOfTurn
	}
	return verdict
}

// IsStale reports whether the registration or the look-up that a write goes by no longer counts.
func (s *State) IsStale(w *Write) bool {
	return w.Checked != 0 && (w.Checked < s.Doubted || !s.Whereabouts.Accepts(w.Checked))
}

func (s *State) isOpen(tickets *receipts.Tickets) bool {
	status, _ := s.Receipts.Status(tickets)
	return status == receipts.Open
}

// edit starts a new version of the descriptor, with slices of its own.
func (s *State) edit() *cluster.Descriptor {
	d := &s.Descriptor
	d.Changed, d.Seats, d.Former = s.Applied, slices.Clone(d.Seats), slices.Clone(d.Former)
	return d
}

func (s *State) editSeat(id cluster.SeatID, edit func(*cluster.Seat)) {
	d := s.edit()
	for i := range d.Seats {
		if d.Seats[i].ID == id {
			edit(&d.Seats[i])
		}
	}
}

func (s *State) change(c *Change) {
	seat, seated := s.Descriptor.Seat(c.Seat.ID)
	if c.StartsBranch() {
		s.keepOldestBranch()
		s.Branches = lineage.Extend(lineage.Rewind(s.Branches, c.Branches), lineage.Branch{ID: c.Number, From: s.Applied.Index, Rewound: c.Action != Branch})
	}
	switch c.Action {
	case SetVersion:
		s.raise(format.Version(c.Number))
	case Unname:
		s.unname()
	case Presplit:
		s.Presplit = c.Plan
	case Open:
		s.open(c)
	case CloseListing:
		s.closeListing()
	case CopySetting:
		s.copySetting(c)
	case Checkpoint:
		s.Checkpoint = s.Applied.Index
	case RaiseFloor:
		s.Floor = max(s.Floor, c.Number)
		if s.Floor >= s.LossAccepted {
			s.Salvager = 0 // its later holes are to be filled like any other's
		}
		if s.Floor >= s.KeeperLeft && len(s.Descriptor.Former) > 0 {
			s.edit().Former = nil
		}
	case AddLearner:
		d := s.edit()
		d.Seats, s.Replaces = append(d.Seats, c.Seat), cluster.SeatID(c.Number)
	case DropLearner:
		s.removeSeat(cluster.Learner)
	case EnterJoint:
		s.editSeat(c.Seat.ID, func(seat *cluster.Seat) { seat.Standing = cluster.Incoming })
		s.editSeat(s.Replaces, func(seat *cluster.Seat) { seat.Standing = cluster.Outgoing })
	case LeaveJoint:
		incoming, _ := s.Descriptor.InStanding(cluster.Incoming)
		s.editSeat(incoming.ID, func(seat *cluster.Seat) { seat.Standing = cluster.Voter })
		s.removeSeat(cluster.Outgoing)
	case SetRole:
		s.editSeat(seat.ID, func(seat *cluster.Seat) { seat.Keeper, seat.Order = c.Seat.Keeper, c.Seat.Order })
		if seat.Keeper && !c.Seat.Keeper {
			s.keeperLeft(seat.Node)
		}
	case Rejoin:
		if seated && seat.Node != c.Seat.Node {
			s.editSeat(seat.ID, func(seat *cluster.Seat) { seat.Node = c.Seat.Node })
		}
	case Salvage:
		s.acceptLoss(c)
		s.Descriptor.Former, s.Salvager = nil, c.Seat.ID
		if c.Number != 0 {
			s.Salvaged, s.Offered = s.Applied.Index, c.Number
		}
	case Reseat:
		s.acceptLoss(c)
		s.setSeats(c.Seats)
		if c.Level != KeepsFormer {
			s.Descriptor.Former = nil
		}
	case Rewind:
		s.acceptLoss(c)
	case Release:
		s.Departed = slices.DeleteFunc(slices.Clone(s.Departed), func(node cluster.Node) bool { return node.Name == c.Seat.Node.Name })
	case Prove:
		s.Whereabouts = s.Whereabouts.Proving(s.Stamp(), s.Descriptor.Span, c.Span, whereabouts.Stamp(c.Number))
	case Resent:
		if c.Number == s.LastMarked() && c.Span.Empty() {
			s.Lost, s.Unrestored = keys.Span{}, nil
			s.setRestores(nil)
		} else if c.Number == s.LastMarked() {
			s.Lost = keys.Spans{s.Lost}.Within(s.Descriptor.Span).Without(c.Span).Hull()
		}
	}
}

func (s *State) keepOldestBranch() {
	past, _ := s.Past.Get()
	if past = past.Keeping(s.Branches); len(past) > 0 {
		_ = s.Past.Set(s, past) // an earlier version forgets it
	}
}

func (s *State) raise(to format.Version) {
	if to >= 5 {
		s.Turns = s.Turns.AtVersion5(s.Stamp(), s.Descriptor.Span, s.LastMarked() != 0)
	}
	if to >= 5 && !s.hearsEnds() {
		s.endEarlierRule()
	}
	s.Raised = max(s.Raised, to)
	s.beginFences()
}

func (s *State) acceptLoss(c *Change) {
	d := s.edit()
	if d.Epoch++; c.Epoch != 0 {
		// An entry that the fork itself commits may have moved the epoch on.
		d.Epoch = max(c.Epoch, cluster.ForkEpoch(d.Epoch-1))
		s.Forks = append(slices.Clone(s.Forks), cluster.Fork{Epoch: d.Epoch, Index: s.Applied.Index})
		d.Span = d.Span.Intersect(c.Span)
	}
	s.LossAccepted, s.Salvager, s.Checkpoint = s.Applied.Index, 0, s.Applied.Index
	s.Lost, s.Whereabouts = s.Lost.Hull(c.Span), s.Whereabouts.Doubting(s.Stamp())
	s.Turns = s.Turns.AfterLoss(s.Stamp())
	s.Claims = nil             // no change could outbid one whose entry is lost
	if c.Span.Covers(d.Span) { // the same goes for a copy; the range gets others before its mark is lifted
		s.Settings.Change(func(copies *cluster.SettingCopies) { *copies = nil })
	}
}

func (s *State) removeSeat(standing cluster.Standing) {
	gone, _ := s.Descriptor.InStanding(standing)
	s.setSeats(slices.DeleteFunc(slices.Clone(s.Descriptor.Seats), func(seat cluster.Seat) bool { return seat.ID == gone.ID }))
	if gone.Keeper {
		s.keeperLeft(gone.Node)
	}
}

// setSeats ends any move, and notes the nodes that are left out.
func (s *State) setSeats(seats []cluster.Seat) {
	d, departed := s.edit(), slices.Clone(s.Departed)
	for _, old := range d.Seats {
		departed = slices.DeleteFunc(departed, func(node cluster.Node) bool { return node.Name == old.Node.Name })
		if !slices.ContainsFunc(seats, func(seat cluster.Seat) bool { return seat.Node.Name == old.Node.Name }) {
			departed = append(departed, old.Node)
		}
	}
	d.Seats, s.Departed, s.Replaces = seats, departed, 0
}

// keeperLeft makes the entry a checkpoint: when the floor reaches it, three
// other keepers hold all that the node has, and its files may go.
func (s *State) keeperLeft(node cluster.Node) {
	s.KeeperLeft, s.Checkpoint = s.Applied.Index, s.Applied.Index
	if d := &s.Descriptor; !slices.Contains(d.Former, node) {
		d.Former = append(d.Former, node)
	}
}

func (s *State) split(c *Change) *State {
	span := s.Descriptor.Span
	if !s.Settled() && c.Epoch == 0 || !span.Start.Less(c.At) || !c.At.Less(span.End) {
		return nil
	}
	s.edit().Span.End = c.At
	s.Checkpoint, s.LastSplit, s.Sibling = s.Applied.Index, s.Applied.Index, cluster.RangeID(c.Number)

	right := *s
	right.Sibling = 0
	right.Descriptor.ID, right.Descriptor.Level = s.Sibling, c.Level
	right.Descriptor.Span = keys.Span{Start: c.At, End: span.End}
	for _, turned := range c.Seats {
		right.editSeat(turned.ID, func(seat *cluster.Seat) { seat.Order = turned.Order })
	}
	s.Restores, right.Restores = s.Restores.Within(s.Descriptor.Span), s.Restores.Within(right.Descriptor.Span)
	right.Retries.Writers, right.Receipts = slices.Clone(s.Retries.Writers), s.Receipts.Clone()
	s.Whereabouts, right.Whereabouts = s.Whereabouts.Half(s.Stamp(), s.Descriptor.Span), s.Whereabouts.Half(s.Stamp(), right.Descriptor.Span)
	s.Turns, right.Turns = s.Turns.Half(s.Descriptor.Span), s.Turns.Half(right.Descriptor.Span)
	s.Changes, right.Changes = s.Changes.Part(s.Descriptor.Span, 0), s.Changes.Part(right.Descriptor.Span, 0)
	if plan, planned := s.Presplit.Get(); planned { // and so the version allows one
		_, _ = s.Presplit.Set(s, plan.Within(s.Descriptor.Span)), right.Presplit.Set(s, plan.Within(right.Descriptor.Span))
	}
	return &right
}
