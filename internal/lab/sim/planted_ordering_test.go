package sim

// orderingBugs each remove a part of what keeps a call that was given up from undoing a later one.
var orderingBugs = []plantedBug{
	{
		name: "let a late write undo a later one", file: "node/replica/overtaken.go", old: "if !w.ordered() {",
		new: "if BUG || !w.ordered() {", story: "TestAnAbandonedWriteUndoesNoCorrection", seeds: plainSeeds,
	},
	{
		name: "give way to a write that may have been given up", file: "node/replica/ordering/trail.go", old: "t.mayPrecede(p, later)",
		new: "(BUG && p.BeganBy >= t.first || t.mayPrecede(p, later))", story: "TestACorrectionTakesNoValueFromAnAbandonedWrite", seeds: plainSeeds,
	},
	{
		name: "let in a first write whose meter has come since", file: "node/replica/overtaken.go", old: "p.Unlisted = ",
		new: "p.Unlisted = !BUG && ", story: "TestAMetersAbandonedFirstWriteCrossesNoDeleteByMeter", seeds: erasingSeeds,
	},
	{
		name: "let a write void no ticket", file: "node/replica/write.go", old: "s.leader.deletes.NoteWrite(w.forDeletes())",
		new: "if !BUG {\ns.leader.deletes.NoteWrite(w.forDeletes())\n}", story: "TestAnAbandonedDeleteSparesLaterWrites", seeds: erasingSeeds,
	},
	{
		name: "let a write cross a delete", file: "node/replica/rangestate/apply.go", old: "w.Since < s.Erased.Deleted",
		new: "w.Since < s.Erased.Deleted && !BUG", story: "TestAnAbandonedWriteBringsBackNoDeletedPoint", seeds: erasingSeeds,
	},
	{
		name: "apply a delete twice", file: "node/replica/deletes/queue.go", old: "case q.tickets[at].state == used:",
		new: "case q.tickets[at].state == used && BUG:\nq.tickets[at].state = returned\ncase q.tickets[at].state == used:", story: "TestADelayedDeleteSparesLaterWrites", seeds: erasingSeeds,
	},
	{
		name: "believe an index of another epoch", file: "node/replica/overtaken.go", old: "if stamp.Epoch() != s.state.Descriptor.Epoch {",
		new: "if !BUG && stamp.Epoch() != s.state.Descriptor.Epoch {", story: "TestAnIndexFromBeforeALossLetsNoWriteCrossADelete",
	},
	{
		name: "compare a late write with no saved one", file: "node/replica/ordering/trail.go", old: "case points.Differs(later.points):",
		new: "case !BUG && points.Differs(later.points):", seeds: plainSeeds,
	},
	{
		name: "compare a late write with only the batches that are still kept", file: "node/replica/ordering/memory.go", old: "oldest.points = nil",
		new: "if oldest.points = nil; BUG {\noldest.timeSpan = noTimes\n}", story: "TestAnAbandonedWriteUndoesNoCorrectionAmongForgottenWrites", seeds: lingeringSeeds,
	},
	{
		name: "compare a late write with none in flight", file: "node/replica/ordering/trail.go", old: "return s.fate == pending &&",
		new: "return (!BUG || s.entry == t.entries) && s.fate == pending &&", seeds: plainSeeds,
	},
	{
		name: "compare a late write with none in its own entry", file: "node/replica/ordering/trail.go", old: "points.Differs(s.points)",
		new: "(!BUG || s.entry < t.entries) && points.Differs(s.points)", seeds: plainSeeds,
	},
	{
		name: "let a second attempt keep its own values", file: "node/replica/ordering/trail.go", old: "points.Adopt(later.points)",
		new: "if !BUG {\npoints.Adopt(later.points)\n}", seeds: plainSeeds,
	},
	{
		name: "let a late write cross a restore", file: "node/replica/restore.go", old: "return seen < s.state.RestoreMarked",
		new: "return !BUG && seen < s.state.RestoreMarked", seeds: plainSeeds,
	},
	{
		name: "restore by a look from before another feeder's turn", file: "cluster/turns/write.go", old: "registered = max(registered, row.Turn, 1)",
		new: "if registered = max(registered, row.Turn, 1); BUG {\nregistered = 1\n}", story: "TestARestoreAndACorrectionUnderAnotherFeederLeaveOneValue",
	},
	{
		name: "claim readings that are owed", file: "node/replica/restore.go", old: "&& !hold.Guard",
		new: "&& !hold.Guard && !BUG", story: "TestARestoreClaimsNoReadingThatIsOwed",
	},
	{
		name: "give a ticket that a waiting write is about to void", file: "node/replica/deletes/queue.go", old: "|| q.followsWrite(now, c)",
		new: "|| !BUG && q.followsWrite(now, c)", story: "TestANewQuestionComesAfterAWriteThatHasNearlyHadItsWait",
	},
	{
		name: "take an earlier leader to have written nothing", file: "node/replica/ordering/memory.go", old: "return &Trail{",
		new: "if BUG {\nlastWritten = 0\n}\nreturn &Trail{", seeds: plainSeeds,
	},
	{
		name: "take a forgotten series for unwritten", file: "node/replica/ordering/trail.go", old: "s.series == nil ||",
		new: "s.series == nil && !BUG ||", seeds: plainSeeds,
	},
	{
		name: "look among only the newer of the recent series", file: "node/replica/ordering/trail.go", old: "find.reset(own.series)",
		new: "if find.reset(own.series); BUG {\nsteps = steps[len(steps)/2:]\n}", seeds: plainSeeds,
	},
	{
		name: "remember only the last forgotten write's times", file: "node/replica/ordering/memory.go", old: "last.absorb(next)",
		new: "if last.absorb(next); BUG {\nlast.times = next.times\n}", story: "TestAnAbandonedWriteUndoesNoCorrectionAmongForgottenWrites", seeds: lingeringSeeds,
	},
	{
		name: "take any delete for one of other meters", file: "node/replica/ordering/deletes.go", old: "slices.ContainsFunc(missed, meets)",
		new: "!BUG && slices.ContainsFunc(missed, meets)", story: "TestAnAbandonedWriteBringsBackNoDeletedPoint", seeds: erasingSeeds,
	},
	{
		name: "forget the writes in flight when the majority is lost", file: "node/replica/write.go", old: "q.queued, q.queuedBytes = nil, 0",
		new: "q.queued, q.queuedBytes = nil, 0\nif BUG {\nfor _, p := range q.proposed {\nfor _, w := range p.writes {\nif s.leader != nil {\ns.settle(&w, false)\n}\n}\n}\nq.proposed, q.proposedBytes = nil, 0\n}", seeds: plainSeeds,
	},
}
