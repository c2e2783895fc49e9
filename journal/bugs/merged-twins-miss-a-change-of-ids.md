# Merged twins miss a change of ids

Found by the simulator, with `--ids --seed 4294969449` at b053692f.

**How it showed.** The empty feeder held 5. A batch gave that reading 9 under a feeder and then 10 under none, and was acknowledged while ids became per feeder. The feeder then had 10, and the empty one still 5.
Undeclared ids would have left only the feeder's 10. Ids per feeder would have left 9 and 10.

**Cause.**

1. `settle.Place` moves the twin with no feeder onto the named one, and the two become one point. It notes that this depends on the ids, so the write asks for them before and after.
2. Another point of the piece fails its check, and the whole piece is withdrawn. `Placement.withdraw` returns the merged point, under the named feeder.
3. The next round sees no twins, and asks nothing. If ids become per feeder before its debt is paid, the older copy is never dropped.

**Fix.** A write that went by a rule of ids leaves it to the next round, with its doubt, in `settle.Terms`. That round asks before and after, and fails if the ids differ.

To withdraw the twins as they were given had seemed enough. It is not with unique ids: there the first round gives all twins the last value, some may be saved with it, and the rest must not go back to their own.
With undeclared ids they are withdrawn as given too, so that a second holder refuses only the point with no feeder. To fail every write whose twins are withdrawn would refuse ordinary ones.

**Wrong guess.** That the named feeder's range had heard of the change and the empty feeder's had not. Stories of that order were refused or right, and the seed had both in one range.
[The earlier fix](a-write-went-by-neither-rule-of-ids.md) does not apply, since the second round has no twins.

**Tests.** `internal/lab/sim/ids_withdrawn_test.go`, for both kinds of ids.

## The other failures of `--gather --ids`

Two earlier runs had 15 more failures on 13 seeds, and none was a wrong value. Timing had changed since. Of 150 seeds from 4294969400, three now failed, and both of their kinds were faults of the check.

| message | seeds | cause |
|---|---|---|
| A node is `ridding the empty feeder of replaced copies` | 457, 495 | The admin of the run holds up the calls of surveys and payers for up to 3 s. That went on during the check of service, though every other delay stops for it. In 457 the survey's own scans got `no answer`. |
| `readings with one value under a feeder and another under none` | 452 | Two writes gave a reading those while a command ended ids per feeder. Both were sound under the old rule, and nothing tells which is newer. The manual says that it is marked until it is written again, and nobody did that. |

The hold now stops in a lull. That should also be the cause of the earlier refusal for a debt and of the unknown outcomes, since a held payer gives both; their excuse has gone.
A mark is accepted only on a reading that was sent with a feeder and with none, once during such a command. All else must be read, and at the end the reading is written again and must be served.

After that, 500 seeds from 4294969300 passed. They had 199 checks of service in a storm, of which 3 met a mark, and 17 readings were written again.
