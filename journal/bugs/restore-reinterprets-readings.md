# Restore reinterprets readings

**Found by** models testing restores. One said 60 points and kept 30, and another replaced a declared exchange.

**Cause.** A restore ignored the backup's ids, counted the copies that its survey dropped, and took a cluster with only exchanges for empty.

**Fix.** It refuses, and names the declaration. It counts no copy. For both, the command itself reads the files of the times that have readings with no feeder.

**Wrong guess.** At first a withdrawn exchange barred the restore too, which a model testing the fix found.

**Test.** `TestARestoreJoinsNoMetersThatItsBackupKeptApart`, `TestARestoreNeitherRevivesNorCountsAReplacedCopy`, `TestARestoreReplacesAnExchangeOnlyIfAskedTo`.

**Afterwards,** a model testing restores saw that two restores of one feeder each could still join namesakes under unique ids. The command now also looks at the backup's other feeders on which the cluster lists those meters,
even if their readings have since been deleted. `TestRestoresOfOneFeederEachJoinNoNamesakes` failed without that.

That refusal has [since been lifted](restore-refused-for-a-deleted-namesake.md).
