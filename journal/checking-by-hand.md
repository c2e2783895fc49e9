# Trying the new paths as an operator would

Upgrades, vouching, token limits, gateway credentials and corrections during a restore each came with their author's tests. Those tests share their author's idea of what happens.
So a model that wrote none of them drove real processes through likely accidents, with a writer and a reader that judged every whole answer.

## What it found

**An increase of `all` counted a day twice, with no mark.** Under unique ids, 1,500 meters had a day sent under a later feeder and deleted from the earlier one, 25 at a time, while increases ran.
At 9f7bbdfa, 7 of 245 answers were too high. At 64309f2, none of 173 was. [It is mended](bugs/refiled-day-counts-twice.md), and none of 326 was at ea9aa793.
No test had refiled a day between the reads of two ranges.

Our first run seemed to show it in 25 answers of 130, with undeclared ids. That was our mistake: there, a day that is stored under two feeders is in both.

**A node that had missed an upgrade blamed its peers.** Its `status` called the upgraded nodes silent, and advised forgetting them. `forget --missing --accept-loss` then went through, although the node was dropping their messages as too new.
With no spare among the outdated nodes, nothing was served. One with no seat passed `/health` while it refused every write.
Such a node now exits, as it did in the same trial at ea9aa793.

## What held

| path | tried, at 62d7c1a7 or 9f7bbdfa |
|---|---|
| Upgrades, on 7 and 10 nodes | Forward and back under load. One node paused and one off at `finish`. An old gateway. The old program on a new folder and on an empty one. A blackout with a copy from before `finish`. Backups read by the other program. |
| Vouching, on 12 nodes | One rolled-back disk beside two forgotten machines, and three rolled back at once: the ranges stayed down and were named. Five blackouts in a row made no disk look old. A snapshot was a copy that had been called `moved`. |
| Clones | One beside its original exited. One whose original was down saved nothing, and exited when that came back. |
| A restore with unique ids | About 2,150 corrections under other feeders, or none, were acknowledged during three restores, each with a node killed. No reading had two values, and none was undone. Two more restores were refused, as the corrections came before their look. |
| Token limits | Points, summaries, listings and SQL with cursors, at a gateway, and the first three at a node. Answers past their time were cut visibly. Failed queries kept no place. Six bad limits were refused by line. |
| A gateway's credentials | A client's folder and a revoked token gave clear errors. `init`, `leave`, `scrap` and `aside` were refused. `forget`, `loss resent` and `finish` had nothing to do, so their refusal was not reached. |
| An outage that ends during an increase | All 257,079 rows for the day of return were marked as estimated. The bound on what a query remembers, over a million meters, was not reached. |
| A frozen process whose rank no disk took | With the log's writes stalled, and a replacement at the same address. In four runs the minority answered nothing, and three logged that they recovered again. Four runs without the rule lost nothing either, so this shows only that the rule is reached. |
| The console's [eight outage cases](console-outages.md) | Each shows what it should, in Chromium. |

Limits that were written after a token's digest were taken for part of its name, with no complaint. They now apply.

## Runs

All but `meterlab check` are the [independent checks](../experiments/adapted-checks/README.md). They ran on one shared machine.

| commit | run | cores | result |
|---|---|---|---|
| 62d7c1a7 | With a gateway, 10 faults | 4, shared with builds | No wrong answer. **1,023 `no-service`** of 41,748 owed calls, and **15 `slow-refusal`**. |
| db06deee | The same | 4 | No wrong answer. **213 `no-service`** of 40,558, and **1 `slow-refusal`**. The first came from a delete that lost its consent. The rest came after the nodes began to log that they were held up, on the way to 350 ranges. |
| 9f7bbdfa | 133 bug scripts, five at a time | 4, shared with the whole suite | 127 behaved. **The flood over HTTP failed.** Five could not tell: two lack a collector, one read a page that has moved, and two ran out of time or never reached their trigger. |
| 361f91ac | 62 of the 71 faults, in five runs | 4, taken by the whole suite | No wrong answer in 137,716 reads. **16,288 `no-service` and 2,146 `slow-refusal`**, with each node on about 3% of a core. One run **stopped as `unhealthy`** after five faults, with stalled syncs. |
| ea9aa793 | The checker on a corrupted record, after 2 faults | 4 | The record was clean. 44 corruptions were caught, and one did not apply. |
| a7e995b2 | The bug script about upgrades, adapted | 4 | It behaved. |
| a7e995b2 | `meterlab check --erase`, seed 3801, 5 kinds of fault, with TLS | 4 | Passed, with 29,637 calls that had to succeed. |
| a7e995b2 | With a gateway, 10 faults | 8 | Clean, with 42,492 owed calls. |
| a7e995b2 | All 71 faults with `--disks`, in 12 runs, seeds 201 to 212 | 24 | Eleven were clean. Seed 210 had **one `wrong-total`**, and no call that was owed service failed. |

That row was marked as estimated. Its meter had a lone reading on a second feeder, which the product held for 105 s, until the reading before it would have stopped. That gives the row's minimum exactly.
The checker allows only a minute, since it lets a lone reading inherit before it finds that the meter wanders. That was the checker's gap, and the manual's. [Both now have the rule](changed-tests.md#since-22b4274), and the record passes.
