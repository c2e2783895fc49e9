# Bugs or assumptions

**Problem.** The known issues named 39 tests under lost readings and wrong answers. Fifteen of them had survived every attempt at a fix, and they hid the 24 that had a cause to remove.
A model that reviewed the list found that in each of the fifteen, a sound history gives the nodes the same input. Our own failed trials agree.

| option | result |
|---|---|
| Keep trying fixes | Each one that was built ended its symptom and broke the sound twin. [Clones, losses and clocks](bugs/cases-that-look-sound.md) has the numbers: one failed 48 of 245 layouts of honest moves. |
| Mark every such answer | The sound twin is the common case, so nearly all rows would be marked, and the mark would say nothing. |
| Leave them as known bugs | That promises a fix which cannot come, and the list can never be empty. |
| **State each once, as an assumption** | Chosen. [The promises](../docs/reference/promises.md#assumptions) give each with its remedy. Its test now asserts what happens, so a change of behaviour still shows. |

A case may go there only with a pair of histories like these.

| case | the faulty history | the sound one, with the same input |
|---|---|---|
| Held write | A is sent, and a proxy holds it until B has been saved. | B is saved, and A is then sent as its correction. |
| Swap | The new meter starts D above the old. | The customer used D more in that step. |
| False until the reset | A counter shows 7 kWh too many in each evening hour. | A car charges each evening. |
| Slow clocks, in totals | Only one node's clock is right. | Only that one is fast. |
| Slow clocks, in last readings | The nodes are behind a reading. | Its meter is ahead. |
| Early expiry | The clocks gain 45 s during a restart. | The machines were off for 45 s. |
| Late expiry | The machines were off for an hour, and the points have expired. | The clocks gained an hour, and nothing may be removed. |
| Cloned disk | The clone starts while its original is stopped. | The disk was put into another machine. |
| Cloned cluster | It starts at the original's addresses. | The original starts after a blackout. |
| Lost machines | Three are cut off, and declared lost on the other side. | Three are cut off, and owe service. |
| Unnamed token | It was meant for another cluster with these credentials. | It was meant for this one. |
| Buckets of 0.1.0 | A second name is a stray's. | It is an old collector's. |
| Cut file | The download stopped at a line end, or after `10`. | The file ends there. |
| Decimal comma | `1,5,` is one and a half, and an empty cell. | It is 1, 5 and padding. |
| A count of lines | The answer failed. | It was whole. The reader looks at nothing that differs. |

Three other tests showed right figures: a rare load and a battery are only marked needlessly, and `avg` gives a true mean where PostgreSQL overflows. The reference describes those.

Not tried: a device's serial number might tell some clones from moved disks, though not those of virtual machines that copy it.
