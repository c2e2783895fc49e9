# An exchange was parted from its readings

**Found by** a model testing [the fix before](exchange-belongs-to-one-feeder.md).

**How it showed.** A meter's readings had been sent again under another feeder. Its day gave 32 kWh for 24, with no mark, after any of these: a delete of the old feeder, a restore of only the new one, or ids per feeder.

**Cause.** An increase finds an exchange on any joined feeder. Each of those acts removed that feeder, or the join. So did the end of unique ids, and a restore into a cluster whose ids join less.

**Fix.** Each first hands the exchange on, by one rule (`settle.Parting`). It goes to the joined feeders with readings on both sides of it, or with one next to it. A step that was in doubt gets a copy with no final reading, which keeps its mark.
In a cluster the copy is an amendment, so it replaces no later declaration. A restore finds the exchanges in its backup, also in one of an earlier release.

**Not taken.** A payer could copy exchanges as readings move. That would slow every move, and miss those that had moved before, old backups, and a meter that just goes on under its new feeder.

**Costs.**

- A delete by feeder reads its exchanges first. If it has any, it needs the directory, and their meters' other feeders.
- A change to ids that join less lists all exchanges twice.
- A restore by feeder reads the empty feeder's files. With unique ids it reads the feeders that the manifest names too, or all of a backup from before version 5.
- A backup with unique ids lists the exchanges of moved meters.

**Two mistakes,** found by a model testing this fix.

- If only the deleted feeder had readings on both sides, nobody got a copy. Giving one to every feeder with readings then let a mistaken exchange outlive the delete of its day. Only the readings next to it count now. `TestAnExchangeOutlastsTheRefilingOfTheReadingsBeforeIt`.
- An increase read its own feeder before the copy, and the old one after the delete. We had thought that too brief to matter, but beside a run of deletes 29% of answers were wrong.
  An increase then read the exchanges twice, which was [not enough](exchange-is-missed-while-it-is-handed-on.md). `TestAnIncreaseFindsAnExchangeThatIsHandedOnMeanwhile`.

A third was that [a delete's bounds passed for readings](deletes-bounds-pass-for-readings.md).

A fourth was that [nothing fenced a delete's look](delete-takes-an-exchange-that-comes-meanwhile.md).

**Tests.** `tests/exchanges_test.go`. All were seen to fail without their fixes, but for the one that holds a delete to taking the exchange of its own readings.
