# A write went by neither rule of ids

**Found by** a model testing the core, as six readings in two fault runs. It did not trace them.

**How it showed.** Three feeders held a reading. A correction that overlapped a change to or from unique ids reached two of them. Forcing the order in the simulator gave two ways.

| change | what happened | cause |
|---|---|---|
| From unique | 0, 1, 2 became 3, 3, 2. | One target heard the new rule while the payer's call was on its way, and refused it. The next payer went by the new rule, and acknowledged the write. |
| To unique | A batch with 3 and 4 under two feeders left 4, 4, 2. | The writer made its twins equal, though payers passed no values on yet. It also asked only one of their ranges. |

**Fix.** From version 7, the end of unique ids is announced first. A range logs where that was, pays its earlier debts to all holders, and only then answers. Later debts leave named feeders alone. So no range gets the new rule while an amendment is due.
A batch with differing twins asks all their ranges, before and after, and fails while some have unique ids and some do not yet pass values on.

| option | why not |
|---|---|
| Let the payer finish after the target's rule has changed | The target may have been written since, with no turn. |
| Refuse new debts during the change | A change that waits for a dead range would stop moved meters' writes everywhere. |
| Answer such a write as unknown | It would still have changed some feeders only. |

If the change began before the upgrade was finished, or a loss takes a range back, a target may have the new rule already. The payer then gives the amendment up, as before, or the announcement would wait for ever.

**Wrong guesses.** The story passed without the fix twice. First the command's opening check waited for the debt. Then the held call was the payer's first, which only asks for a check.

**Cost.** One more call to the directory's first range for any change to other than unique, and one more pass over the ranges if ids were unique. Writes pay nothing, but a batch with differing twins asks each of their ranges twice, and is refused during a change to unique.

**Tests.** `internal/lab/sim/ids_overlap_test.go`, with a planted bug for each half.
