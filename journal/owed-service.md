# Calls that were owed service

[The final check](final-check.md#the-check-of-95adf3b3) left 29 failed calls in one fault run, and four simulator seeds. This entry explains each, and goes through the other known ways to be refused.

## The 29 calls

**We first blamed the couriers' throttle, which was wrong.** Nine nodes have no couriers. "Behind with this client's earlier writes" is the message of the client's gate, and the full disks had nothing to do with it.

The nine nodes and the recorder shared four cores, and by the end had some 260 ranges. Each setting of the retention has every range flush. In the last 200 s, the median read took 0.1 s just before one and 0.49 s just after,
and the recorder itself then started a third fewer calls. So the cores were saturated for about 3 s in every 10.

| calls | what they were |
|---|---|
| 4 | Writes refused at the gate, 2 to 3 s after an overload |
| 11 | Writes refused at the gate, within 4 s of a setting of the retention |
| 11 | Totals over nearly all feeders, which take many round trips, and ran out of their 6 s |
| 3 | Wide writes over HTTP, which ran out of their 3.5 s |

We take the last two rows for starvation, and have not mended them. The first two are a bug. A trace of the gate in such a run showed it two or three places wide, while the writes that it let in had waited in no line at all.

| fault | mended by | modelled, before | after |
|---|---|---|---|
| Half a second in which no write *ended* counted as silence, and narrowed the gate every 0.1 s. A gathered write takes that long on a busy cluster. | A prompt answer to any call ends the silence, and undoes the narrowing. | When saves slow down to 1 s, 132 of 181 writes fail. | None fails. |
| It widened by one for each write that ended, so slow writes took many seconds to open it. Newcomers were refused by the overload's pace. | A second with no late or congested call brings back the width at which it last had no line. | From 2 s after an overload, up to 185 of 400 fail. | None fails. |
| Writes for a stuck range filled it, if no other had lately shown that they were stuck. | While calls are prompt, another range's writes pass them, up to twice the width. | A sound range's write waits up to 1 s. | It does not wait. |
| A node that had only a stuck range's calls seemed silent, and its own window shut. A story found that, when a sound range's lead moved there. | A write's call waits in its first range's lane, and passes other lanes at a silent node. | The sound range's write fails. | It is saved. |

The calm may be due to the narrowing itself. So each such return is to half the width of the last, until the line has gone.

| option not taken | why |
|---|---|
| A least width of 32, as at HTTP's door | Twenty collectors would then keep 640 scattered writes under way, and a busy client would still be shut out. Not built. |
| One more place for each prompt call | A cold start's first answers are cheap, so thousands of writes would be let in before any cost showed. Not built. |
| A second gate for writes that meet a stuck range | In a large cluster some range is always electing, so every scattered write would use both. Not built. |

The throttle is untouched, and [its model](couriers.md#the-model) drains as before. Over three seeds, 2,139 to 3,069 batches were unsaved at 20 s with the old gate, and 2,508 to 3,004 with the new.

### On processes

**No full run has been clean since.** None lost a point or gave a wrong answer.

| run | outcome |
|---|---|
| Seed 910, on four cores, with all of the fixes above | **1,170 `no-service`.** One came in the first five minutes, while the machine was quiet. The rest came after ten minutes, when other work may have shared the cores; the nodes logged 130 times that they were held up. We could not tell that from the run's own saturation. |
| Seed 9102, with two overloads and full disks | **858 `no-service`.** By the kernel's counts it mostly had under one of its four cores, with 10 to 28 threads waiting. |
| Seed 9101 | Stopped after seven minutes, as it had about one core. |
| Seed 950 at da8a36c1, on four cores | **41,113 `no-service`.** Most followed [a `node forget` that failed](bugs/forget-passes-over-busy-nodes.md), which also left the read-back inconclusive. The 3,967 before it began at 789 s, with the cores under 2% idle from the fourth minute. |
| Seed 910 at 2271a1dc, on four cores | **15,347 `no-service`,** of 220,534 owed calls. The cores were 86 to 98% busy from the first minute, and the run made 244 splits. None failed in the first four minutes, and 13,729 after the thirteenth, when the host also took 5 to 10% of the cores. All but 38 were timeouts or refusals for load. Most of those showed [a bug](bugs/diverted-query-gives-up.md). |
| Seed 910 at 2271a1dc, `cut-clients` three times | **7 `no-service`,** in one stall of about 5 s that held up the harness's own timer too. The same at a8378ce3 was clean. The nodes took 59 and 65 CPU-seconds in 25 s. |
| Seed 910 at f8fbcc25, with six of that long run's last nine faults on a new cluster | Clean, with 61,289 owed calls and 60 splits. The same cores were 76 to 93% busy. So those faults alone do not fail calls. |
| Seed 950 at 1021ce2e | Stopped after 210 s, to free the cores. Clean until then. |
| Seed 4701 at d71674ad, five kinds of fault in 170 s | Clean, with 69,540 owed calls. |

That one call was refused at once, 2 s after an overload, though its line was gone a second later. A model does the same if an answer is still late now and then, so that the gate is not calm.
So no write is now refused early while the gate is widening. In the model, up to 20 of 200 failed before, and none does now. No fault run has followed that change.

**The gate may cost some throughput on starved nodes.** These are writes a second from `meterlab overload flood --load writes --scattered --nodes 5 --phase 8s`, whose nodes share one core. Old and new builds took turns.

| | before | after |
|---|---|---|
| Closed loops in the first 6 s, three runs alone | 779 to 950 | 681 to 1,033 |
| The same, six runs beside other load | 573 to 1,033 | **381 to 604** |
| Served when twice each run's own rate was offered, in those six | 309 to 765 | 522 to 668 |

In 18 more runs on crowded cores, one build had the gate's changes switched on and off. Each way ranged from under 200 to over 1,000, with no clear difference. So the drop is neither confirmed nor explained.

## The seeds

| seed, and its commit | cause | fix |
|---|---|---|
| 6442451059, bd57745e | A move changed the route, so the read forgot whom it had asked. It remembered only the last keeper to refuse, and went back to the first, whose order suited it best. | A keeper that was slow to refuse is asked last, whatever the route. |
| 80015050, 95adf3b3 | Two keepers were 800 entries behind, and gained only 140 a second. Each append held one entry, the network reordered them, and Raft dropped all after each gap until its refusal had been synced. | A seat keeps the appends that are ahead. TCP does not reorder, so this matters to the simulator far more than to real nodes. |
| 6449690975, 788cbf3a | A gatherer knew that it was cut off, and still gave tickets. A real node refuses; the simulator's copy of that code did not. | The copy now does. |
| 6449690992, 788cbf3a | A node that never had a seat may leave after 20 s in which no range is down. Each new leader made one seem down for a moment. Among thousands of machines, some range always is. | Only the last 2 s must be free of that. |

Each passes at its own commit with the fix alone. For 80015050 we switched the fix on only after the two machines were lost, so that the run was the same until then.

**Seed 80015050 also showed a real weakness.** A keeper refused any read that had waited a second for the log, and the client took that for a fault. So if the only keeper left was catching up, every query failed after 3 s.
Under steady writes, asking again only gave the read a later entry to wait for. A read that has no other keeper to try now stays while the keeper gains, and the client waits as for any slow keeper, up to 30 s.

## Slow syncs

A range filled its next entry until the last had committed. With syncs of 0.25 s that cost each write about a sync, and even a call that was only to be turned back had that wait. The wide writes' pace also took slow commits for load, and could grow to 0.45 s.
From 80 ms a sync, a machine with cores to spare now proposes up to eight entries in each, and leaves two syncs out of the commit times that set its pace.

These are single runs of `meterlab check --nodes 6 --writes 40 --reads 80 --split-bytes 64KiB --faults pause-keeper`, on four shared cores, in which every sync of a file slept for 0.25 s. All have the gate's fixes. The waits are the Go client's medians.

| | a small write | a wide one | a wide one to a contended key | calls that were owed service and failed |
|---|---|---|---|---|
| Before | 1.29 s | 2.65 s | 5.27 s | 124 |
| With that change | 0.98 s | 1.36 s | 3.72 s | 33 |
| Also with waves that wait for three usual writes, and not 1 s | 0.86 s | 1.84 s | 3.41 s | 57 |

We had guessed that the gatherers' patience explained why wide writes took more syncs on slower disks. It made no clear difference, and was dropped.
What is left is mostly writes to keys that several writers correct at once. Each is turned back until it has shown that it overlaps the others, and a gathered one tries five waves first.

## A long backfill

A piece that is turned back a second time, over 2 s after the first, now goes in quarters, as do the rest of its write's. The quarters count as heavy, or each would be sent to all five seats over the same slow link.

## What we left

| issue | why it stays |
|---|---|
| A query gives up after 3 s in which its keepers answer nothing at all. | They cannot be told from paused ones, and a query of a range that is down must fail in that time. |
| A consent lapses among many deletes. | A write that has waited a second goes ahead of every ticket. Otherwise a stream of questions would stop it for good. |
| A write on a connection that a power loss has ended is unknown, not refused. | It matters only if the range then stays down, so no service is owed. A reset does not prove that the call was unread, and a ping before each write on an idle connection would double a scattered batch's calls. |
