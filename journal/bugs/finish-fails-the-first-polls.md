# `upgrade finish` failed the first polls of meters that have left a feeder

**Found by** a model testing the operator's tools. It was a cost of the fix of merged rows.

**How it showed.** 60,000 meters had had a feeder, and reported with none every 5 s. In the first poll after `finish`, 12 of 12 batches got 503 in one run, and 10 in a later one.
With 150,000 meters on three busy cores, 190 of 240 did, some still after 40 s. Nothing was lost.

**Cause.** Version 5 cannot tell which meters of a merged row really took their turn. So all must take it again, in the same poll.

The survey for hidden corrections also ended every turn, and had every write looked up while it lasted.

**Fix.** The turns were truly taken, and only their times were false. A leader now [audits those](version-4-hides-a-correction.md) before it logs version 5, so the empty feeder keeps its turns. The upgrade's survey only compares values.
Named feeders' merged rows yield only in a range that has seen a restore or a loss.

[`polls.py`](../../experiments/hidden-corrections) on four busy cores, one run each:

| meters | before | after |
|---|---|---|
| 60,000 | 58 of 72 batches failed | None of 72, in 0.2 s a poll |
| 150,000 | Not run | None of 150, in up to 0.7 s |

**Not taken.** Proving the rows after `finish` would need look-ups meanwhile, and those were most of the cost.

**Left.** A row may be missing after a restore with unique ids, or after a change of ids that was taken back. Nothing tells which, so named feeders there still take their turns anew. For 60,000 meters that took 2.9 s a poll, twice, and none failed.

**Test.** `TestVersion5LeavesPollsTheirTurns`, whose first case showed the bug until this fix.
