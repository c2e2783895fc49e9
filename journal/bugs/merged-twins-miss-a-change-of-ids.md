# Merged twins miss a change of ids

**Open.** Found by the simulator, with `--ids --seed 4294969449` at b053692f. That seed passes now, but only by its timing: a story still shows the bug.

**How it showed.** The empty feeder held 5. A batch gave that reading 9 under a feeder and then 10 under none, and was acknowledged while ids became per feeder. The feeder then had 10, and the empty one still 5.
Undeclared ids would have left only the feeder's 10. Ids per feeder would have left 9 and 10.

**Cause.**

1. `settle.Place` moves the twin with no feeder onto the named one, and the two become one point. It notes that this depends on the ids, so the write asks for them before and after.
2. Another point of the piece fails its check, and the whole piece is withdrawn. `Placement.withdraw` returns the merged point, under the named feeder.
3. The next round sees no twins, and asks nothing. If ids become per feeder before its debt is paid, the older copy is never dropped.

| option | why not yet |
|---|---|
| Withdraw the twins as they were given, in their order | Probably the fix. The client counts what it has sent as points less withdrawn ones, which must change with it, and there was no time to run the seeds. |
| Carry the rule to the next round, as the doubt is carried | It changes the client's batch and each loop that places points. |
| Fail a write whose merged twins are withdrawn | It would refuse ordinary writes while no ids change. |

**Wrong guess.** That the named feeder's range had heard of the change and the empty feeder's had not. Stories of that order were refused or right, and the seed had both in one range.
[The earlier fix](a-write-went-by-neither-rule-of-ids.md) does not apply, since the second round has no twins.

**Test.** `internal/lab/sim/ids_withdrawn_test.go`.

## The other failures of `--gather --ids`

The two earlier runs had 15 more failures, on 13 seeds. None reported a wrong value. They are sorted here by their messages alone, and none was traced, so it is not known whether the system or the check of service is at fault.

| message | seeds, less 4294969000 |
|---|---|
| A read is refused while a node is `ridding the empty feeder of replaced copies` | 404, 411, 437, 455, 457 |
| A read is refused for a write `that has yet to reach their meters' other feeders` | 303 |
| A read is refused for `readings with one value under a feeder and another under none`, in all but 309 at the run's end | 300, 309, 384, 390, 429, 475 |
| A write's outcome is unknown at its deadline | 318 twice, 404 |

Each was run once more when this was written, and only 457 failed, as before. Timing has changed since, so that does not show that the others are mended. No new seeds were run.
