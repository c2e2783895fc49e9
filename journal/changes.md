# Telling a copy what has changed

Billing and data lakes want everything since their last pull, late readings and corrections included. The only way was to compare
all summaries, which missed one change of three. A backup with nothing new hashed every point for the same reason.
The aims were a pull of under 1% of the selection after scattered corrections, at 3% more for live writes at most.

## Options

Only the last was built. The others were judged on paper.

| option | why not |
|---|---|
| Keep the log for readers | A slow reader would hold it, and a range refuses writes at 512 MiB. |
| Go by the indexes that a store's layers have | A merge widens them, so one correction would resend months. Keepers also differ in their layers. |
| A version on every point | It costs disk for ever, and finding the new ones still reads everything. |
| A latest index for each hour | 1,000 corrections touch three quarters of a month's hours. |
| **Boxes of meters and times in the range's state** | Chosen. Snapshots, splits, moves and repairs already carry that state, so they needed one line. |

The record holds no points. A pull asks for it with an ordinary scan call, and so has the read check, hedges and retries for nothing. It then reads
the boxes with further scans. Those come later than the record, so they can only be too new, and whatever is too new comes again.

Safety rests on two rules, at the top of `changes/record.go`. Widening a box or raising its index keeps both, so no heuristic can make a pull short.

## What live writes pay

Walking a batch takes about 8 ns a reading, and all five seats' loops would have had to. The leader already walks it off the loop, so it makes
an outline there and logs it. A seat then spends about 50 ns widening its last box. A box that joins no other costs each seat 1.2 µs, with its share of the squeezes.

The first outlines spelt out their first and last meter, which is about 40 bytes beside a batch of eight readings. The simulator prices each byte, and two
of its overload stories failed. An outline of one box now takes its meters from the batch, and has three bytes. Both stories then passed as they were.

These are from `meterlab bench --saturate` on five local nodes. The share is that of `perf` samples with package `changes` on the stack, from one run each. It leaves out the collector's part, and the bytes in the log.

| meters in a write | share of the nodes' CPU | million points a CPU-second: without | with the first, longer outlines |
|---|---|---|---|
| 20 | 1.9% | 0.082, 0.067, 0.081 | 0.075, 0.070, 0.071 |
| 1,000 | 1.1% | 0.76, 0.77, 0.77 | 0.85, 0.80, 0.88 |
| 10,000, scattered | 0.8% | | |

The timed runs alternated on an idle machine of 32 cores. Their medians are 12% worse and 11% better, so they cannot resolve 3%.

## What a pull sends

`go run ./experiments/changes` loads 90 days of 3,000 meters at 15 minutes, which is 25.9 million points and made 32 ranges. It corrects random readings, 100 to a write, and checks that each is pulled.
This one run was made before pulls asked twice, which adds a call for each range that has changed.

| corrections | points given | share of all | bytes from the keepers | share of an export's 46.7 MB |
|---|---|---|---|---|
| 0 | 0 | | 12 KB | 0.03% |
| 100 | 152 | 0.0006% | 45 KB | 0.1% |
| 1,000 | 1,000 | 0.004% | 156 KB | 0.3% |
| 3,000 | 3,095 | 0.012% | 506 KB | 1.1% |
| 10,000 | 10,185 | 0.04% | 1.6 MB | 3.3% |
| 30,000 | 631,155 | 2.4% | 52 MB | 111% |

Each box is a scan of its own, with some 150 bytes of reply.

**The bound is a cliff.** A range's last 1,350 boxes or so are always exact. Random points cannot share boxes cheaply, so beyond that a pull soon sends most of the times that they span.
In a model of one range with a year's history, 1,000 corrections gave 0.001% of it, 2,000 gave 4.6%, 3,000 gave 29% and 10,000 gave 95%.
A greater bound would only move the cliff. Live readings fill any record in days, and each seat keeps it in memory and in every snapshot.

## Deletes

A reading that leaves the empty feeder is a logged delete, so a copy hears of it with no more code. But there may be thousands, and refusing
every cursor after each such wave would be of little use. So old deletes are first blurred to their feeder, which is then sent again.

A pull at first took the empty feeder together with the next ranges. A recorded run showed that it could then lack a reading altogether: the reading moved after the records were taken, and before
the empty feeder was read. That feeder is now finished first. A reading that moves just afterwards is in the copy twice, until the next pull.

Another recorded run had 2 stale copies in 412 pulls. A correction was deleted after the record was taken, so the scan found nothing, and the copy kept the value from before both.
The simulator had passed over any point that its two exports differed on, and no longer does.
A pull now asks again after its reads. Clearing every box before sending it would spare that call, but would put deletions in every pull. A blurred delete cannot follow the points, so that pull fails.

An export that is cut short has given some points of a range that it has not finished. If it were resumed as if it had given none, it would miss their deletion.
So the cursor takes the range's index at once, and marks the range as unread.

## Checks

`meterlab sim --mirror` pulls between two exports all through a run, with records of 150 and 1,000 bytes as well as the usual size. Nine planted bugs show that it and the stories can fail.
