# A late write crossed a change of ids

**Found by** the simulator, with `--ids`, in seeds 2028 and 2468 at 1d8fd2f9. Both were wrong answers. They were met while [refused reads](#the-refused-reads-of---ids) were sought. Neither was tried on processes.

**How it showed.**

| seed | what happened | wrong |
|---|---|---|
| 2468 | A write with no feeder was given up. Its reading came under a feeder, and was corrected. Ids became per feeder, and then the abandoned call arrived. | The empty feeder got the older value. |
| 2028 | With ids per feeder, a write was overtaken twice under feeder 30. Ids became unique before its next attempt arrived. It took its rival's value, as such a write does, and paid that to feeder 20. | Feeder 20 had a value that had been meant for 30 alone. |

**Cause.** A piece names an entry that its sender has seen, and is judged by what has been written since. A change of ids alters what such a write does, but counted for nothing there.
In the first case only the meter's turn had kept the call out, and ids per feeder have none. A registration from before the change was void, but a first attempt has none.

**Fix.** The leader turns back a piece whose sender has not seen the last change of ids, as it does after a restore's step. A sender that is still there sends it again. Adds were already fenced so.
The log is unchanged, so it holds at version 6 too, where the leader runs this release.

**Cost.** One more round trip for a client's first piece to each range after a change of ids, or after word of a loss in the directory, which moves the same mark. It was not timed.

**What failed.** The first fix only kept a piece from taking a value from before the change. It mended seed 2028 and not 2468, and was replaced.
Writes were then also made to wait while the change was being logged. No story needed that, since such a call is judged by the old rule as it arrives. It was taken out.

**Runs.** With the fix, 600 seeds of `--ids` from 2000 pass, those two among them, and so do 100 each with `--gather` and with `--tickets`, asked for from 4000 and 4200.
A run of 2,400 from 2000 without it had found the two, and was stopped before its end.

**Tests.** `TestAnAbandonedWriteStaysOutOnceIDsArePerFeeder` and `TestALateWritePassesOnNoValueFromBeforeIDsWereUnique` failed with the two seeds' messages before.

## The refused reads of `--ids`

The known issues said that about 1% of its seeds had reads refused that were owed. That figure was [taken](witness-registers-every-meter.md) on a branch that lacked two [corrections of the simulator](merged-twins-miss-a-change-of-ids.md#the-other-failures-of---gather---ids).
At that branch's a8f99cb9, 4 of seeds 1 to 300 fail:

| seeds | refusal | cause |
|---|---|---|
| 125, 280 | A debt is unpaid, or a survey unfinished. | The run's own admin held up their calls during the check of service. With only that hold ended there, both pass. |
| 64, 198 | A reading has one value under a feeder and another under none. | The manual has such a reading marked if it arises while ids stop being per feeder. The check now requires that it did. These two were judged by their message alone. |

After the merge, at fa178188, those 300 seeds pass. At 1d8fd2f9 so do 600 from 1000. With the first fix above, 1,000 from 2028 had one failure, which was 2468.
