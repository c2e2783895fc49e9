package sim

const (
	addsAtLeader = "node/replica/adds.go"
	fencesInLog  = "node/replica/rangestate/fences.go"
)

// relayBugs each leave out a rule of journal/relay.md, and begin with its name there.
var relayBugs = []plantedBug{
	// An add never changes a value.
	{
		name: "CHANGES_VALUE add a value that differs", file: addsAtLeader, old: "w.leaveOut(union(a.Differing, a.Unknown))",
		new: "if BUG {\na.Differing = nil\n}\nw.leaveOut(union(a.Differing, a.Unknown))", story: "TestALateAddUndoesNoCorrection",
	},
	{
		name: "COMPARES_ONLY overlook a write after the comparison", file: addsAtLeader, old: "func (s *seat) seenBy(w *Write) uint64 {",
		new: "func (s *seat) seenBy(w *Write) uint64 {\nif BUG {\nreturn s.state.Applied.Index\n}", story: "TestAnAddUndoesNoCorrectionThatFollowsItsComparison",
	},
	{
		name: "EQUAL_IS_UNLOGGED log no add that is in place", file: addsAtLeader, old: "if a.kept == 0 {",
		new: "if a.kept == 0 || BUG && len(a.Equal) == a.kept {", story: "TestAnOlderWriteUndoesNoAddOfAValueThatWasInPlace",
	},
	{
		name: "GIVES_WAY_TO_ADD take an add for a later write", file: "node/replica/overtaken.go", old: "Seen: seen, Firm: true}",
		new: "Seen: seen, Firm: !BUG}", story: "TestACorrectionGivesWayToNoLateAdd",
	},

	// No point is saved before its meter's entry.
	{
		name: "SAVES_UNLISTED add a meter that nobody has listed", file: addsAtLeader, old: "a.Unregistered = difference(a.Unregistered, a.Unknown)",
		new: "if a.Unregistered = difference(a.Unregistered, a.Unknown); BUG {\na.Unregistered = nil\n}", story: "TestANewMetersAddIsFoundByItsMeter",
	},
	{
		name: "VOUCHES_FOR_FAMILIAR vouch for a meter with another entry", file: "caller/gather/roll.go", old: "if c.IsAlone(",
		new: "if BUG || c.IsAlone(", story: "TestAMovedMetersAddLeavesOneValue",
	},
	{
		name: "VOUCHES_FOR_FAMILIAR look only for a joined feeder's entry", file: "caller/write/lookup.go", old: "var wanted []string",
		new: "l.findsOthers = l.findsOthers && !(BUG && l.onlyShares)\nvar wanted []string", story: "TestALateAddListsNoMeterBesideACorrectionWithNoFeeder",
	},

	// Whatever puts an old write out of date fences adds.
	{
		name: "NO_FENCE close no range for a delete", file: fencesInLog, old: "func (s *State) fencedMarks() fencedMarks {",
		new:   "func (s *State) fencedMarks() fencedMarks {\nif BUG {\nreturn fencedMarks{0, s.LossAccepted, s.RestoreMarked, s.Doubted}\n}",
		story: "TestALateAddCrossesNoDelete",
	},
	{
		name: "RAISES_FIRST open with an era from before the delete", file: "node/replica/eras.go", old: "change := rangestate.Change{Action: rangestate.Open}",
		new:   "change, era := rangestate.Change{Action: rangestate.Open}, era\nif earlier := s.state.Fences().Adds.Era; BUG && earlier != 0 {\nera = earlier\n}",
		story: "TestALateAddCrossesNoDelete",
	},
	{
		name: "RAISES_FIRST answer a raise with no entry", file: "node/replica/eras.go", old: "case len(e.waiting) >= maxSharing:",
		new:   "case BUG && e == &s.leader.raises:\ncall.done(protocol.WriteResult{Index: s.state.Stamp()})\ncase len(e.waiting) >= maxSharing:",
		story: "TestALateAddCrossesNoDelete",
	},
	{
		name: "ANY_FENCE_OPENS open past a delete that followed the raise", file: "node/replica/eras.go", old: "_ = change.Opening.Set(",
		new: "if BUG {\ns.leader.opening.through = s.state.Applied.Index\n}\n_ = change.Opening.Set(", story: "TestAnEraThatWasRaisedForOneDeleteLetsNoAddPastTheNext",
	},
	{
		name: "GATHERER_RENEWS give a stale add the new era", file: "caller/gather/landing.go", old: "if point.era < least {",
		new: "if BUG {\npoint.era = least\n}\nif point.era < least {", story: "TestALateAddCrossesNoDelete",
	},
	{
		name: "SPLIT_OPENS open the right half of a split", file: "node/replica/rangestate/apply.go", old: "right.Sibling = 0",
		new: "if right.Sibling = 0; BUG {\nright.editFences(func(f *Fences) { f.Adds.Closed = 0 })\n}", story: "TestALateAddCrossesNoDeleteInTheRightHalfOfASplit",
	},
	{
		name: "NEW_LEADER_SPARES spare an add for deletes that are not remembered", file: "node/replica/ordering/closings.go", old: "c := &Closings{floor: era}",
		new: "c := &Closings{floor: era}\nif BUG {\nc.floor = 0\n}", story: "TestALateAddCrossesNoDeleteUnderANewLeader",
	},
	{
		name: "NO_DIRECTORY_FENCE leave the directory open", file: "node/replica/rangestate/apply.go", old: "s.closeListing()",
		new: "if !BUG {\ns.closeListing()\n}", story: "TestANewMetersLateAddCrossesNoDeleteByMeter",
	},
	{
		name: "LOOKS_FIRST close the directory after the look", file: "caller/settle/era.go", old: "if err := Tell(c, request); err != nil {",
		new:   "if BUG {\nif err := look(); err != nil {\nreturn err\n}\nreturn Tell(c, request)\n}\nif err := Tell(c, request); err != nil {",
		story: "TestALateAddListsNoMeterJustAfterADeleteHasLookedForIt",
	},
	{
		name: "ONLY_GATHERERS_CARRY have a direct write carry no fence", file: "caller/write/listings.go", old: "if l.made && !l.unfenced {",
		new: "if BUG {\nl.fence.Era = 0\n}\nif l.made && !l.unfenced {", story: "TestALateAddCrossesNoDeleteByMeterOnceAnotherHasBroughtTheMeter",
	},
	{
		name: "ONLY_GATHERERS_CARRY take a closed directory for an open one", file: "node/replica/eras.go", old: "fence.Closed == 0 {",
		new: "BUG || fence.Closed == 0 {", story: "TestALateAddCrossesNoDeleteByMeterOnceAnotherHasBroughtTheMeter",
	},
	{
		name: "TURN_LEAVES_OPEN take a turn back with no closing", file: fencesInLog, old: "carried, carries := w.Listed.Get()",
		new: "if BUG && s.Turns.Needs(w.Batch).Registered != 0 {\nreturn false\n}\ncarried, carries := w.Listed.Get()", story: "TestALateAddLandsNotWhenTheTurnComesBack",
	},
	{
		name: "SHUT_OUT_LEAVES_OPEN shut out no add", file: "node/replica/write.go", old: "_ = command.ShutsOut.Set(s.state, true)",
		new: "if BUG {\ncontinue\n}\n_ = command.ShutsOut.Set(s.state, true)", story: "TestALateAddStandsBesideNoCorrectionWithNoFeeder",
	},
	{
		name: "NEWCOMER_LEAVES_OPEN bring a familiar meter with no closing", file: "caller/write/register.go", old: "g.listings.familiar = g.IDs",
		new: "g.listings.familiar = !BUG && g.IDs", story: "TestALateAddStandsBesideNoCorrectionWithNoFeeder",
	},

	// An add that needs more than its own range goes back. The log checks that again.
	{
		name: "ADDS_OUT_OF_TURN add under a feeder that has yielded", file: addsAtLeader, old: "func (s *seat) beyondAdding(w *Write) []uint32 {",
		new:   "func (s *seat) beyondAdding(w *Write) []uint32 {\nif BUG && s.state.Turns.Needs(w.Batch).Registered != 0 {\nreturn nil\n}",
		also:  []plantedBug{{file: fencesInLog, old: "needs.Registered != 0 || needs.Debt {", new: "needs.Registered != 0 && BUG {\nreturn Saved\n} else if needs.Registered != 0 || needs.Debt {"}},
		story: "TestALateAddOutOfTurnStandsBesideNoCorrection",
	},
	{
		name: "ADDS_WITH_DEBT add what leaves a debt", file: addsAtLeader, old: "func (s *seat) beyondAdding(w *Write) []uint32 {",
		new:   "func (s *seat) beyondAdding(w *Write) []uint32 {\nif BUG && s.state.Turns.Needs(w.Batch).Registered == 0 {\nreturn nil\n}",
		also:  []plantedBug{{file: fencesInLog, old: "|| needs.Debt {", new: "|| needs.Debt && !BUG {"}},
		story: "TestALateAddsDebtUndoesNoRestore",
	},
	{
		name: "ADDS_IN_RESTORE add what a restore holds", file: addsAtLeader, old: "func (s *seat) beyondAdding(w *Write) []uint32 {",
		new:   "func (s *seat) beyondAdding(w *Write) []uint32 {\nif BUG {\nreturn nil\n}",
		also:  []plantedBug{{file: fencesInLog, old: "verdict != Saved {", new: "verdict != Saved && !BUG {"}},
		story: "TestNoAddLandsWhereARestoreHoldsItsKey",
	},

	// A point that has been in doubt is only ever added.
	{
		name: "CORRECTS_IN_DOUBT write a point in doubt over another value", file: addsAtLeader, old: "case len(a.Differing) > 0:",
		new: "case !BUG && len(a.Differing) > 0:", story: "TestAPointInDoubtUndoesNoCorrection",
	},
	{
		name: "RENEWS_IN_DOUBT offer a point in doubt in a new era", file: "caller/gather/offer.go", old: "return o.doubts[i]\n\t\t}",
		new: "if BUG {\nbreak\n}\nreturn o.doubts[i]\n}", story: "TestAPointInDoubtCrossesNoDelete",
	},
	{
		name: "RENEWS_IN_DOUBT write a point in doubt in a new era", file: "caller/gather/offer.go", old: "write.Part{Doubt: era,",
		new: "write.Part{Doubt: map[bool]whereabouts.Stamp{false: era, true: o.sender.newestEra()}[BUG && era != 0],", story: "TestAPointInDoubtCrossesNoDelete",
	},
	{
		name: "PLAIN_WHEN_SENT_BACK end a doubt when the point comes back", file: "caller/gather/offer.go", old: "for i := range o.Judge(sh, protocol.Again, reply) {",
		new:   "for i := range o.Judge(sh, protocol.Again, reply) {\nif BUG && o.doubts != nil && o.Fates[i] == protocol.Alone {\no.doubts[i] = 0\n}",
		story: "TestAPointInDoubtUndoesNoCorrection",
	},
	{
		name: "stay open to adds under a longer retention", file: "node/replica/rangestate/erase.go", old: "s.closeToAdds()",
		new: "if !BUG {\ns.closeToAdds()\n}", story: "TestALateAddBringsNoExpiredPointBack",
	},
	{
		name: "judge a point in doubt behind a change of the retention", file: "node/replica/overtaken.go", old: "s.leader.retaining > 0",
		new: "!BUG && s.leader.retaining > 0", story: "TestAPointInDoubtThatHasExpiredIsNotStoredBehindALongerRetention",
	},
	{
		name: "spare a write that has missed a step of the retention", file: "node/replica/overtaken.go", old: "|| w.Since < s.state.Erased.Expired",
		new: "|| !BUG && w.Since < s.state.Erased.Expired", story: "TestALateWriteBringsNoExpiredPointBack",
	},
	{
		name: "TRACES_NO_WRITE take a point in doubt for unwritten", file: addsAtLeader, old: "a.unwritten = s.isUnwritten(a);",
		new: "a.unwritten = BUG || s.isUnwritten(a);", story: "TestALeaderThatCannotCompareLetsNoPointInDoubtUndoACorrection",
	},
	{
		name: "NEW_LEADER_TRACES take a key from before the trail for unwritten", file: "node/replica/ordering/trail.go", old: "if b.mark > after &&",
		new: "if !BUG && b.mark > after &&", story: "TestAPointInDoubtCrossesNoDeleteUnderANewLeader",
	},
	{
		name: "OVERLOOKS_REMOVAL add a point in doubt that has been deleted", file: addsAtLeader, old: "case !s.mayHaveRemoved(",
		new: "case BUG || !s.mayHaveRemoved(", story: "TestAPointInDoubtCrossesNoDelete",
	},
	{
		name: "AGAIN_IS_UNSAVED call a point unsaved whose piece is on its way", file: "caller/gather/relay.go", old: "if point.doubted &&",
		new: "if !BUG && point.doubted &&", story: "TestAWriteWhosePieceIsStillOnItsWayIsNotRefused",
	},
}
