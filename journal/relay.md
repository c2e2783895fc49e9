# The relay

**Checked in Spin, and not yet built.** This entry is what to build from.

**The problem.** A new meter's scattered write needs four trips in turn, and only its sender may go on with it. On 120 servers, a tenth of them slowed, a cold start gave up 1,888 batches of 6,720.
A draft in which gatherers finish the work themselves gave up none. It had rules 1 to 3 below, in a weaker form. Rules 4 to 6 were only reasoned.

**The design.** A scattered point travels as an **add**, which anyone may send, late or twice. A gatherer keeps a queue for its span. At each beat one **flight** takes all that is ready, with one piece for each range.
What is not taken returns to the queue. Unlisted meters go to the directory once a beat, and their points then join the next flight. Tickets, sequels, receipts and recalls go.

## The rules, as checked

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
| **An offer that a gatherer still works on is in doubt,** though it has been answered. | `AGAIN_IS_UNSAVED` | A write is refused with "nothing was saved", and is then saved. |

The first wording ended a write as unknown whenever a point in doubt was stale. With rule 4 as it now is, any moved meter in its range could then have caused that. The direct add and the second fence keep it to corrections and removals.

## The model

`experiments/gathering/check-relay.sh` runs it whole under each rule of ids, and then with each rule left out. The four whole runs are exhaustive, with 30 to 89 million states, and find no error. Each of the 26 others breaks an assertion.

It has one reading under two feeders, one sender, and any number of corrections, deletes by feeder and by meter, restores, registrations, changes of leader and splits. It asserts that:

- a write takes effect once at most, and never after an act that began when it had ended;
- an acknowledged value was in place, and no older write undoes it; a refused one never is;
- a stored point has its directory entry, and a reading has one value under joined feeders.

**What it leaves out.** Others' acts come one after another, though they overlap the sender's at every step. Direct writes, payments and deletes are single steps, since each has a model or a simulator's stories of its own.
It has no second scattered sender, no accepted loss, retention, change of ids or upgrade, and no `--skip-directory`. Those are reasoned below, and the simulator must check them. It checks no liveness.

**What failed.** The first rule for turns had a yield close the range. The model found an add that was offered after the yield, and landed when the turn came back. The other bold rules came from reading the write path for the model, and each was then confirmed by its counterexample.
With counted eras, two acts by others already took 18 million states. All that matters of an era is whether it is later than the offer's, and that made the number of acts free.

## What it needs

The fences were [built otherwise](fences.md), with no second one for removals. All new fields are of version 7. An era is a `whereabouts.Stamp` of the first range, so it rises through an accepted loss too.

**State,** `rangestate.State.Fences`, in snapshots and copied by `split`:

| field | meaning |
|---|---|
| `Any`, `Removal` | The two fences. |
| `Closed`, `RemovalClosed` | The latest entry that closed each, or zero while it is open. |
| `Changed` | The latest entry that closed the range or raised `Any`. |
| `Listing` | The directory's fence. |

**Entries,** in `rangestate.State.Apply`:

| entry | effect |
|---|---|
| Whatever raises `Erased.Deleted`: a delete, a drop, a longer retention. An accepted loss, and the step to version 7. | Closes both. |
| A restore's step, and a change of ids. The model needs no such closing beside rule 5, but a restore's step shuts out today's writes too. | Closes `Any`. |
| A command with `ShutsOut`, which the leader sets in place of the keys that it does not log | Closes `Any`. |
| A saved write with `Familiar` or `Joined`, one that takes a turn, and one that is registered or vouched for with no `Listed` | Closes `Any`. |
| A saved write with `Listed` | `Any = max(Any, Listed)` |
| Action `Open{Number: era, Index}` | If `Index == Closed`, raises each closed fence to the era, and opens it. |
| Action `FenceListing{Number: era}` | `Listing = max(Listing, era)` |
| Action `RaiseEra`, in the first range | Nothing. Its stamp is the era. Each raise is a new entry, and is never answered from the retry table. |
| A write with `Adds` | `Outdated` if `Since < Changed`. A gatherer's has no writer, and bypasses the retry table: its first copy may have had fewer series. |

The leader judges the era, and sets `Since` to the index that it had applied then. So the log needs no era, and turns back an add that a closing has overtaken.

**Messages,** in `wire/protocol`:

| message | new |
|---|---|
| `GatherRequest` | `Era`, with points and no ticket |
| `GatherReply` | `Era`, the newest that the gatherer knows. The fates are `Saved`, `Expired`, `Stale`, `Alone` and `Doubted`. **`Stale` and `Alone` promise that no attempt has saved the point or will.** All else is `Doubted`, as is what is still queued after 3.3 s. For entries, `Listed`. |
| `WritePiece` | `Adds`: a gatherer's, or a sender's in doubt. `Era`: the least of its points. `Listed`: the greatest fence that its registrations met, and 1 for none. `Familiar`: one of them found another entry. |
| `WriteResult` | `Back`: the positions of the series that were left out for rule 1 or 5. `Unregistered` may now come with OK. `Era`: with the code `Stale`, the least that would pass, and otherwise the range's fence. `Listed`, for saved entries. The code `Differs`, for a sender's add. |
| `EraseRequest` | `RaiseEra`, and `FenceListing` |

A closed range sends the series that it cannot spare `Back`, so a first range that is down stops no write. A leader with a hole answers `Unavailable`, or hundreds of senders would come to it.

## The order of building

Steps 1 to 3 change nothing that a user sees, and each can land alone. Steps 4 and 5 can be written beside them, once the messages are there.

1. **Fences.** `rangestate/fences.go`, with calls from `apply.go`, `erase.go` and `turns.go`. `replica/fences.go` hands out a raise as `jobs.go` does a payment, one at a time, and proposes `Open`. `shutout.go` sets `ShutsOut`.
   Only ranges of points need opening. `admin/delete.go` raises the era and fences the directory before `spansOf`, in `deleteRequest`, which prepared deletes use too. If the first range is not at version 7 there is no era yet, and it skips both.
2. **Registration.** `replica/write.go` answers saved entries with `Listed`. `write/register.go` keeps the greatest, and whether any entry was familiar under ids that join feeders. `write/piece.go` sends both. `gather/roll.go` passes `Listed` on.
3. **Adds at the leader.** `store/compare.go` returns the positions that differ, and the index that it compared at. Keep each series' newest time across flushes, or every add scans files. `node/write.go` leaves those and the unlisted ones out.
   `replica/adds.go` then leaves out the series of rule 5, judges the era, and places the piece with that index as `Seen`, no `BeganBy` and no `Unlisted`. In `ordering/trail.go` an add's step is one that nobody gives way to.
   `ordering/deletes.go` remembers every closing with its keys, its kind and the era that opened it. Every seat keeps that list, and both halves of a split, or each change of leader would cost rule 6's unknown outcomes.
   A sender's add keeps its own writer and `Since`, takes the lesser `Seen`, and is judged only by `Removal`, for its absent points. It is compared again each time, and waits while that fence is closed.
4. **The relay.** `gather/relay.go` has the queue, `flight.go` the pieces and `enrolment.go` the entries. A point is in doubt from when any attempt with it is open or ends unheard, until one saves it.
   Of two values for a key, a flight takes one, and the other goes back. After `Stale`, the points of earlier eras go back, and the rest fly again. It hedges a piece only after 0.5 s, and once half of its fellows are answered. An offer is worked on for 10 s.
5. **The sender.** `gather/offer.go` replaces `scatter.go` at version 7. A share fixes its era when it is first offered. It is in doubt once a call with it ends unheard, or is repeated by another courier. `Stale` without doubt is offered again, with the reply's era.
   What is left goes in two direct writes, the points in doubt as adds. That flag stays when a point with no feeder is refiled. `Differs` or `Stale` there is `ErrUnknown`, and so is any failure after a doubt.
   Without couriers, each gatherer is first asked for a permit, which proves nothing: the draft saved 0 to 5 batches a second on ten saturated nodes without one, and 26 to 37 with. The window narrows only when a write times out in over an eighth of its spans.
   Attributes, exchanges, restores and writes with provisos never travel as adds.
6. **The simulator.** Plant each name above as a bug, with a story from its counterexample: `check-relay.sh NAME` prints that. Count adds saved, stale, sent back and in doubt, and require each in the seeds.
7. **The old path** moves to a package of its own, which serves until `upgrade finish`.

## Mends that need no relay

[Writes wait for a plan that has the new ranges](bugs/writes-pass-before-the-plan-has-the-ranges.md), and [crews are full](bugs/crews-short-of-couriers.md). Three others were proposed, and are left out until the relay can show their worth.
`experiments/gathering/mends.patch` has the first two. Cells are failed tries in three seeds of `experiments/gathering/fleet`.

| | 120 servers, all meters new | 300, of which seven die |
|---|---|---|
| Today | 14,911; 15,819; 15,579 | 136; 0; 2,263 |
| Late hedges, and parcels with no Hellos | 15,029; 15,676; 14,303 | 927; 0; 2,080 |
| A span begins where the directory ends | 14,911; 15,290; 15,635 | 1,290; 0; 2,254 |

The third would choose couriers by members and not by live nodes. No node has a count of members, and a trial with a lower threshold showed no gain.

## Costs

- Bulk scattered corrections go directly.
- A scattered write may end as unknown if a node that carried it failed, and one of its points is then found corrected, or may have been removed. That includes a delete of other meters in its range, if the leader has restarted since or has had to forget it.
- A delete by meter needs the first range.
- Each closing costs an entry in the first range and one in its own, and turns back the adds that are proposed behind it. Moved meters and lines with no feeder make closings common, so measure with both.
