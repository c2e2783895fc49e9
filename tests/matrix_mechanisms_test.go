package tests

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meterline/client"
)

// The settings are listed by name, so that a new one has no excuse until someone has given it one.
func forSettings(reason string) map[string]string {
	return map[string]string{"ids": reason, "channels": reason, "ignored tags": reason, "retention": reason, "buckets": reason}
}

var mechanisms = []mechanism{
	{name: "change and erase", scenario: changeAndErase},
	{name: "limits", scenario: passLimits},
	{name: "backup", scenario: func(tr trial) { backUpTwice(tr, changed) }},
	{name: "backup after an erase", scenario: func(tr trial) { backUpTwice(tr, erased) }},
	{name: "verify", scenario: damageBackups},
	{name: "prune", scenario: func(tr trial) { backUpTwice(tr, seeded) }},
	{name: "prune only if whole", scenario: pruneAfterALoss, tests: map[string][]string{
		"readings":  {"TestBackupOfKeysThatMayBeLostNeverPassesForWhole"},
		"retention": {"TestABackupOfWhatIsInDoubtRemovesNoOlderOne"},
	}},
	{name: "restore with overwrite", scenario: overwriteChanges},
	{name: "restore beside the cluster's own", scenario: restoreBesideOwn, excused: map[string]string{
		"readings":  "A restore into feeders that have points is refused without --overwrite.",
		"exchanges": "One is declared for a meter with readings, whose feeder then refuses the restore.",
	}, tests: map[string][]string{"exchanges": {"TestARestoreReplacesAnExchangeOnlyIfAskedTo"}}},
	{name: "a restore's refusals", tests: map[string][]string{
		"readings":     {"TestARestoreRefusesWhatItWouldUndoAndLetsTheRestGoOn"},
		"exchanges":    {"TestARestoreUndoesNoAcknowledgedChangeOfExchanges"},
		"attributes":   {"TestARestoreIsRefusedWhatAnAdminWouldBe", "TestARestoreUndoesNoAcknowledgedChangeOfAttributes"},
		"ids":          {"TestARestoreJoinsNoMetersThatItsBackupKeptApart", "TestIDsDoNotChangeDuringARestore"},
		"channels":     {"TestARestoreDropsNoDeclarationThatAnAdminsCoversInPart"},
		"ignored tags": {"TestARestoreIsRefusedWhatAnAdminWouldBe"},
		"retention":    {"TestRestoreRemovesNothingByAnOldRetention"},
		"buckets":      {"TestACollectorThatWritesFirstDoesNotCostARestoreItsBuckets", "TestWritesGoByTheBackupsTagsAndBucketsWhileItIsVerified"},
	}},
	{name: "marks during a restore", scenario: interruptRestores, excused: map[string]string{
		"retention": "It is given last, so that it removes nothing that is yet to be compared. Until then the cluster truly has none.",
	}},
	{name: "marks after a loss, and rebuilding", scenario: loseAndRebuild, tests: map[string][]string{
		"readings":     {"TestTheDirectorysMarkGoesWithTheLastMarkOnPoints"},
		"exchanges":    {"TestAfterALossOfExchangesFiguresAreEstimatedUntilAnAdminConfirms"},
		"attributes":   {"TestConfirmingMakesTheIndexAndNamesOfAttributesAgain", "TestAfterALossOfTheirNamesLaterLoadsOfAttributesStillCount"},
		"ignored tags": {"TestLostIgnoredTagsNeverPassForNone"},
		"retention":    {"TestLostSettingsNeverPassForUnset"},
		"buckets":      {"TestNodesBringBackTheBucketsThatALossTook"},
	}},
	{name: "aside", scenario: exportAside, excused: map[string]string{"readings": "They lie in another range than the one that it loses."}, tests: map[string][]string{
		"readings":   {"TestKeepersThatLoseOnlyTheirLogsKeepTheirPointsUntilTheyAreDiscarded"},
		"attributes": {"TestAllThatIsSetAsideCanBeGivenAgain"},
	}},
	{name: "delete", scenario: deleteMeters},
	{name: "purge", excused: forSettings("No delete takes a setting, whose earlier values are its history."), tests: map[string][]string{
		"readings":   {"TestDeleteOutlastsAnAbsentNodeAndAnOldDisk"},
		"exchanges":  {"TestADeletedExchangeLeavesTheDisks"},
		"attributes": {"TestAttributesAreBackedUpAndLeaveTheDisksWithTheirMeter"},
	}},
	{name: "expiry", scenario: expireAll, excused: map[string]string{"retention": "It is the mechanism."}},
	{name: "pulls", scenario: pullEachChange, excused: forSettings("No pull has settings."), tests: map[string][]string{
		"readings":   {"TestAMirrorFedByChangesEqualsAnExport"},
		"exchanges":  {"TestAPullGivesTheReadingsBesideAnExchangeAgain", "TestAPullOfExchangesBesideADeleteLeavesNoneThatWasCorrected"},
		"attributes": {"TestAPullOfAttributesKeepsNoValueThatWasReplacedBeforeIt"},
	}},
	{name: "long answers beside a delete", excused: forSettings("No delete takes a setting, and one range has all."), tests: map[string][]string{
		"readings":   {"TestALongAnswerOutlastsARefilingAndTwoKeepers"},
		"exchanges":  {"TestAPinnedIncreaseKeepsTheExchangeOfAMeterThatIsDeletedMeanwhile", "TestAPullOfExchangesMixesNoTwoDeclarations"},
		"attributes": {"TestAListingBesideADeleteGivesNoReplacedAttribute"},
	}},
	{name: "late writes", scenario: deliverLate, excused: map[string]string{
		"readings":  "No text tells its write from a read, so the simulator holds it up.",
		"exchanges": "No text tells its write from a read, so the simulator holds it up.",
	}, tests: map[string][]string{
		"readings":   {"TestAnAbandonedWriteUndoesNoCorrection", "TestAnAbandonedWriteBringsBackNoDeletedPoint"},
		"exchanges":  {"TestADeclarationThatWasGivenUpUndoesNoLaterDelete"},
		"attributes": {"TestALoadThatWasGivenUpUndoesNoDelete", "TestTheIndexHasEveryRowOfALoadThatDiesDuringADelete"},
	}},
}

// each gives a trial of one kind after another.
func (tr trial) each(yield func(kind, trial) bool) {
	for _, k := range tr.kinds {
		if !yield(k, tr.of(k)) {
			return
		}
	}
}

func (tr trial) inNewCluster() trial {
	return newTrial(newCluster(tr.t, setup{}).found(), tr.kinds)
}

// changeAndErase also shows that the readers tell the three states apart, and that no kind's change is another's.
func changeAndErase(tr trial) {
	tr.want(seeded)
	for i, k := range tr.kinds {
		tr.of(k).give(changed)
		tr.of(tr.kinds[i+1:]...).want(seeded)
	}
	tr.want(changed)
	tr.give(erased)
	tr.want(erased)
}

func passLimits(tr trial) {
	for _, k := range tr.kinds {
		refusal := k.tooMuch(tr.cluster)
		check(tr.t, expect(refusal.code == 1 || refusal.code == 2, "too much of %s gives %d: %.200s", k.name, refusal.code, refusal.text))
	}
	tr.want(seeded)
}

// backUpTwice restores the second backup, which has removed the first and may need its files.
func backUpTwice(tr trial, second state) {
	dest := tr.t.TempDir()
	if tr.backUp(dest); second != seeded {
		tr.give(second)
	}
	tr.backUp(dest, "--keep", "1")
	other := tr.inNewCluster()
	check(tr.t, other.command("restore", dest).is(0))
	other.want(second)
}

// damageBackups spoils, in turn, each file that a change adds to a place.
func damageBackups(tr trial) {
	t, dest := tr.t, tr.t.TempDir()
	files := func() (names []string) {
		check(t, filepath.WalkDir(dest, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && matches(`^/(parts|backups)/`, name[len(dest):]) {
				names = append(names, name)
			}
			return err
		}))
		return names
	}
	flip := func(name string) {
		data, err := os.ReadFile(name)
		check(t, err)
		data[len(data)/2] ^= 1
		check(t, errors.Join(os.Remove(name), os.WriteFile(name, data, 0o600)))
	}
	tr.backUp(dest)
	for k, one := range tr.each {
		old := files()
		one.give(changed)
		tr.backUp(dest)
		added := slices.DeleteFunc(files(), func(name string) bool { return slices.Contains(old, name) })
		check(t, expect(len(added) > 0, "a change of %s adds no file", k.name))
		for _, name := range added {
			flip(name)
			if err := errors.Join(meterline(t, "backup", "verify", dest).is(1, "damaged"), meterline(t, "backup", "prune", dest, "--keep", "1").is(1)); err != nil {
				t.Fatalf("with %s damaged, after a change of %s: %v", name, k.name, err)
			}
			flip(name)
		}
	}
	check(t, meterline(t, "backup", "verify", dest, "--number", "1").is(0))
	check(t, meterline(t, "backup", "verify", dest).is(0))
}

func overwriteChanges(tr trial) {
	dest := tr.t.TempDir()
	tr.backUp(dest)
	tr.give(changed)
	check(tr.t, tr.command("restore", dest, "--overwrite").is(0))
	tr.ofMeters().want(seeded)
	tr.settings().want(changed)
}

func restoreBesideOwn(tr trial) {
	dest, other := tr.t.TempDir(), tr.inNewCluster()
	tr.backUp(dest)
	other.give(changed)
	check(tr.t, other.command("restore", dest).is(0))
	other.want(changed)
}

func interruptRestores(tr trial) {
	dest, other := tr.t.TempDir(), tr.inNewCluster()
	tr.backUp(dest)
	for _, step := range []string{"check", "load"} {
		err := other.restoreWith(dest, client.RestoreOptions{}, step, func(interrupt func()) {
			other.wantOrDoubt(seeded)
			interrupt()
		})
		check(tr.t, expect(err != nil, "the restore was not interrupted"))
	}
	other.wantOrDoubt(seeded)
	check(tr.t, other.command("restore", dest).is(0))
	other.want(seeded)
}

// loseFirstRange destroys its keepers, which have all but the readings. No other node remembers a setting.
func (tr trial) loseFirstRange(lost []*node) {
	kill(tr.running()...)
	for _, n := range lost {
		check(tr.t, os.RemoveAll(n.dir))
	}
	start(tr.nodes...)
	tr.awaitProblem("--accept-loss")
	check(tr.t, tr.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))
}

// firstKeepers returns them once no witness has the data. A delete has them flush, and a purge then cuts the logs.
func (tr trial) firstKeepers() []*node {
	check(tr.t, tr.say("delete --meter 9 --yes").is(0))
	check(tr.t, tr.say("purge --wait").is(0))
	tr.hold()
	return tr.directory()[0].keepers
}

// rebuild takes the manual's steps after a loss, and calls meanwhile before each.
func (tr trial) rebuild(meanwhile func()) {
	readings, others := tr.divide("readings")
	ownMarks, confirmed := others.divide("retention", "buckets")
	meanwhile()
	check(tr.t, background[0](tr.cluster).is(0))
	readings.give(seeded)
	check(tr.t, tr.say("loss resent --all").is(0))
	meanwhile()
	tr.giveBackground()
	confirmed.give(seeded)
	meanwhile()
	check(tr.t, tr.say("declare confirm").is(0))
	for _, k := range ownMarks.kinds {
		meanwhile()
		tr.of(k).give(seeded)
	}
}

func loseAndRebuild(tr trial) {
	tr.loseFirstRange(tr.firstKeepers())
	tr.rebuild(func() { tr.wantOrDoubt(seeded) })
	tr.want(seeded)
	tr.give(changed)
	tr.want(changed)
}

func pruneAfterALoss(tr trial) {
	dest := tr.t.TempDir()
	tr.backUp(dest)
	tr.loseFirstRange(tr.firstKeepers())
	tr.rebuild(func() {
		made := tr.command("backup", dest, "--keep", "1", "--partial")
		if doubt := tr.shows(seeded); doubt != nil {
			check(tr.t, expect(made.code != 0, "a backup passes for whole, though %v", doubt))
			check(tr.t, meterline(tr.t, "backup", "verify", dest, "--number", "1").is(0))
		}
	})
	tr.backUp(dest, "--keep", "1")
}

// exportAside has a keeper's disk turn up after its loss was accepted.
func exportAside(tr trial) {
	t := tr.t
	lost := tr.firstKeepers()
	found, disk := lost[0], filepath.Join(t.TempDir(), "disk")
	kill(found)
	check(t, os.Rename(found.dir, disk))
	tr.loseFirstRange(lost)
	tr.awaitHealthy()
	destroy(found)
	check(t, errors.Join(os.RemoveAll(found.dir), os.Rename(disk, found.dir)))
	start(found)

	var name string
	eventually(t, "the disk's files to be set aside", func() error {
		all, err := tr.db.Asides(t.Context())
		at := slices.IndexFunc(all, func(aside client.Aside) bool { return aside.Node.Name == found.name && aside.Range == "r1" })
		if at >= 0 {
			name = all[at].Name
		}
		return expect(at >= 0, "the nodes have set aside %+v: %v", all, err)
	})
	var text string
	for _, flag := range []string{"", "--attributes"} {
		exported := tr.say("aside export " + name + " " + flag)
		check(t, exported.is(0))
		text += exported.text
	}
	for _, k := range tr.kinds {
		check(t, expect(k.readers[0].stateIn(text) == seeded, "the export lacks %s: %s", k.name, text))
	}
}

func deleteMeters(tr trial) {
	ofMeters := tr.ofMeters()
	for i, k := range ofMeters.kinds {
		tr.of(ofMeters.kinds[i:]...).want(seeded)
		check(tr.t, tr.say("delete --yes --meter "+k.meter).is(0))
	}
	// The readings come back, and must find nothing of the deleted meters.
	tr.giveBackground()
	ofMeters.want(erased)
	tr.settings().want(seeded)
}

// expireAll takes what has a time. A row of attributes holds until the next, however old it is.
func expireAll(tr trial) {
	timed, others := tr.divide("readings", "exchanges")
	check(tr.t, tr.db.SetRetention(tr.t.Context(), time.Hour))
	eventually(tr.t, "the old to expire", func() error { return timed.shows(erased) })
	check(tr.t, tr.say("retention off").is(0))
	tr.giveBackground()
	timed.want(erased)
	others.want(seeded)
}

func pullEachChange(tr trial) {
	for k, one := range tr.each {
		cursor, shown := filepath.Join(tr.t.TempDir(), "cursor"), k.readers[slices.IndexFunc(k.readers, func(r reader) bool { return r.door == byPull })]
		for _, s := range []state{seeded, changed, erased} {
			if s != seeded {
				one.give(s)
			}
			pulled := tr.pullInto(cursor, shown.question)
			check(tr.t, pulled.is(0))
			check(tr.t, expect(shown.stateIn(pulled.text) == s && (s != erased || matches(k.deletion, pulled.text)), "a pull of %s does not bring %s: %s", k.name, s, pulled.text))
		}
	}
}
