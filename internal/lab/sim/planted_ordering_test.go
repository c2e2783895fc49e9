package sim

// orderingBugs each remove a part of what keeps a call that was given up from undoing a later one.
var orderingBugs = []plantedBug{
	{
		name: "let a late write undo a later one", file: "node/replica/overtaken.go", old: "if !w.ordered() {",
		new: "if BUG || !w.ordered() {", story: "TestAnAbandonedWriteUndoesNoCorrection", seeds: plainSeeds,
	},
	{
		name: "give way to a write that may have been given up", file: "node/replica/overtaken.go", old: "later.wantedAfter > beganBy",
		new: "(BUG || later.wantedAfter > beganBy)", story: "TestACorrectionTakesNoValueFromAnAbandonedWrite", seeds: plainSeeds,
	},
	{
		name: "let in a first write whose meter has come since", file: "node/replica/newcomers.go", old: "if w.Stored == 0 ||",
		new: "if BUG || w.Stored == 0 ||", story: "TestAMetersAbandonedFirstWriteCrossesNoDeleteByMeter", seeds: erasingSeeds,
	},
	{
		name: "let a write void no ticket", file: "node/replica/write.go", old: "s.dropTickets(w.voids)",
		new: "if !BUG {\ns.dropTickets(w.voids)\n}", story: "TestAnAbandonedDeleteSparesLaterWrites", seeds: erasingSeeds,
	},
	{
		name: "let a write cross a delete", file: "node/replica/rangestate/apply.go", old: "w.Since < s.Erased.Deleted",
		new: "w.Since < s.Erased.Deleted && !BUG", story: "TestAnAbandonedWriteBringsBackNoDeletedPoint", seeds: erasingSeeds,
	},
	{
		name: "apply a delete twice", file: "node/replica/delete.go", old: "case d.tickets[at].state == used:",
		new: "case d.tickets[at].state == used && BUG:\nd.tickets[at].state = returned\ncase d.tickets[at].state == used:", story: "TestADelayedDeleteSparesLaterWrites", seeds: erasingSeeds,
	},
	{
		name: "believe an index of another epoch", file: "node/replica/overtaken.go", old: "if stamp.Epoch() != s.state.Descriptor.Epoch {",
		new: "if !BUG && stamp.Epoch() != s.state.Descriptor.Epoch {", story: "TestAnIndexFromBeforeALossLetsNoWriteCrossADelete",
	},
	{
		name: "compare a late write with no saved one", file: "node/replica/overtaken.go", old: "case points.Differs(later.points):",
		new: "case !BUG && points.Differs(later.points):", seeds: plainSeeds,
	},
	{
		name: "compare a late write with only the batches that are still kept", file: "node/replica/overtaken.go", old: "seen < recent.keptFrom",
		new: "!BUG && seen < recent.keptFrom", seeds: plainSeeds,
	},
	{
		name: "compare a late write with none in flight", file: "node/replica/overtaken.go", old: "inFlight := ",
		new: "inFlight := !BUG && ", seeds: plainSeeds,
	},
	{
		name: "compare a late write with none in its own entry", file: "node/replica/overtaken.go", old: "slices.ContainsFunc(entry, differs)",
		new: "!BUG && slices.ContainsFunc(entry, differs)", seeds: plainSeeds,
	},
	{
		name: "let a second attempt keep its own values", file: "node/replica/overtaken.go", old: "points.Adopt(later.points)",
		new: "if !BUG {\npoints.Adopt(later.points)\n}", seeds: plainSeeds,
	},
	{
		name: "let a late write cross a restore", file: "node/replica/restore.go", old: "return seen < s.state.RestoreMarked",
		new: "return !BUG && seen < s.state.RestoreMarked", seeds: plainSeeds,
	},
	{
		name: "take an earlier leader to have written nothing", file: "node/replica/recent.go", old: "if r.first == 0 {",
		new: "if BUG {\nlastWritten = 0\n}\nif r.first == 0 {", seeds: plainSeeds,
	},
	{
		name: "take a forgotten series for unwritten", file: "node/replica/recent.go", old: "max(r.forgotten, r.inOlder)",
		new: "map[bool]uint64{false: max(r.forgotten, r.inOlder), true: r.forgotten}[BUG]", seeds: plainSeeds,
	},
	{
		name: "look among only the newer of the recent series", file: "node/replica/recent.go", old: "r.inOlder > seen",
		new: "!BUG && r.inOlder > seen", seeds: plainSeeds,
	},
	{
		name: "remember only the last write's newest time", file: "node/replica/recent.go", old: "max(s.newest, last.newest)",
		new: "map[bool]int64{false: max(s.newest, last.newest), true: s.newest}[BUG]", seeds: plainSeeds,
	},
	{
		name: "forget the writes in flight when the majority is lost", file: "node/replica/write.go", old: "q.queued, q.queuedBytes = nil, 0",
		new: "q.queued, q.queuedBytes = nil, 0\nif BUG {\nq.proposed, q.proposedBytes = nil, 0\n}", seeds: plainSeeds,
	},
}
