# Restore reinterprets readings

**Found by** models testing restores. One said 60 points and kept 30, and another replaced a declared exchange.

**Cause.** A restore ignored the backup's ids, counted the copies that its survey dropped, and took a cluster with only exchanges for empty.

**Fix.** It refuses, and names the declaration. It counts no copy. For both, the command itself reads the files of the times that have readings with no feeder.

**Wrong guess.** At first a withdrawn exchange barred the restore too, which a model testing the fix found.

**Test.** `TestARestoreJoinsNoMetersThatItsBackupKeptApart`, `TestARestoreNeitherRevivesNorCountsAReplacedCopy`, `TestARestoreReplacesAnExchangeOnlyIfAskedTo`.

**Afterwards,** a model testing restores saw that two restores of one feeder each could still join namesakes under unique ids. The command now also looks at the backup's other feeders on which the cluster lists those meters,
even if their readings have since been deleted. `TestRestoresOfOneFeederEachJoinNoNamesakes` failed without that.

**Open.** A model testing the check of namesakes found that it refuses for one that has been deleted, since it goes by the directory, whose entries outlive their readings.
No fix was tried. The check stays, as joining two meters is worse. `TestKnownBugARestoreIsRefusedForADeletedNamesake`.
