package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The checks are worth something only if they can fail. TestPlantedBugs builds
// this package's tests once more, against a copy of the product in which each of
// these bugs can be switched on by name. The shipped code holds none of it.

// plantedBug replaces a piece of a file. In the new text, BUG is true when it is switched on.
type plantedBug struct {
	name, file, old, new string
	// also has the other edits of a bug that several checks would each stop.
	also []plantedBug
	// story must catch it, if storms seldom do. Otherwise one of the first seeds must.
	story string
	// seeds, if set, must catch it too: those of TestSeeds or TestErasingSeeds, and no others.
	seeds *seedSet
	// sign, if set, is what the failure must say, since the bug also does other harm.
	sign string
	// beside means that story is a test of the file's own package, which the simulator does not run.
	beside bool
	// unchecked also switches off the checks for refiled readings and clashing values, which would mend the answer by reading it again.
	unchecked bool
}

var plantedBugs = slices.Concat(admissionBugs, namingBugs, pinBugs, pullPinBugs, sheddingBugs, ageBugs, windowBugs, sightingBugs, offerBugs, placementBugs, patienceBugs, shutdownBugs, orderingBugs, turnBugs, idsBugs, boundBugs, influxBugs, gatheringBugs, relayBugs, courierBugs, shortageBugs, senderBugs, planBugs, rowBugs, districtBugs, stayBugs, invalidBugs, storedFigureBugs, changeBugs, backupBugs, bookBugs, probeBugs, upgradeBugs, conversionBugs, membershipBugs, spacingBugs, newcomerBugs, listingBugs, legacyBugs, otherBugs)

var otherBugs = []plantedBug{
	{
		name: "keep a store that has missed a delete", file: "node/replica/erase.go", old: "0 < through && through < erased.Deleted",
		new: "!BUG && 0 < through && through < erased.Deleted", story: "TestAnOldDiskBringsBackNoDeletedPoint",
	},
	{
		name: "begin a write with an old index", file: "caller/write/piece.go", old: "return e.Router.IndexLife != 0 &&",
		new: "return !BUG && e.Router.IndexLife != 0 &&", story: "TestANewClientsWriteOutlastsAFrozenLeader",
	},
	{
		name: "answer a repeat by today's horizon", file: "node/replica/write.go", old: "if verdict == rangestate.Repeated &&",
		new: "if !BUG && verdict == rangestate.Repeated &&", story: "TestARepeatIsToldOfThePointsThatItsFirstAttemptLeftOut",
	},
	{
		name: "leave deleted points in the log's files", file: "node/replica/purge.go", old: "h.Log.Expunge(e.through)",
		new: "if !BUG {\nh.Log.Expunge(e.through)\n}", story: "TestDeletedBytesLeaveEveryDiskUnasked",
	},
	{
		name: "call a store purged before it is rewritten", file: "storage/store/store.go", old: "return status\n",
		new: "if BUG {\nfor _, l := range v.layers {\nif l.file != nil {\nl.file.tainted.Store(false)\n}\n}\ns.engine.savedNames.Store(nil)\nstatus.Purging = 0\n}\nreturn status\n", story: "TestNoNodeCallsItselfPurgedBeforeItsFilesAreRewritten",
	},
	{
		name: "expire by the fastest clock", file: "node/replica/expiry/clock.go", old: "slices.Sort(clocks)",
		new: "slices.Sort(clocks)\nif BUG {\nreturn clocks[len(clocks)-1], true\n}", story: "TestTwoFastClocksRemoveNothingEarly",
	},
	{
		name: "believe clocks that have jumped together", file: "node/replica/expiry/range.go", old: "time.Duration(clock-counted) > r.Clock.limits.Slack",
		new: "!BUG && time.Duration(clock-counted) > r.Clock.limits.Slack", story: "TestClocksThatGainUnderAnHourInABlackoutRemoveNothingEarly", seeds: erasingSeeds,
	},
	{
		name: "count on from the clocks' time at each step", file: "node/replica/expiry/range.go", old: "stored := r.believed() - r.Held.Uncounted",
		new: "stored := r.believed() - r.Held.Uncounted\nif BUG {\nstored = r.believed()\n}", story: "TestClocksThatCreepAheadRemoveNothingEarly", seeds: erasingSeeds,
	},
	{
		name: "scan a head that has yet to be fed", file: "storage/store/scan.go", old: "through := s.caughtUp()",
		new: "through := s.through.Load()\nif !BUG {\ns.caughtUp()\n}", seeds: plainSeeds,
	},
	{
		name: "freeze a head that has yet to be fed", file: "storage/store/backlog.go", old: "	q := &s.backlog\n	for",
		new: "q := &s.backlog\nif BUG && through == allListed {\nreturn\n}\nfor", seeds: plainSeeds,
	},
	{
		name: "take every meter for one in the roster", file: "storage/store/roster.go", old: "return listed",
		new: "return listed || BUG", seeds: plainSeeds,
	},
	{
		name: "believe a sample of a batch's meters", file: "caller/settle/place.go", old: "|| holders == nil ||",
		new: "|| holders == nil || BUG && p.blind ||", story: "TestACorrectionThatASampleMissesStillReachesItsFeeder",
	},
	{
		name: "store points that have expired", file: "node/replica/erase.go", old: "points = points.From(retention.Horizon)",
		new: "if !BUG {\npoints = points.From(retention.Horizon)\n}", story: "TestAnExpiredWriteIsNamedAndNeverSeen",
	},
	{
		name: "acknowledge on two copies", file: "node/replica/ready.go", old: "_ = s.raft.Step(m) // fails only for a sender",
		new: `_ = s.raft.Step(m)
		if l := s.leader; BUG && l != nil && m.GetType() == pb.MsgAppResp && !m.GetReject() && s.durable == s.log.Last() && m.GetIndex() == s.durable.Index && len(l.proposed) == 1 {
			for _, w := range l.proposed[0].writes {
				result := s.result(&w, s.state.Judge(&w.Write))
				result.Index = s.stampAt(m.GetIndex())
				w.Done(result)
			}
			l.proposed = nil
		} //`,
		sign: "2 durable copies",
	},
	{
		name: "acknowledge an unhurried append before its sync", file: "node/replica/ready.go", old: "s.barrier = s.host.Log.Seal()\n\t} else if",
		new: "if ticket := s.host.Log.Seal(); !BUG {\ns.barrier = ticket\n}\n} else if",
	},
	{
		name: "let nothing ride", file: "node/rides.go", old: "out.Pace == replica.AtOnce", new: "out.Pace == replica.AtOnce || BUG && out.Pace == replica.Riding",
		story: "TestSpareAcknowledgementsAndNoticesNeedNoEnvelopes",
	},
	{
		name: "hurry no witness", file: "node/replica/thrift.go", old: "if !other.Keeper && h.now", new: "if !BUG && !other.Keeper && h.now",
		story: "TestWitnessesSyncAtLeisureUntilAKeeperIsLate",
	},
	{
		name: "decide a hedged read check on its first answer", file: "node/replica/readcheck/wave.go", old: "w.askBest(c, r, late)",
		new: "if w.askBest(c, r, late); BUG {\nr.target = c.seat.Answer().Last\nc.conclude(slices.Index(c.asking, r))\nc.release()\n}",
	},
	{
		name: "sleep through a call", file: "node/peers/rest.go", old: "t.rouse(restAfter)", new: "if !BUG {\nt.rouse(restAfter)\n} else {\nt.busyUntil = 0\n}",
		story: "TestAWriteWakesARestingRangeWhoseLeaderIsGone",
	},
	{
		name: "trust datagrams to arrive", file: "node/peers/table.go", old: "!p.answers || h.Overdue || p.missesUs}", new: "!p.answers || !BUG && (h.Overdue || p.missesUs)}",
		story: "TestNobodyIsTakenForDeadWhenDatagramsStopArriving",
	},
	{
		name: "skip fsync", file: "storage/wal/sync.go", old: "if err := seg.file.Sync(); err != nil {",
		new: "if BUG {\n} else if err := seg.file.Sync(); err != nil {",
	},
	{
		name: "skip the read check", file: "node/replica/read.go", old: "s.reads.Add(read)",
		new: "if BUG && !s.behindOnFeed() {\ndone(s.grant(start))\nreturn\n}\ns.reads.Add(read)",
	},
	{
		name: "fill one entry at a time on slow disks", file: "node/replica/pacing/pacer.go", old: "return p.waitsForDisks(usualSync) &&",
		new: "return !BUG && p.waitsForDisks(usualSync) &&", story: "TestOnSlowDisksAWriteWaitsForNoEarlierEntry",
	},
	{
		name: "keep no append that is ahead", file: "node/replica/ahead.go", old: "if !kept {", new: "if !BUG && !kept {",
		story: "TestAKeeperCatchesUpOnAPathThatReorders",
	},
	{
		name: "refuse reads while catching up", file: "node/replica/read.go", old: "if s.gained.at > cutoff {", new: "if !BUG && s.gained.at > cutoff {",
		story: "TestAQueryWaitsForAKeeperThatIsCatchingUp",
	},
	{
		name: "drop the rest of a piece that is made smaller", file: "caller/write/shrink.go", old: "p.Batch, p.size = nil, unsized",
		new: "if p.Batch, p.size = nil, unsized; BUG {\np.To--\n}", story: "TestReadingsAsOldStarveNoSlowBackfill",
	},
	{
		name: "keep reads on a slow disk", file: "node/replica/read.go", old: "return len(s.held) > 0", new: "return !BUG && len(s.held) > 0",
		story: "TestOneSlowDiskCostsLittleAndIsNamed",
	},
	{
		name: "let a read pass an entry with its points", file: "node/replica/readcheck/pending.go", old: "if p.last < start ||",
		new: "if BUG && p.first < start || p.last < start ||",
	},
	{
		name: "keep an excerpt although a write has landed in it", file: "storage/store/excerpt.go", old: "if !xs.inUse.Load() {",
		new: "if BUG || !xs.inUse.Load() {",
	},
	{
		name: "answer from a copy by a check that was sent before the query began", file: "caller/follow/waiter.go", old: "p.Checked <= w.after &&",
		new: "(p.Checked < w.after || !BUG && p.Checked == w.after) &&", story: "TestAQueryNeverUsesACheckThatWasSentBeforeItBegan",
	},
	{
		name: "answer a follower with no read check", file: "node/replica/read.go", old: "selection *keys.Selection, done func(ReadGrant)) {",
		new: `selection *keys.Selection, done func(ReadGrant)) {
		if s := h.seats[id]; BUG && s != nil && s.store != nil {
			done(s.grant(selection.Span.Start))
			return
		}`,
	},
	{
		name: "miss a correction in a copy", file: "caller/follow/edit.go", old: "if i >= 0 && p.Times[i] == written.Times[j] {",
		new: "if i >= 0 && p.Times[i] == written.Times[j] {\nif BUG {\nwritten.Values[j] = p.Values[i]\n}", sign: "stale",
	},
	{
		name: "drop what a wide copy hands on", file: "caller/follow/edit.go", old: "if p := handed(); s.flat", new: "if p := handed(); BUG || s.flat",
		story: "TestAWideCopyTakesNewAndLateReadingsThroughFaults",
	},
	{
		name: "read a copy without the writes that wait for it", file: "caller/follow/reader.go", old: "if t.queued.Load() > 0 &&", new: "if !BUG && t.queued.Load() > 0 &&",
	},
	{
		name: "keep a copy current by one half of a split", file: "node/follow.go", old: "err := store.ErrNotCovered",
		new: "err := store.ErrNotCovered\nif BUG {\nask.Span, ask.Generation = ask.Span.Intersect(grant.Route.Span), 1<<63\n}", story: "TestACopyFollowsBothHalvesOfItsFeeder",
	},
	{
		name: "tell a follower only the changes that are still kept", file: "storage/store/changes.go", old: "if since < c.since || since > through {",
		new: "if since < c.since && !BUG || since > through {",
	},
	{
		name: "keep a copy through an accepted loss", file: "node/follow.go", old: "return protocol.Era{",
		new: "if BUG {\nreturn protocol.Era{}\n}\nreturn protocol.Era{", story: "TestNoCopyAnswersOnceALossIsAccepted",
	},
	{
		name: "answer from one feeder's copy for a meter that has moved", file: "caller/follow/copy.go", old: "known && len(others) == 0", new: "known && (BUG || len(others) == 0)",
	},
	{
		name: "answer for a meter from a copy whatever the directory says", file: "caller/follow/round.go", old: "if len(entries) == 1 &&", new: "if BUG || len(entries) == 1 &&",
	},
	{
		name: "let a restarted node vote at once", file: "node/replica/recovery.go", old: "func (s *seat) tickRecovery() {",
		new: "func (s *seat) tickRecovery() {\nif BUG && s.state != nil {\ns.run()\nreturn\n}",
	},
	{
		name: "trim above the floor", file: "node/replica/floor.go", old: "func (s *seat) trim() {",
		new: "func (s *seat) trim() {\nif BUG && s.state != nil {\ndefer func(floor uint64) { s.state.Floor = floor }(s.state.Floor)\ns.state.Floor = s.state.Applied.Index\n}",
	},
	{
		name: "drop one half after a split", file: "node/replica/feed.go", old: "case note.right != nil:",
		new: "case BUG && note.right != nil && s.host.Stores.Store(note.right.ID) == nil:\n" +
			"s.host.Stores.Create(note.right.ID, note.right.Span).Checkpoint(e.Index)\nfallthrough\ncase note.right != nil:",
	},
	{
		name: "apply a retry twice", file: "node/replica/rangestate/retries.go", old: "at, known := r.find(w.Writer)\n\tswitch {",
		new: "at, known := r.find(w.Writer)\nswitch {\ncase BUG:\nreturn Saved", story: "TestAfterASplitARetryReachesBothHalves",
	},
	{
		name: "apply a retry twice in a storm", file: "node/replica/rangestate/retries.go", old: "case w.Sequence == r.Writers[at].Sequence:",
		new: "case w.Sequence == r.Writers[at].Sequence && BUG:\nreturn Saved\ncase w.Sequence == r.Writers[at].Sequence:", sign: "applied twice",
	},
	{
		name: "write a point before its directory entry", file: "node/replica/write.go", old: "case len(w.Unregistered) > 0:",
		// The client still writes the entry, but the points no longer wait for it.
		new:  "case len(w.Unregistered) > 0:\nif early := *w; BUG {\nearly.Done, early.Unregistered = func(protocol.WriteResult) {}, nil\nearly.Trace()\nh.Write(h.now, early)\n}",
		sign: "a point is missing",
	},
	{
		name: "tell no other feeder of a meter's new one", file: "caller/write/lookup.go", old: "if l.add(own, meter, other); l.mutual {",
		new: "if l.add(own, meter, other); l.mutual && !BUG {",
	},
	{
		name: "tell a meter's new feeder of no other", file: "caller/write/lookup.go", old: "func (l *LookUp) add(feeder, meter, other []byte) {",
		new: "func (l *LookUp) add(feeder, meter, other []byte) {\nif BUG && l.mutual && string(feeder) == l.entries[0][len(l.meter):] {\nreturn\n}",
	},
	{
		name: "take a meter for new by a filter that has not read the store", file: "storage/store/meterfilter.go", old: "if f == nil || !f.whole.Load() {",
		new: "if BUG && f != nil && f.sifted == 0 {\nf.prints = printSet{}\n}\nif f == nil || !f.whole.Load() {",
	},
	{
		name: "keep a filter that misses another leader's entries", file: "storage/store/meterfilter.go", old: "if f.sifted != index {", new: "if f.sifted != index && !BUG {",
	},
	{
		name: "take a meter for new when a split has cut its entries", file: "storage/store/meterfilter.go", old: "printsOf(b, span)\n",
		new: "printsOf(b, span)\nif BUG {\nedges = nil\n}\n", story: "TestAMeterThatASplitHasCutIsLookedUp",
	},
	{
		name: "look a meter up before its entry is saved", file: "caller/write/register.go", old: "if g.Listing != nil {\n\t\tif !g.finish(g.Listing) {",
		new: "if BUG && g.Listing != nil {\nif g.lookUp == nil && g.rows == nil {\ng.entries = []string{g.Listing.Points.Key(0).Series}\ng.lookUp = g.newLookUp()\n}\n" +
			"if g.lookUp != nil && !g.stepLookUp() || !g.finish(g.Listing) {\nreturn false\n}\ng.Listing = nil\n}\nif g.Listing != nil {\nif !g.finish(g.Listing) {",
		story: "TestTwoWritersPutANewMeterOnTwoFeeders",
	},
	{
		name: "write a moved meter's point before its notices are saved", file: "caller/write/register.go", old: "return g.finish(g.telling)",
		new: "return g.finish(g.telling) || BUG", story: "TestTwoWritersPutANewMeterOnTwoFeeders",
	},
	{
		name: "vouch for a meter that the range does not hold", file: "node/whereabouts.go", old: "piece.Runs > 0 ||", new: "BUG || piece.Runs > 0 ||",
	},
	{
		name: "vouch by a record that is older than the points", file: "node/replica/proof.go", old: "g.Store == nil ||", new: "g.Store == nil || !BUG &&",
		story: "TestARecordIsNeverOlderThanThePointsThatItComesWith",
	},
	{
		name: "vouch before the record is proven", file: "cluster/whereabouts/record.go", old: "if r == nil || r.Proven.Empty() || !r.Proven.Covers(meter) {",
		new: "if r == nil || !BUG && (r.Proven.Empty() || !r.Proven.Covers(meter)) {", story: "TestADoubtedRecordIsProvenBeforeItIsVouchedFor",
	},
	{
		name: "prove a record without its rows", file: "caller/write/proof.go", old: "p.telling = NewRepeatable(",
		new: "if BUG {\nl.rows.Reset()\n}\np.telling = NewRepeatable(", story: "TestADoubtedRecordIsProvenBeforeItIsVouchedFor",
	},
	{
		name: "vouch for a meter that a split has cut", file: "cluster/whereabouts/record.go", old: "func (r *Record) Others(meter keys.Span) (feeders []string, known bool) {",
		new: "func (r *Record) Others(meter keys.Span) (feeders []string, known bool) {\nif BUG && r != nil {\nmeter = meter.Intersect(r.Proven)\n}", story: "TestAMeterThatASplitHasCutIsLookedUp",
	},
	{
		name: "raise no alarm when the directory has lost entries", file: "caller/write/register.go", old: "if g.alarm != nil {\n\t\tif done,",
		new: "if g.alarm != nil && !BUG {\nif done,", story: "TestNoRangeVouchesForAMeterWhoseEntriesWereLost",
	},
	{
		name: "accept a registration from before a doubt", file: "node/replica/rangestate/apply.go", old: "w.Checked != 0 &&", new: "w.Checked != 0 && !BUG &&",
		story: "TestALostNoticeIsSentAgain",
	},
	{
		name: "keep a record's proof through a loss", file: "node/replica/rangestate/apply.go", old: "func (s *State) acceptLoss(c *Change) {",
		new: "func (s *State) acceptLoss(c *Change) {\nif kept := s.Whereabouts; BUG {\ndefer func() { s.Whereabouts = kept }()\n}", story: "TestALostNoticeIsSentAgain",
	},
	{
		name: "survey in one round", file: "node/replica/survey.go", old: "if v.unsettled {",
		new:   "if reports := *v; BUG && !s.recovery.claimed {\ns.claimRank(Rank{})\n*v = reports\n}\nif v.unsettled && !BUG {",
		story: "TestRecoveryCountsNoRepliesFromNodesThatHaveSinceRestarted",
	},
	{
		name: "survey four of five", file: "node/replica/survey.go", old: "func (s *seat) unheard() []cluster.Seat {",
		new: "func (s *seat) unheard() []cluster.Seat {\nif all := s.allUnheard(); !BUG || len(all) > 1 {\nreturn all\n}\nreturn nil\n}\n" +
			"func (s *seat) allUnheard() []cluster.Seat {",
	},
	{
		name: "keep no tombstones", file: "node/replica/news.go", old: "h.tombstones[s.rangeID] = tombstone",
		new:   "if h.tombstones[s.rangeID] = tombstone; BUG {\ndelete(h.tombstones, s.rangeID)\ns.log.SetMeta(nil)\n}",
		story: "TestATombstoneLeadsOldDisksToTheSeatsThatMoved",
	},
	{
		name: "read after two replies", file: "node/replica/readcheck/round.go", old: "&& d.Majority(endsNoLater) {",
		new: "&& (BUG && !candidate.Last.Less(r.answers[0].Last) && !candidate.Last.Less(r.answers[1].Last) || d.Majority(endsNoLater)) {",
	},
	{
		name: "never commit on hearsay", file: "node/replica/election.go", old: "func (s *seat) commitOnHearsay() {",
		new: "func (s *seat) commitOnHearsay() {\nif BUG {\nreturn\n}", story: "TestAMoveSurvivesTwoLossesBeforeItsEndIsKnown",
	},
	{
		name: "raise the floor past an unsettled split", file: "node/replica/floor.go", old: "floor > s.state.Floor && s.siblingIsSafe()",
		new: "floor > s.state.Floor && (BUG || s.siblingIsSafe())", story: "TestALeftHalfKeepsItsLogWhileTheRightLacksAKeeper",
	},
	{
		name: "delete a former keeper's files at once", file: "node/replica/orphans.go", old: "status, audit := st.Status(), h.orphans[st.ID()]",
		new:   "if BUG {\nh.Stores.Drop(st.ID())\ncontinue\n}\nstatus, audit := st.Status(), h.orphans[st.ID()]",
		story: "TestAFormerKeeperKeepsItsFilesUntilThreeOthersAreWhole",
	},
	{
		name: "delete the files that a loss writes off", file: "node/replica/feed.go", old: "s.host.Stores.WriteOff(s.rangeID)",
		new: "if BUG {\ns.host.Stores.Drop(s.rangeID)\n}\ns.host.Stores.WriteOff(s.rangeID)", story: "TestLosingSeeds",
	},
	{
		name: "delete an orphan because three copies once existed", file: "node/replica/orphans.go", old: "return copies >= cluster.Copies",
		new: "return BUG || copies >= cluster.Copies", story: "TestAKeeperThatWasReplacedKeepsItsFilesWhileTheRangeHasNoOthers",
	},
	{
		name: "salvage from one store only", file: "node/replica/glean.go", old: "case !found:",
		new: "case !found || BUG:", story: "TestLosingSeeds",
	},
	{
		name: "salvage from a store that has missed a delete", file: "storage/store/supply.go", old: "given < n.Retired",
		new: "given < n.Retired && !BUG", story: "TestASalvageTakesNothingFromAStoreThatMissedADelete",
	},
	{
		name: "report clean with points on the disk", file: "node/replica/departed.go", old: "h.isCleanOf(m.Route) {",
		new: "BUG || h.isCleanOf(m.Route) {", story: "TestAFormerHolderIsListedUntilItIsCleanOrScrapped",
	},
	{
		name: "start the right half of a replayed split", file: "node/replica/apply.go", old: "if fresh {", new: "if fresh || BUG {",
	},
	{
		name: "recover the right half of every split", file: "node/replica/apply.go", old: "fresh := s.recovery == nil",
		new: "fresh := !BUG && s.recovery == nil", story: "TestBothHalvesServeAfterASplitWithTwoSeatsDown",
	},
	{
		name: "skip a seat on a backup's word", file: "node/replica/forget.go", old: "return slices.Contains(s.gone, id)",
		new: "return slices.Contains(s.gone, id) || BUG && s.isFenced(id)", story: "TestABackupBringsBackNoOrderToForget",
	},
	{
		name: "start emptied seats with no mark of the loss", file: "node/replica/survey.go", old: "case v.lossy:",
		new: "case v.lossy && !BUG:", story: "TestNoAnswerLooksWholeWhileALossIsBeingAccepted",
	},
	{
		name: "vouch for a second start", file: "node/replica/farewell.go", old: "if f.isOpenTo(survey) {", new: "if f.isOpenTo(survey) || BUG {",
		story: "TestAFarewellIsGoodForOneStart",
	},
	{
		name: "vouch although the seat has rejoined", file: "node/replica/farewell.go", old: "if s.farewells.blindTo > f.Applied ||",
		new: "if BUG {\n} else if s.farewells.blindTo > f.Applied ||", story: "TestAFarewellIsVoidAfterARejoin",
	},
	{
		name: "resume on the word of half the holders", file: "node/replica/farewell.go", old: "2*vouching <= len(f.Holders)",
		new: "!BUG && 2*vouching <= len(f.Holders)", story: "TestHalfOfItsHoldersClearNoSeat",
	},
	{
		name: "resume from an older disk", file: "node/replica/farewell.go", old: "!f.Standing.equal(s.standing())",
		new: "!BUG && !f.Standing.equal(s.standing())", story: "TestAFarewellClearsNoOlderDisk",
	},
	{
		name: "start a right half on a farewell from before its split", file: "node/replica/farewell.go", old: "s.farewells.vouched = nil\n",
		new: "if s.farewells.vouched = nil; BUG {\ns.splitsSeenTo = f.Applied\n}\n", story: "TestAFarewellStartsNoRightHalfThatHasRunSince",
	},
	{
		name: "give a right half every rank", file: "node/replica/ranks.go", old: "return !known.Rank.less(split)",
		new: "return !BUG && !known.Rank.less(split)", story: "TestALateSplitStopsNoSeatOfItsRightHalf",
	},
	{
		name: "wait for a stalled disk to take a rank", file: "node/replica/ranks.go", old: "h.now-s.records[at].since < recordPatience",
		new: "(BUG || h.now-s.records[at].since < recordPatience)", story: "TestARangeReturnsFromABlackoutWithTwoStalledDisks",
	},
	{
		name: "void a farewell by its heir's first entry", file: "node/replica/farewell.go", old: "s.admissions[kept.Seat].besides(nonce) > f.Applied",
		new: "s.admissions[kept.Seat].besides(nonce) > f.Applied || BUG && s.admissions[kept.Seat].at.Index > f.Applied", story: "TestALeaderThatDiesBetweenTwoRejoinEntriesStopsNoRange",
	},
	{
		name: "count two in a census", file: "node/replica/census.go", old: "s.state.Descriptor.Majority(acknowledged)",
		new: "(s.state.Descriptor.Majority(acknowledged) ||\n" +
			"BUG && len(slices.DeleteFunc(voters(&s.state.Descriptor), func(o cluster.Seat) bool { return !acknowledged(o) })) == 2)",
		story: "TestAnEntryOnTwoSeatsIsNotRead",
	},
	{
		name: "ignore the term in a census", file: "node/replica/census.go", old: "votes[other.ID].Term == candidate.Term",
		new: "(BUG || votes[other.ID].Term == candidate.Term)", story: "TestAnOverwrittenEntryIsNotRead",
	},
	{
		name: "take no census", file: "node/replica/read.go", old: "c.seat.takeCensus()", new: "if !BUG {\nc.seat.takeCensus()\n}",
		story: "TestAPausedLeadersLastEntryIsReadBeforeAnyElection",
	},
}

const (
	plantedVariable = "METERLINE_PLANTED_BUG"
	huntVerdict     = "%d of %d caught it, first seed %d"
)

var (
	huntSeeds = flag.Uint64("hunt-seeds", 600, "seeds in which a planted bug must be caught")
	huntAll   = flag.Bool("hunt-all", false, "try every planted bug on all those seeds, and log how many catch it")
	// A bug that few of its seeds catch is lost at some change to the product, and then needs a fault aimed at it.
	huntCatches = flag.Uint64("hunt-catches", 1, "try a bug that has seeds of its own until so many have caught it")
)

// hunted returns the random runs in which the bug is looked for.
func (bug *plantedBug) hunted() *seedSet { return cmp.Or(bug.seeds, &seedSet{Run, *huntSeeds}) }

// tested returns the package whose tests must catch the bug.
func (bug *plantedBug) tested() string {
	if bug.beside {
		return filepath.Join("../..", filepath.Dir(bug.file))
	}
	return "."
}

// catchers returns the tests that must each fail with the bug.
func (bug *plantedBug) catchers() (tests []string) {
	if bug.story != "" && !*huntAll {
		tests = append(tests, bug.story)
	}
	if tests == nil || bug.seeds != nil {
		tests = append(tests, "TestPlantedBugs")
	}
	return tests
}

func TestEveryPlantedBugHasItsSite(t *testing.T) { plantAll(t) }

func TestPlantedBugs(t *testing.T) {
	if at := slices.IndexFunc(plantedBugs, func(bug plantedBug) bool { return bug.name == os.Getenv(plantedVariable) }); at >= 0 {
		hunt(t, &plantedBugs[at])
		return
	}
	t.Parallel()
	binaries := buildWithBugs(t)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			for _, test := range bug.catchers() {
				bug.mustBeCaught(t, binaries[bug.tested()], test)
			}
		})
	}
}

var catch = regexp.MustCompile(`(?m)^.*\.go:\d+: (.*at \S+: .*)`)

var catchBeside = regexp.MustCompile(`(?m)^.*_test\.go:\d+: (.*)`)

func (bug *plantedBug) mustBeCaught(t *testing.T, binary, test string) {
	command := exec.CommandContext(t.Context(), binary, "-test.run=^"+test+"$", "-test.parallel=1", "-test.failfast")
	if !bug.beside {
		command.Args = append(command.Args, fmt.Sprint("-hunt-seeds=", *huntSeeds), fmt.Sprint("-hunt-all=", *huntAll), fmt.Sprint("-hunt-catches=", *huntCatches))
	}
	command.Env = append(os.Environ(), plantedVariable+"="+bug.name, "GOMAXPROCS=1", "GOGC=400")
	out, _ := command.CombinedOutput() // it is meant to fail
	// A panic or a stuck story is no catch: some check must have seen the bug.
	caught := catch.FindStringSubmatch(string(out))
	if bug.beside {
		caught = catchBeside.FindStringSubmatch(string(out))
	}
	if caught == nil || strings.Contains(caught[1], "panic:") || strings.Contains(caught[1], "the story is stuck") {
		t.Fatalf("not caught by %s:\n%.2000s", test, out)
	}
	t.Logf("%.250s", caught[1])
	// A story's own test shows that it passes without the bug.
	var count, tried, seed uint64
	if _, err := fmt.Sscanf(caught[1], huntVerdict, &count, &tried, &seed); err == nil {
		if _, err := bug.hunted().run(seed, nil); err != nil {
			t.Fatalf("seed %d fails without the bug too: %v", seed, err)
		}
	}
}

// hunt runs in the binary with the bugs, and fails at the first seed that catches one.
func hunt(t *testing.T, bug *plantedBug) {
	var first error
	var caught, seed, firstSeed uint64
	seeds := bug.hunted()
	for seed < seeds.count && (caught == 0 || *huntAll || bug.seeds != nil && caught < *huntCatches) {
		seed++
		if _, err := seeds.run(seed, nil); says(err, bug.sign) && !says(err, "panic:") {
			if caught++; caught == 1 {
				first, firstSeed = err, seed
			}
		}
	}
	if caught > 0 {
		t.Fatalf(huntVerdict+" %v", caught, seed, firstSeed, first)
	}
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// plantAll returns the text of each file that has bugs, by its path.
func plantAll(t *testing.T) map[string]string {
	t.Helper()
	internal, err := filepath.Abs("../..")
	must(t, err)
	sources, sites := map[string]string{}, slices.Clone(plantedBugs)
	for _, bug := range plantedBugs {
		for _, site := range bug.also {
			site.name = bug.name
			sites = append(sites, site)
		}
		if bug.unchecked {
			sites = append(sites,
				plantedBug{name: bug.name, file: "caller/query/check.go", old: "if f := s.filing; f != nil &&", new: "if f := s.filing; f != nil && !BUG &&"},
				plantedBug{name: bug.name, file: "caller/read/reread.go", old: "&& !m.stale &&", new: "&& !m.stale && !BUG &&"},
				plantedBug{name: bug.name, file: "caller/read/clash.go", old: "&& !m.clashesMarked &&", new: "&& !m.clashesMarked && !BUG &&"})
		}
	}
	for _, bug := range sites {
		path := filepath.Join(internal, bug.file)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			must(t, err)
			sources[path] = string(source)
		}
		if n := strings.Count(sources[path], bug.old); n != 1 {
			t.Fatalf("cannot plant %q: %s has %q %d times", bug.name, bug.file, bug.old, n)
		}
		switched := strings.ReplaceAll(bug.new, "BUG", fmt.Sprintf("(plantedBug == %q)", bug.name))
		sources[path] = strings.Replace(sources[path], bug.old, switched, 1)
		dir := filepath.Dir(path)
		sources[filepath.Join(dir, "planted.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar plantedBug = os.Getenv(%q)\n", filepath.Base(dir), plantedVariable)
	}
	return sources
}

// buildWithBugs returns the tests' programs, by their packages.
func buildWithBugs(t *testing.T) map[string]string {
	t.Helper()
	scratch, replace := t.TempDir(), map[string]string{}
	for path, source := range plantAll(t) {
		replace[path] = filepath.Join(scratch, fmt.Sprint(len(replace), ".go"))
		must(t, os.WriteFile(replace[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replace})
	must(t, err)
	overlayFile, binaries := filepath.Join(scratch, "overlay.json"), map[string]string{}
	must(t, os.WriteFile(overlayFile, overlay, 0o600))
	for _, bug := range plantedBugs {
		if pkg := bug.tested(); binaries[pkg] == "" {
			binaries[pkg] = filepath.Join(scratch, fmt.Sprint(len(binaries), ".test"))
			if out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayFile, "-o", binaries[pkg], pkg).CombinedOutput(); err != nil {
				t.Fatalf("building with the bugs: %v\n%s", err, out)
			}
		}
	}
	return binaries
}
