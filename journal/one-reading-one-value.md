# One reading, one value

## The problem

A reading that came with no feeder, and later with one, was stored twice. Every query, delete and backup had to search for the older copy, and 42 of the first 396 bugs were in that mechanism.
A correction under another named feeder was a second point, even if the ids were unique.

## Options

Only the last was built. The others were rejected by argument, and have no figures.

| option | why not |
|---|---|
| Keep searching, and remember what was found. | Readers still infer what no writer decided. |
| Seal a meter on the empty feeder at its first named write, and send later points to its latest feeder. | That guesses the feeder, and is wrong just after a move or with reused ids. It does nothing for two named feeders. |
| The client writes every holder, and reads the first again. | A client that dies half way leaves two values, and nobody knows. |
| Turns and debts. | Chosen. What is unfinished is in a range's log, so it outlives the writer, and scans can wait for it. One rule serves both problems. |

## Why it is safe

[The architecture](../docs/internals/architecture.md#turns-and-debts) has the mechanism. A yield is answered only once the meter's debts there are paid, and a write needs a registration later than its own
feeder's last yield. So at most one of a meter's joined feeders writes or owes at a time. A payer may be late, so each of its calls lapses if the keys are written, and it checks that its debt stands after that watch has begun.
A query reads the empty feeder first, so it misses no moving reading, and asks at its end whether any has left.

`go run ./experiments/turns` tries every order of the steps of up to three writers, their payers, a delete and a query, on one reading. The rule holds in all 23,877,879 states, and leaving out any of its eleven parts breaks a promise.

## No look-up for ordinary writes

A meter that the empty feeder stores and has no row for has no named feeder, so the range itself can tell. Sending every point there first would make corrections depend on that range, and
let part of an ambiguous batch be saved. So a client does it only for meters that it has looked up before, which it keeps in a 4 MiB Bloom filter. A wrong hint costs a registration, and never an answer.
A range that may lack rows, before a survey or after a loss, asks every writer to register. The story for the loss also passes without that guard, so the guard is argued and not shown.

## What the model missed

It has no splits, batches, retention or changes of the rule. `meterlab sim --join` found the first three, and review the rest.

- A payer's scan reached into the other half of a split meter, never found its debt there, and never finished.
- With unique ids, points that were withdrawn and sent again overtook later ones of their own batch.
- The first version of the hint skipped the look within the batch too.
- A copy that expired after a query had read it left nothing to drop, so that query would not hear of the move.
- Declaring ids per feeder could leave a survey stuck for good, and let a late payer drop a new point.
- Going back from ids per feeder dropped differing values with no word.
- A declaration that was given up half way stayed so.
- A query of the new feeder alone did not wait for the debt, to spare it the empty feeder's range. A fault run then read the reading there, and 0.3 s later on the empty feeder. Now every scan waits, and so does a client's copy.
- That looked for debts only when a scan was opened. But a scan reads the head as it goes, and so could still show a later write. A reading of the code found it, and no run had. Each frame is now checked after it is made.

## What it costs, and what is left

Each write is one reading of 5,000 meters over HTTP. The figures are medians of nine, in two runs on five nodes that shared six busy cores with other tests.

| ms | abbebab | now |
|---|---|---|
| New readings of meters that have had no feeder | 24, 24 | 10, 7 |
| The same readings again, with their feeder | 9, 7 | 282, 283 |
| A day's total of `all` after that | 776, 540 | 760, 700 |
| Later readings under that feeder | 7, 4 | 10, 10 |
| Corrections of those with no feeder | 56, 40 | 55, 42 |
| New readings with no feeder after that | 51, 55 | 104, 81 |

The total was expected to get faster, and did not. Neither it nor the move has been profiled.

- A move is a delete on the empty feeder, and so a checkpoint there.
- Retention still steps the empty feeder first. That is no search, and it covers the time for which a debt is unpaid.

## A correction during a restore

A restore took no turns. With unique ids it looked once for readings that had another value elsewhere, so a correction that came after that look became a second value.
A restore into an empty cluster did not look at all. A test with a correction during the verification showed it at once.

| option | |
|---|---|
| Hold the backup's meters and times on every feeder | The least code. But one late reading in a batch would stall any collector, and one reading from a clock that is ahead would stop live writes everywhere. Not built. |
| Let the correction's debt wait for the restore | Its feeder could not be read meanwhile, and the restore's own yields would wait for that debt. Not built. |
| Look again at the end, and mend | A restore that is given up would leave two values. Not built. |
| Let the restore leave debts, like any write | It would undo the correction, and change a backup that has two values from before the declaration. Not built. |
| Treat its points like those with no feeder | Chosen. The others yield, the restore looks, and the range saves the points only if it has not yielded since. Nothing is refused, and every step leaves one value. |

Only meters that have been on several feeders are looked up, and only outside the restore's holds, since a copy inside them may be the very value that it is to overwrite.
Two holes were found by argument. A correction could reach one restored copy and be deleted before the restore came to the other, so deletes of those times are refused.
And a payer from before the restore could bring the overwritten value to another feeder, so the claim waits for debts.


## Making it cheaper

Each write is one reading of 5,000 meters over HTTP, on five nodes that shared four busy cores. The figures are medians of 5 to 40 writes in one run, so only large changes count.

| change | case | before, ms | after |
|---|---|---|---|
| The pause after a drop ends once it is in the leader's files | The same readings again, with their feeder | 292 | 114 |
| Probes | Corrections with no feeder, a few of each feeder | 326 | 100 |
| | The same, at scattered times | 307 | 84 |
| The empty feeder takes the turn | New readings with no feeder, of 60,000 meters that have had one | 138 | 15 |
| Settled rows are merged first | Later readings of 60,000 meters that have come to a feeder | 55 | 11 |

**The pause** of 250 ms was indeed most of a move. What is left is work, spread over four reads of the copies, the rows, and a flush. A move still costs twelve times a plain write.

**Probes.** A digest that picked meters would have read each one's whole history between the batch's first and last time. So the keeper opens one small scan for each reading's stretch, and only the call is shared.

**The empty feeder's turn** needed no new format: a debt whose payer only looks for the meter's last reading elsewhere. The model in `experiments/turns` does not have it; the simulator's joiners do.
A restore takes no turn, and the survey after it comes only to meters with points there. So the order to survey now yields all of the empty feeder's rows.

**Merged rows** were found by trying that with 60,000 meters, where it gained nothing. Past about 7,000 rows, those that awaited a payment were merged too, and so came to cover the keys between their meters.
No payment ever lowered the time of those keys, and the next merge spread it again. So every later write of a large migration left a debt, for good. Rows that have yielded still have that trouble:
many meters that come back to a feeder never regain its turn. Mending that needs the store's word that no other meter lies between two.

**A long query** no longer fails for a moved point. Asking the ranges what had moved would have needed a log of moves on every keeper, and a call before each frame was given out.
But the query has read the whole empty feeder first, so it can remember those times and leave out what repeats them. A summary cannot take a point out of a bucket, and still fails if it may have one twice.

## Deleted under one feeder, and sent under another

Seed 6522455514 with `--join` gave a meter's reading with two values. What was stored was sound: a story with the same steps ends with the one new point.
The query had read the old feeder before the delete, and the new one after the write. A payer told queries of its debt only if it had found a copy to amend, and here the copy had gone.

| option | |
|---|---|
| Stamp the rows at each delete | The frame that was read before the delete cannot tell of it. Not built. |
| Give only the first feeder's value | It would hide values that have clashed since before the declaration. Not built. |
| Stamp every payment, and read again at any news | Every query of a meter that has ever moved would be made twice. Not built. |
| Stamp every payment, and read again only where two feeders meet | Chosen. A meter whose feeders do not overlap is read once, even after an amendment. |

Reading the code for the same kind found four more. The first two have stories that fail at 95adf3b; the others are argued.

- SQL reads a meter's feeders apart, which it did by pretending that ids were per feeder. So it heeded no move at all, and **could lack a reading that was leaving the empty feeder.**
- A scan took its stamp when it was opened, though a debt could come and go before its frame was made.
- A second read began with the last reading that had been given, so a later feeder could add another value to it. It now begins after that reading.
- A restore's points had no stamp.

With unique ids, SQL that names a meter which has been on several feeders now takes its steps in the client. An answer by feeder may still have such a reading in both places, as it would if the write had come before the delete.

## Last readings and summaries during a refiling

With a replacement before every scan, `latest` of `all` was refused in 39 of 48 seeds, and summaries in 37. Both are now served in all 48, with each reading once.

A named feeder's record that may repeat a reading is asked for again: the last reading before it, or the bucket's points. A bucket's rows do not say which times they had, so a summary must read the empty feeder as points.
That loses the keepers' stored hours, and a site that names no feeders would pay for it in every query. So a summary does it only on its second read, or if it is too long to hold back and its window has had a move before.
The very first move in a window can therefore still fail one long summary.

Groups by meter now take back stretches as a fleet's totals do, with the same ledger. A stretch is read again with the new list of shared meters, which keeps its entries few. From the fourth round its keepers judge no meter, so that the rounds end.
The first draft read keys again after the watch's last look, and so could count a reading that had just got its feeder twice. A planted bug guards that.

### On processes

Five nodes on four busy cores held 24 readings of each of 6,000 meters with no feeder. For 25 s one writer sent them again with a feeder, ten at a time with no pause, beside three readers. Every answer was checked.

| answers | 95adf3b, one run | with the changes above, three runs | and with scans cut at a debt, two runs |
|---|---|---|---|
| `latest` of `all` | 45 of 55 refused | 2 of 151 refused | 153 right |
| A summary of `all` | 41 of 44 refused | 1 of 80 refused | 83 right |
| SQL's count for 40 meters | **7 of 12 wrong** | 10 right, in one run | 21 right |

Two more runs of 95adf3b refused 187 of 189. Of the three refusals that were left, we read one. Its range had owed for some meter whenever it was asked, for 3 s. A keeper now [holds the frame back](turns-by-time.md#readers) instead.
