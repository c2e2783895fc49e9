# Writes that waited for the presplitting crushed the founders

**Found by** a second cold start on [485 servers](../the-largest-fleet.md). The first had won the same race.

**How it showed.** 12 of 28,000 batches were saved in 130 s. Both plans were logged after 3 s, and each range split once. From then on the six servers with seats had no idle time, sent 8,000 to 11,000 packets a second, and kept no leader.

**Cause.** To wait was not free, and its cost fell on the machines that had to carry out the plans.

- Every waiting write sent its two samples again after each refusal. If a leader was slow, it sent them to all five seats, and searched for the range every 50 ms.
- Every node fetched the plan of gatherers five times a second, from a seat of the write's range. One founder answered 2,100 searches a second.
- After 15 s with no new range, clients stopped waiting and sent whole batches, so the founders never came back.
- A leader ignored samples as soon as a seat was silent, and then let writes by.

[The polls of the settings](every-node-polled-the-settings-four-times.md) had used much of those cores before the load began.

**Fix.** From 67 nodes on, a client's writes take turns, so that all clients together show about a hundred samples a second. A sample ends with its refusal, and tries a silent range's other seats once a second.
A node asks itself for a young plan. A client with no patience left takes any answer for leave, but still needs one. A leader goes on pooling until a seat has been silent for 3 s.

Turns alone would starve a pool that one gateway feeds. So a refusal says whether the range wants more, and the next turn then follows at once. A range wants only some hundreds in all.

| calls to the five founders of 67 simulated machines; one seed | before | after |
|---|---|---|
| In the 7 s of the cutting, from 17 clients with four writes each | 19,621 | 338 |
| The same, from one client with 67 | 2,352 | 96 |
| From each client with eight writes, a second, while the founders are silent | 64 | 6 |

All was saved after 9 and 10 s before, and after 10 s now.

In one run of `experiments/pacing`, 68 real processes shared six cores with other work. Their 306 ranges were cut within 12 s and placed within 32. The cores were then far too few for the load: 11 of 300 batches were saved in 100 s. The old code was not run so.

**Cost.** In a large cluster that is still young, one sample that goes unanswered can hold its client's large writes for up to 7.5 s.

**Test.** `TestWritesThatWaitForALargeClusterSpareItsFounders`. The 3 s for a silent seat have no test of their own.
