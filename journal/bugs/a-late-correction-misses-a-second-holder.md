# A late correction with no feeder misses a second holder

**Found by** a model testing scattered writes, on real processes. It is in 0.6.0 too, and is **open**.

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

**Likely cause,** which was not traced. The write looks its reading up once, and finds only A. From then on it is a write to A, and nothing repeats the look-up when another feeder gains the reading.

**Why it is open.** It was found too late to change and test the path of writes. No fix was tried. Naming the feeder avoids it.

**Test.** `TestKnownBugALateCorrectionWithNoFeederMissesASecondHolder` has the swapped order.
