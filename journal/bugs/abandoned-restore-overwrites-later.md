# A restore that was given up left the guard off

**Found by** a model testing backups.

**How it showed.** Any time later, the same command overwrote a cluster in use, with no `--overwrite`.

**Cause.** A setting named the begun restore, and giving up did not clear it.

**Fix.** The name is part of the marks, and goes with them.

**Test.** `TestARestoreThatIsGivenUpWritesNoMoreAndCountsAsNew`.
