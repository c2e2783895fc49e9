# Skipping the directory

**Decision.** It is built, and off unless a cluster is founded with `--skip-directory`: [it costs service](#why-it-is-off). Each range then replicates a list of its meters that have been on other feeders, and the span for which that list is proven
complete. A scan of one meter returns the list, so a client with a guess needs no second scan.

## The problem

Directory scans were 41% of all scans, each with a read check of its own. In an outage 70% of queries are by meter. A client that
[follows](../docs/internals/architecture.md#following) a feeder has those points already, and would still make one call for each query.

## The options

| | | verdict |
|---|---|---|
| Trust the guess | | Loses points after a move. |
| A marker point in each meter's span | Needs no new state. Every listing, total, export, delete and retention must step round it, and old data needs 40 million writes. | not built |
| Keepers remember look-ups, and a move revokes them | No stored format. Each keeper starts cold after every restart, split and move, and a burst begins with 1,500 look-ups a feeder on three keepers. | not built |
| **Replicate the exceptions** | A few percent of meters, about 1 KB a feeder. A new meter adds nothing. The same on all keepers, so a follower can keep it. | chosen |

## The protocol

Before its first point of meter M under feeder F, a writer

1. saves the entry (M, F);
2. then reads M's entries;
3. for each other feeder G, saves the row (G, M, F) in G's range and (F, M, G) in F's.

A keeper vouches for M under F only if the record is proven for all of that pair's keys, and its store holds a point of the pair.

## Why it is safe

Let a query begin after a point of M under G was acknowledged or seen, and let F's range vouch. We need the row (F, M, G).

G's point had a writer B, which finished all three steps before the query began. F's point had a writer A. Each saved its entry before it read,
so at least one saw the other's.

- **B saw F.** It saved the row before G's point was proposed. The query's read check covers it.
- **A saw G.** It saved the row before its point, in the same log. The record that is used is no older than the points that were read.

| case | why it holds |
|---|---|
| Two writers at once | That is the argument. Both may send the rows. |
| A writer dies half way | It has written no point, so the next is asked to register, and repeats every step. An entry or row with no points costs an empty scan. |
| A guess of a feeder with no points | Nothing is said. Such a range may never have had a notice. |
| A point lands between the read check and the scan | It may depend on a row that the check's record lacks. The store notes the record's version before it takes later entries, and the keeper compares. |
| A split | The rows go with their keys. If the cut is inside a meter, neither half covers it, and neither vouches. |
| Data of 0.1.0 | Its ranges have no record, and never vouch. A record exists only from a cluster's founding. |
| A record whose proof was taken back | The leader lists its meters, reads their entries, saves the rows, and proposes the span as proven. An entry that this read misses has a writer who finds the older one, and sends its notice. |
| A range loses part of its log | The entry that accepts the loss takes back the proof. A writer whose notice was lost may have yet to send its points, after the new proof has listed the meters. So each write carries the place in the log at which it was checked, and one from before the doubt must register again. |
| The directory loses entries | Step 2 may then miss F, and nobody can say which range to tell. A writer that meets the mark has **every** range take back its proof first, once for each client and loss. Its own row says "ask the directory". No proof can pass the mark until the directory is mended. |
| A delete, or retention | Entries and rows stay. An unfinished proof starts again, since a write that was checked before could bring back a meter that the listing missed. The store forgets the names that it had inherited. |
| Over 256 KiB of rows | The range keeps none and says nothing, until a split lets each half try again. |

## Why it is off

The price is that a moved meter's first write waits for its old range, and so does the rest of its piece. Without a clock there is no other way:
a range that cannot be reached may still be answering. It needs three of that range's five seats, as any write does, and it is refused while that range is
overloaded or full. Meters that have never moved need nothing new.

We first shipped it on, and wrote that limit into the promises. `meterlab check --seed 59 --faults kill-three --rounds 5` then had 11 writes fail, of 21,214 that release 0.1.0 would
have owed service. Each call fails whole, and meters move most in an outage. A default may not take back a promise, so the checker stayed as it was.
A copy of it that excused only those first writes passed the same record.

Asking four seats for the word would let a notice through on two, but not on none, and needs notes outside the log that survive old disks. It was not built.

Up to commit 38d429f a cluster of 0.1.0 proved its own records in the background, and was tested so on `tests/testdata/moved-meters-0.1.0.zip`. To offer that
as a switch, every range must ask for notices before any vouches. That is not built.

## Registering new meters

`experiments/registering` gives first readings to meters in batches of 1,000. These are single runs of five nodes on three cores of a very busy machine, each after its own baseline.

| server CPU, s | without | with |
|---|---|---|
| 4 million meters, each looked up | 74 | 318 |
| 3 million, with the filter | 32, 41 | 40, 48 |

We had guessed that a look-up costs a few microseconds. It costs about 35: a seek in every file and head, and a second round of calls and read checks.
So the directory's leader keeps a 32-bit print of each meter, and its reply to step 1 names the entries that may not be first. Only those are looked up.
The filter is read from the store by the writes themselves, 256 entries for each one written, and is dropped after a minute with none. With no filter, or
under a mark of loss, every entry is looked up.

## Where a guess comes from

Most of a burst's queries are a client's first of that meter. When three of its last 1,024 misses were on one feeder, it learns all meters of that feeder's next
answer. A guess is a hash and a number, with no pointer, so a client keeps up to two million.

## What it gains

Ten one-thread nodes with TLS and 500,000 meters, two clients that do not follow, no writes (commit cf8b35b). One run each, on three cores of a busy machine.

| for each query | `outage`: off | on | `daily`: off | on |
|---|---|---|---|---|
| Scans | 1.71 | 1.03 | 1.76 | 1.07 |
| Packets | 12.2 | 8.9 | 17.0 | 13.1 |
| Server CPU, ms | 1.12 | 1.10 | 2.37 | 2.18 |

Seats were still moving in the first column. `daily` flatters it, as the benchmark gives history to few meters, so nearly every query has a guess.
At these rates a node's CPU is mostly wake-ups, which two scans shared.

At saturation it shows more. These are five one-thread nodes, or VictoriaMetrics 1.151, on two cores of a busy machine, with 64 closed loops from a third core (commit af4977f).

| server CPU for a meter's hour, ms; seeds 161 to 163 | | over the peer |
|---|---|---|
| Off | 0.154, 0.138, 0.188 | 1.2 to 1.5 |
| On | 0.096, 0.093, 0.095 | 0.8 to 0.9 |
| The peer | 0.110, 0.118, 0.122 | |
| Release 0.1.0, run two minutes later | 0.076, 0.071, 0.101 | |

**The target of half the peer's is missed, and the default has become dearer than 0.1.0:** back to back on seed 164, 0.139 against 0.091. The cause was not isolated.
In the profile, starting the store's reader is 21%, of which 8 are asking the kernel whether pages are in memory. Peers' datagrams are 27%.

On those cores a headline query's median wait was 2.7 and 3.1 times the plain-Go floor for a meter, and 3.2 and 4.1 for a feeder, with it off (two seeds). The target is 1.5.
`experiments/small-reads/run.sh` is meant to repeat all this on a quiet machine, and has not been run.

## What was wrong

- A client that may only write cannot scan, so step 2 is a method of its own.
- A proof took a fixed number of meters. In the simulator one that ran out of time was tried again unchanged, for ever. Its size now adapts.
- A new cluster's first proof chased the load, and was still running in the simulator's overloads. Records are now whole from the founding.
- The simulator's clients seldom guess wrongly, so it also asks keepers directly, under any feeder, and checks each word against the ledger. Fifteen bugs are planted. Random seeds
  catch five of them, and the rest have stories. With it on, at commit eef99ae, 600 new seeds and 200 with deletes were clean.
- A fault run with it on (eef99ae, seed 1601, seven nodes on three crowded cores) had no wrong answer in 173,686 reads. Four queries by feeder were refused as busy during a partition, which broke `no-service`.
  Another, with deletes (cf8b35b, seed 1602), had no wrong answer in 178,172. Its 13 writes without service all waited for an earlier feeder.

## Still open

- The guesses of a moved meter that have not been learnt cost a second round trip, as the directory did.
- After an accepted loss in the directory, telling 60,000 ranges would take each writing client minutes, by arithmetic. It has run only on a few ranges.
- A deleted meter's rows stay, as its directory entries do.

Whether it should become the default, or go, was [looked at again](calm-wait.md#one-scan-by-default).
