# After `declare ids`, one meter could overwrite another

**Found by** models testing writes, recorded calls and the operator's tools, at a8378ce3.

**How it showed, and why.** Nothing ordered a change of ids against the work of the rule before.

| what happened | cause |
|---|---|
| After `per-feeder`, an abandoned backfill overwrote a later write. | A running payer kept the old rule, and any range took its amendment. |
| After `unique`, likewise. | An old debt was paid by the new rule. |
| A half-done `per-feeder` was taken back, and readings then came twice. | Named ranges had dropped their rows. The empty feeder's had seen no change, and ordered no survey. |
| After an accepted loss, `declare ids` and a restore succeeded and told no range. | Ids in doubt were never spread. |
| `declare confirm` deleted readings. | It spread the default in place of the lost `per-feeder`. |
| `per-feeder` soon after an upgrade brought replaced values back. | It cancelled the survey. |
| A batch's earlier value won. | A deposed leader gave its old rule. |

**Fix.** Each change ends, with its debts and its survey, before the next is stored (`declaring.Declarer`). A second pass tells every range that the rule is everywhere, and from version 5 no payer amends before that.
A payer's check fails if its own rule or its target's has changed, and its amendment lapses with the target's. Ids in doubt are restored from the ranges, under a version above theirs. A leader gives a writer its rule after a read check.
`experiments/turns` models the two passes.

**What that missed.** The simulator then got an admin who changes the ids (`sim --ids`), and 11 of 120 seeds failed. One asked for service during a survey. The others had writes with no feeder that overlapped a change:

- A writer ignored the holder that it found if any range had said `per-feeder`. It now fails. The simulator's writers met that more often than real ones could, since their looks shared one record.
- While `unique` was half spread, a correction went to one of two holders, and no payer told the other.
- A batch with one reading both with and without a feeder was placed by one rule, and saved by the next.

A write of the last two kinds now asks its ranges for the rule before and after, and fails if it has changed.

**Rejected.** Pausing writes would let a declaration that is interrupted beside a dead range stop sound ones. Sending a correction to each holder could make it take effect twice.

**What it costs.** A change of ids takes four passes over the ranges in place of one, and needs all of them before it stores anything. Those writes, and batches with two values for a reading, take two read checks.

**What remains.** Until `upgrade finish`, [a debt](old-debt-is-paid-by-unique-ids.md) from while `unique` is spread can still be paid by that rule, and an amendment that is already on its way can land after `per-feeder`.

**Tests.** The stories in `internal/lab/sim/ids_test.go`, each with a planted bug that takes its part of the fix out, and `TestSeedsWithChangingIDs`.
