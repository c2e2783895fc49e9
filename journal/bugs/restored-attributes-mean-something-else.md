# A restore gave meters attributes that the backup did not

**Found by** models testing the operator's tools, reviewing the design, and following up leads.

**How it showed.** All with exit 0, and totals marked as measured:

- `restore --feeder 3 --overwrite` gave feeder 5's namesake a tariff that it had neither in the cluster nor in the backup.
- Into a cluster with other ids, a meter kept an old tariff, or got a namesake's.
- An erased meter's owner came back, though the backup had it on another feeder.
- With no `--overwrite`, a restore put back a value that an earlier restore had brought the correction of.

**Cause.** It chose rows by the cluster's ids and directory, and stored them unchanged. Every restore numbered its loads from 1, so between two restores the rank was chance.

**Fix.** Rows are chosen by the backup's ids and the backup's meters. `attribute.Transfer` stores them so that they say the same: a feeder that had no effect is dropped, and a row for any feeder is narrowed to the restored ones, attribute by attribute, where another feeder may differ.
A restore that replaces nothing takes numbers below all that the cluster has, and notes them before it writes, so that a repeat takes the same.

Skipping the cells that the cluster has was the other choice. A repeat could not tell those from its own first run's, and would keep a replaced row that had come before its correction.
Narrowing every row would cost a meter its attributes when it next moves.

**Limit.** No row can name the empty feeder. An id that is restored there gets all its rows, so with `--overwrite` its other feeders get the backup's values too.

**Cost.** With `--feeder` and attributes, the command itself reads those feeders' files once, and holds their meters' ids.

**Test.** `TestARestoreOfAFeederGoesByTheBackupsIDsAndMeters`, `TestARestoreReplacesNoAttributeThatAnEarlierOneBrought`, `TestATransferSaysOnItsFeederWhatTheBackupDidAndChangesNoOther`.
