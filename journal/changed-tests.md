# A second reading of the tests that the fixes changed

A fix may replace a wrong test only with one as strict. So a model that had written none of them read `git diff -w 42f04089..67141bda` of the tests, the laboratory and the CI script, wherever it takes a line away.
New tests were read only where they stand for old ones. A verdict rests on reading, unless it names a run.

No checker was taught to accept a wrong figure. Four changes were less strict than before.

## Less strict

### The simulator accepts a disputed reading

With `--ids`, a read that met a reading with two values used to fail the run. It is now repeated as a partial one, and each gap must hold a reading that was sent with and without a feeder, once during a command that ended ids per feeder.
The manual had promised just that mark before, so the old check was wrong. The mark is a refusal, and at the end every such reading is written again and must be served. The same commit deleted an excuse, and stops the admin's hold on payers in a lull, as all other delays do. A check of service beside a held payer is so no longer made.

The excuse is wider than its comment says:

- A gap is the hull of a range's disputed keys, and one such reading explains all of it. Marks on its neighbours go unseen until the end, and that read owes no point within the gap.
- A write that failed counts as sent during every later command, since it may still arrive.

| seeds | readings that it could excuse | runs that used it |
|---|---|---|
| 1 to 90 | 473 of 5,003 | 0 |
| the three from 4294969400 on that had failed | 17 of 155 | 0 |

All 93 passed. A run of the hundred from 4294969400 was stopped for time after about 60, of which none had failed or used it. So CI's 16 seeds pass without the excuse, and no test reaches its code.
It was not narrowed, for lack of a seed to try that on. **It needs a story** with one real dispute and one planted beside it.

### Namesakes were given uneven steps

Two tests of deletes had a namesake with the deleted meter's own steps: 70, 71, 72, 73 beside 100, 101, 102, 103. A known bug's test asked the opposite of such input, so no rule could pass all three, and keeping an exchange is the safer error.
But the change of input hid what the fix costs. That namesake was measured at 3. Now the deleted meter's exchange stays, and it gets an estimate of 2, with a mark. Two steady loads are enough for that.

`TestKnownBugADeleteLeavesAnExchangeToANamesakeWithTheSameSteps` has such input again, and fails outright on a wrong figure with no mark.
What was left of the known bug had no test either, and now has `TestKnownBugARefilingWithOtherStepsLosesItsExchange`.

### The grace of a stuck step

`TestReadsWaitForAStepOnlyAfterAnOutage` asked that no read fail just after a step was overdue. With its period of 30 days that was the bug itself. It now asks so at every second before, and a new test bounds the lateness. Both are right, and each caught a change of the bound, one from each side.

But the old line was also this package's only hold on the 15 s that short periods keep. With that grace cut to 5 s, or raised to 58 s, all its tests passed. **A test with a period of a minute is wanted.**

### The health check passes over old floors

The simulator's health asks that three keepers have flushed up to the highest floor that any node knows. It now leaves out floors from the first range's earlier epochs.
That is right for a range that is founded again, whose new log has other indexes. It is wider than that needs, since every accepted loss raises the epoch.
The newest route's floor still counts, as does that of every seat in its epoch, and no check of answers was changed. We keep it.

## As strict, or stricter

| change | verdict |
|---|---|
| The shutdown with a failed disk has five nodes, and had six. | Stricter: the node must exit. The old test, unchanged on six nodes, no longer showed the bug in 4 runs of 4, so the size hid nothing. What is left needs the seats to be replaced first, which it never waited for. That was shown with `--repair-after 2s`, and **has no test**. |
| Three known bugs of shutdowns, and one of pulls, became stories. | Stricter: eight seeds, more restarts, the late machine must be replaced in the end, and the pull must have every point. |
| The late correction, merged twins, the refiled point in doubt and the purge became ordinary tests. | As strict or more. The first also requires its refusal, and the last its value. |
| The shifted refiling became an ordinary test. | It keeps the old case and demand, and also requires a mark. It leaves out a single step that is both shifted and scaled. |
| `TestKnownBugADeleteBeforeAWriteCanLeaveItsPointsInDoubt` writes its reading first. | Fairly narrowed. The old story is an ordinary test, which also checks the value. |
| The known bug of drivers is now ADBC's alone. | Fairly narrowed. The join is an ordinary case, beside joins that must still need the attributes. |
| The hand-over stalls disks for 400 ms, and did for 100. | As strict. It still fails unless a piece is left unknown, and 100 ms is a test of its own. |
| The client's tests run on virtual time. | No assertion changed. They no longer meet real sockets or real delays, which is left to the tests of processes. Those that stay on sockets wait 5 minutes. One loses its run under the race detector, and two gain one. |
| The stalled client makes 100 calls under the race detector. | That is still 25 MiB against a limit of 3, and the plain run has 400. |
| The server's own deadline counts from after the dial. | As strict. |
| The tests of the cache of settings give it a second source, which says that nothing has changed. | Their assertions now hold given that word. A new test requires an error without it. |
| The simulator's gatherers use the product's rule for being cut off, its joiners the client's later rounds, and the model of bursts the class of checks. | Closer to the product. |
| `meterlab bench` also reads back each driver's own meters. | Stricter, though by a sample of 20,000 in all. |
| Planted bugs follow their lines. | Each still takes out its rule. The nine that had moved were run, and were caught. |
| The suite lowers the priority of tests that watch no clock, and overlaps its stages more. | No test is dropped. Tests of processes meet more load at their start. |
| The rest follow renamed functions, share their set-up, or add cases. | As strict. |
