# The relay

This entry has the rules, the gatherer's side and the runs. Others have [the fences](fences.md), [the leader's side](adds-at-the-leader.md), [the sender's](points-in-doubt.md), and [120 real servers](relay-on-120-servers.md).

**The problem.** A new meter's scattered write needs four trips in turn, and only its sender may go on with it. On 120 servers, a tenth of them slowed, a cold start gave up 1,888 batches of 6,720.
A draft in which gatherers finish the work themselves gave up none. It had rules 1 to 3 below, in a weaker form. Rules 4 to 6 were only reasoned, so all were checked in Spin first.

**The design.** A scattered point travels as an **add**, which anyone may send, late or twice. A gatherer keeps a queue for its span. At each beat one **flight** takes all that is ready, with one piece for each range.
What is not taken returns to the queue. Unlisted meters go to the directory once a beat, and their points then join the next flight. Tickets, sequels, receipts and recalls serve only until `upgrade finish`.

## The rules, as checked

Two were [built otherwise](fences.md): a delete by meter only closes the directory, and a record of removals takes the place of the second fence.
Bold type marks what the first wording lacked. Each name leaves that rule out of [the model](../experiments/gathering/relay.pml), and gives the counterexample beside it. "Late" means after its sender has given up.

**1. An add never changes a value.**

| rule | name | otherwise |
|---|---|---|
| The leader compares it with the store. A different value goes back to its sender. | `CHANGES_VALUE` | A late add undoes a correction. |
| It takes the index that it compared at as `Seen`, so a write in between turns it back. | `COMPARES_ONLY` | The same, by a correction between the comparing and the entry. |
| **An equal value is logged and noted like any other.** | `EQUAL_IS_UNLOGGED` | An older direct write arrives late, and undoes the acknowledged add. |
| **No write gives way to an add.** Its `Seen` does not show that anyone still wants it. | `GIVES_WAY_TO_ADD` | A correction that was turned back takes a late add's value, and is acknowledged. |

**2. No point is saved before its meter's entry.**

| rule | name | otherwise |
|---|---|---|
| The store has the meter, or the gatherer vouches for its entry. | `SAVES_UNLISTED` | A query by meter misses the feeder. |
| A gatherer vouches for no meter that has another entry. It may remember the others for any time. | `VOUCHES_FOR_FAMILIAR` | One reading has two values. |

**3. Each link carries one request a beat, whatever happens.** A range that is silent for two beats gets no more. This bounds the load, and safety does not need it: the model repeats an add without end.

**4. Whatever puts an old write out of date, other than a write of its key, fences adds.** An **era** is a number that only rises, and that the first range gives out. An add has the one that its sender knew when it made the offer.

| rule | name | otherwise |
|---|---|---|
| A delete's entry **closes** its range. An add passes only an open range whose fence is no later than its era. | `NO_FENCE` | A late add brings back a deleted point. |
| The leader raises the era after that entry, and logs it as the fence. | `RAISES_FIRST` | An add of the new era is saved before the delete's entry, and again after it. |
| **That opens the range only if nothing has closed it since the raise began.** | `ANY_FENCE_OPENS` | The first delete's era lets an add past the second. |
| Only the sender takes a newer era. | `GATHERER_RENEWS` | As with no fence. |
| Both halves of a split keep the fences, and stay closed. | `SPLIT_OPENS` | Likewise. |
| A leader lets an older add pass only if it remembers every closing since that era, and none concerns its meter. | `NEW_LEADER_SPARES` | Likewise, after a change of leader. |
| A delete by meter raises the era, and logs it in the directory. | `NO_DIRECTORY_FENCE` | It finds no feeder, and a gatherer then lists and saves a late add. |
| It does that before it looks there. | `LOOKS_FIRST` | The entry comes between the two. |
| **Every** registration carries the directory's fence to the meter's range, a direct writer's and a restore's too. | `ONLY_GATHERERS_CARRY` | Another writer brings the meter, so the late add needs no registration. |
| **Taking a turn closes the range.** Yielding need not, since adds are then out of turn. | `TURN_LEAVES_OPEN` | The reading is corrected or restored on another feeder and deleted there, the turn comes back, and a late add brings the old value. |
| **A shut-out closes the range.** | `SHUT_OUT_LEAVES_OPEN` | A late add stands beside a correction that had no feeder. |
| **So does a write that brings a meter which has another entry.** | `NEWCOMER_LEAVES_OPEN` | The same, on a feeder that the correction did not find listed. |

**5. An add that needs more than its own range goes back.**

| rule | name | otherwise |
|---|---|---|
| It is out of turn. | `ADDS_OUT_OF_TURN` | A late add stands beside a correction on another feeder. |
| It would leave a debt. | `ADDS_WITH_DEBT` | Its payment undoes a restore that passed over the reading on another feeder. It would also hold up its whole piece. |
| A restore holds its key. | `ADDS_IN_RESTORE` | The restore overwrites what it found absent. |

**6. A point that has been in doubt is only ever added.** It keeps its era, and may be offered again. If it comes back, **for whatever reason,** its sender writes it directly, and still as an add.
That may register, take the turn and leave a debt. The write ends as unknown if the value differs, or if it is absent and the range may have removed it since that era.

| rule | name | otherwise |
|---|---|---|
| A different value is left. | `CORRECTS_IN_DOUBT` | Queries see its value, a later one, and its value again. |
| It takes no newer era. | `RENEWS_IN_DOUBT` | It is saved, deleted and saved again. |
| **This holds for every refusal,** not only for a different value or an old era. | `PLAIN_WHEN_SENT_BACK` | Either of those, after a refusal that says nothing of the value or the era. |
| **The direct add is held to a second fence, for removals alone.** | `OVERLOOKS_REMOVAL` | It is saved, deleted, found absent and saved again. |
| It passes that fence if its leader knows that [nothing wrote the key](bugs/an-earlier-delete-left-points-in-doubt.md) between the era's start and the removal. A new leader does not. | `NEW_LEADER_TRACES` | The same. |
| A leader that cannot compare takes it only if nothing has written the key since then at all. | `TRACES_NO_WRITE` | Either of the first two. |
| **An offer that a gatherer still works on is in doubt,** though it has been answered. | `AGAIN_IS_UNSAVED` | A write is refused with "nothing was saved", and is then saved. |

The first wording ended a write as unknown whenever a point in doubt was stale. With rule 4 as it now is, any moved meter in its range could then have caused that. The direct add and the second fence keep it to corrections and removals.

## The model

`experiments/gathering/check-relay.sh` runs it whole under each rule of ids, and then with each rule left out. The four whole runs are exhaustive, with 30 to 89 million states, and find no error. Each of the others breaks an assertion. The two rules of the trail came later, and had [only one whole run](bugs/an-earlier-delete-left-points-in-doubt.md).

It has one reading under two feeders, one sender, and any number of corrections, deletes by feeder and by meter, restores, registrations, changes of leader and splits. It asserts that:

- a write takes effect once at most, and never after an act that began when it had ended;
- an acknowledged value was in place, and no older write undoes it; a refused one never is;
- a stored point has its directory entry, and a reading has one value under joined feeders.

**What it leaves out.** Others' acts come one after another, though they overlap the sender's at every step. Direct writes, payments and deletes are single steps, since each has a model or a simulator's stories of its own.
It has no second scattered sender, no accepted loss, retention, change of ids or upgrade, and no `--skip-directory`. Those are left to the simulator. It checks no liveness.

**What failed.** The first rule for turns had a yield close the range. The model found an add that was offered after the yield, and landed when the turn came back. The other bold rules came from reading the write path for the model, and each was then confirmed by its counterexample.
With counted eras, two acts by others already took 18 million states. All that matters of an era is whether it is later than the offer's, and that made the number of acts free.

## The gatherer

A flight keeps, for each point, a count of open attempts and whether one ended unheard. Counting by piece would be cheaper, but a piece that is cut at a split takes on the doubt of the whole. A correction could then end as unknown with no node at fault.

| the plan | what was built | why |
|---|---|---|
| All that is left at 3.3 s is in doubt, and is worked on for 10 s. | What no attempt can have saved is withdrawn. Only the listing goes on, and its meters are remembered. | A range that was down for 4 s would have left its corrections unknown. A repeat needs one flight either way, and nothing is logged twice. |
| The points of a silent range return to the queue. | They wait outside it, until its earlier piece ends. | They would be merged and sorted again at each beat, just when cores are short. |
| A leader's refusal sends points back at once. | They wait up to 0.5 s for the piece's other attempts. | A hedge that was still out would put them in doubt. |
| A stale piece's newer points fly again. | And the span then refuses older offers at once. | Each old offer would cost all others a beat. |
| | An offer of entries is answered after 1 s if half are saved. A few meters wait for 2 s at most. | One stuck entry held up another write's meter, in a story of the old path. |

**What others found.** A model that had profiled the old path saw that vouchers are never empty in a real fleet, so that each point paid for a lock and two look-ups. A flight now searches for each voucher while they are few.
A fault run on processes found a flight that kept its points for 3.3 s, since other seats named a leader that it did not reach. The leader must now answer a Hello. A simulator's seed had shown the same earlier, and I let it go when a new build passed it.

## What each change gains

These are failed tries in `experiments/gathering/fleet`, whose [README](../experiments/gathering/README.md) has the commands. Any change draws all the dice anew, so a row says little about one seed.

**At the edge.** 120 servers with all meters new and 16% of a core to spare, for 15 s. A seed there either keeps up or has over 900 failed tries.

| 12 seeds | that fall behind | failed tries | kept |
|---|---|---|---|
| As built | 6 | 10,002 | |
| With no skipped beat | 8 | 14,491 | Yes |
| With Hellos for parcels | 7 | 10,588 | No Hellos: no clear gain, but fewer calls in trouble |
| With hedges as early as a client's | 6 | 9,869 | Late ones: likewise |
| With no limit on a silent range's pieces | 6 | 10,152 | The limit: likewise |
| With a span across the directory's end | 6 | 10,644 | The cut. With 20% to spare, one seed in eight had 1,405 without it, and none had any with it. |
| With couriers' answers kept for 0.6 s | 5 | 9,021 | No |
| And gatherers' too, the longer the later | 6 | 11,143 | No |
| With no early answer for entries, and the cut | 5 | 8,038 | The early answer, which a story needs |

So only the skipped beat shows here. In the seed that I read, the largest span's gatherer needed more than the 16%. Half of a gatherer's frames in a cold start are empty ones, since each parcel has its own. One for each link was not tried.

**Seven deaths** among 1,000 servers with eight ranges each. The dead gatherer's successor sent four flights in its first second, while it dialled 78 leaders, and then stayed behind.

| killed at second 7; seeds 2, 4 and 5 | failed tries |
|---|---|
| A flight at every beat, in runs a second shorter | 1,116; 21; 110 |
| The next leaves once the last is half answered | 11; 5; 1 |
| **The next skips a beat until then** | 6; 1; 0 |

Among 200 servers, two seeds in 40 still took over five seconds to catch up, and a third did after later changes, so that stays a known bug. In one the successor dies too. Its senders then went to the ranges, and stopped other spans' writes. They now go to a third gatherer, which spares those but fails as many tries: 726, against 584.
In the other the successor is a slow machine, and dialling uses up what it has to spare. `standby.patch` has each gatherer keep its successor warm. That took the seed from 662 failed tries to 182, and the mean of the others from 8 to 4, in 30 and 38 seeds.
It is not applied, since it gives every leader another link for each range, and has not run on processes.

**The end of a cold start.** On [120 servers](relay-on-120-servers.md) the first build gave up nothing, but had a backlog until second 53 with most cores idle. Their logs and the model gave four causes.

| cause | mend | failed tries in three modelled seeds |
|---|---|---|
| | None | 4,453; 4,612; 5,795 |
| A client's first offer had no era. | The plan has one. | 4,722; 4,553; 6,220 |
| Writes that had waited for the cutting began with no time left, and their failures narrowed every window to two. | They begin only with 2.4 s left. | 3,104; 3,508; 5,701 |
| | And one that had no time narrows nothing, and a window opens twice as fast. | 3,156; 3,369; 5,468 |
| | Not kept: a window that is only halved | 3,271; 3,826; 5,549 |
| | Not kept: one that begins at four | 3,626; 3,254; 7,146 |
| Status counted 9 ranges for 12 s while there were 540, since moves kept the seams open. | A count that has more than doubled is believed. | Not modelled |
| A write that had waited 1.9 s at the HTTP door had too short a timeout to be gathered, and went to every range. | It is gathered. | Not modelled so. A backlog with short timeouts saved nothing for 10 s, as the servers did. |

The last cause was found by reading, and the logs show only a few such writes. Each row adds to those above it. About 1,500 of the failed tries are those of the wait itself.

## Results

The model ran at d4b46461, before the Hello for a named leader. Its machine was shared and full, so some runs were stopped unfinished.

| modelled, at 800 batches a second | before | target | failed tries, by seed |
|---|---|---|---|
| 1,000 servers, all meters new, 25 s | Nothing saved | No backlog by 15 s | 0, 0, 0. Three more seeds had none in their first 5 s, and were stopped. |
| 1,000, of which seven die | 1,248 | Under 50 | 0, 11, 1, 0, 1 and **62, which misses it** |
| 3,000, a sudden load | 8,529 in 15 s | Under 50 | None in three seeds by 10 s, nor in a fourth by 5 s. **All were stopped there.** |
| 3,000, all meters new | | No backlog by 15 s | **Not measured.** Seven runs were stopped before their first 5 s: they need over 7 GB, and had too little of a core. |

Earlier builds had 0, 1, 0 and 1 in the first row. In the second they had 0, 731, 0 and 309, before a flight could skip a beat.

**On processes,** the two scripts that showed the collapse and the slow calm write were first run five times beside other work, at load averages of 160 to 400 on 32 cores. All five were void: two ended in set-up or were stopped, and three found their cores full.
In one of those, 120 nodes gave up all 2,880 batches. The calm medians were 157 and 151 ms. Six runs of ten nodes, started beside the last, gave no result.

Then 122904a2 ran three times on a quiet machine of 32 cores. The 120 nodes had eight, while the small clusters ran on eight others. Both scripts and their controls passed each time, and every sampled reading was read back.

| | before | target | three runs |
|---|---|---|---|
| 120 nodes, all meters new, a fifth slowed: given up of 2,880 | 2,102 to 2,315 | None | 0, 0, 0 |
| Sent again | | Under 2% | **150, 78, 262, which is 3 to 9%.** All were saved by second 19. |
| With known meters: sent again; p50, s | 0 | | 0 each; 1.19, 0.97, 1.13 |
| Six calm nodes at 80 batches a second: median, ms | 36 | 15 | **23, 16, 20,** on 3.7 to 3.8 cores. 0.5.0 took 17, 16, 15, on 4.6 to 4.8. |
| At ten a second | | | 13, 12, 14. 0.5.0 took 13, 14, 14. |
| Ten nodes on one core, offered 300 a second for 15 s: saved a second, over the 18 s until the last answer | About 28, in another set-up | 40 | 42, 58, 48. 0.5.0 saved 30, 38, 20. |

0.5.0 had 139 to 145 ranges in the last row, against 112 or 113, which counts against it. A new meter's batch took 3 s at the median in the first 10 s, so some ran out of time. The calm median was not traced.

## Costs

- Bulk scattered corrections go directly. So does the first write on each feeder of an undeclared id that several have.
- A scattered write [may end as unknown](points-in-doubt.md) if a node that carried it failed, and one of its points is then found corrected or deleted.
- Each closing costs an entry in the first range and one in its own.
- While ranges are being presplit, status may count a few twice.
