# A late correction with no feeder misses a second holder

**Found by** a model testing scattered writes, on real processes. It is in 0.6.0 too.

**How it showed.** Ids are undeclared, and feeder A holds a reading. A correction with no feeder is delayed on its way. Meanwhile the reading is corrected on A, and then written under B.
The late write is acknowledged and overwrites A, though two feeders hold the reading. Sent after those two writes, it is refused.

**Does an order explain it?** In that run, one explains the replies and the final values: A's correction, the late write, and then B's.
A query after B's write still had A's correction. No order fits that, but the late write was running, and the promises let a query miss such a write. So that run alone proves no broken promise.

With the two writes swapped, none does. B gains the reading, and only then is A corrected.

| the late write comes | it must |
|---|---|
| Before B's write | Be overwritten by A's correction |
| After it | Be refused |

In the simulator it is acknowledged, and A ends with its value. So the bug is real: a point that had to be refused replaces an acknowledged one. B's value is untouched.

**Cause.** Three things, of which each is enough.

1. The check before each piece looked only under the feeder that the first look-up had found.
2. The leader did turn the piece back for A's correction. But only a delete made a check lapse, so the sender just showed that it was still there.
3. A first attempt named the newest entry that its client knew, which could be later than the check.

**Fix.** A check repeats the whole decision of the first look-up. A piece names the entry from before its check, and is checked again whenever it is turned back.
So no write of its keys lies between a check that found one holder and its saving, and it takes effect as of that check. A reading that a batch has both with a feeder and with none is checked too.

| option | why not |
|---|---|
| Send corrections as amendments, which lapse at any write | Those have no rank, so writers of one key would starve each other. |
| Have a new holder shut out writes on the meter's other feeders | Every named write of a shared id would need other ranges. |

**A wrong guess.** That a lapse at a later index would do, as for a delete. A piece that has been turned back outranks writes that are not yet committed, so each answer must count, even one that comes during a check.

**Also.** A check that failed while a copy of the piece was still out ended the write at once, with words about a delete. It now waits for those answers.

**Cost.** Each check reads the directory and the meter's other feeders. Where ids are undeclared, a batch with such twins is no longer gathered.

**Tests.** `internal/lab/sim/late_correction_test.go`. The second and third cause are planted as bugs. Twelve writers who correct one reading 30 times each all succeed.
