# A survey dropped a hidden correction

**Found by** a model tracing [the hidden corrections](merged-row-hides-a-correction.md).

**How it showed.** Restoring an unrelated feeder deleted them.

**Cause.** A survey took every copy on the empty feeder for the older one.

**Fix.** At the upgrade, and in a restore of a version 4 backup, a survey drops only equal copies. Both ranges list the others, mark answers, and look again until one value is left. Version 4 has no such list, so there a survey spares every differing copy, and marks the empty feeder alone, as after a loss.

**Cost.** The empty feeder cannot be read during that survey, and a named feeder is unmarked until it has passed. Backups need `--partial` while a dispute stands. A reading that got a feeder and a new value during an old backup is disputed too, as a model testing the operator's tools has shown. A backup could first look for hidden corrections, but that would read the empty feeder twice each time, and was not built.

**Tests.** `tests/disputes_test.go`, on folders that a8378ce3 damaged. In [a trial](../../experiments/hidden-corrections) with that program, its own survey deleted two corrections of two.
A cluster that rolled forward, back and forward again kept five of five, through a survey before `finish` and two after it.

**A mistake on the way,** found by a model testing this fix. Disputing a named key voided the survey of its range. Where that was the empty feeder's range too, the survey voided itself for ever.
In the tests that range had soon split. Disputes now have their own stamp: `TestASurveyOutlastsItsOwnDisputeOfANamedKey`.

**Left.** A leader that still runs a8378ce3 surveys as it always did.
