# Backup

The only online backup was an export, at 50 times the stored size, through one client. The aim: incremental, parallel, at most 1.3 times a stored copy,
right after deletes and retention, and costing the main job under 3%.

## How to know what has changed

Only the last of these was built. The others fell on reasoning, and have no numbers.

| option | why not, or why |
|---|---|
| Copy segment files | Three keepers have different files, compaction rewrites them, splits share them, and deletions lie in the manifest. It would tie backups to a layout that was being changed. |
| Copy what was written since a log index | It reads least. But it must also replay deletes and retention in order, and follow indexes through splits and accepted losses. Any slip brings erased points back, and nothing would notice. |
| Copy the times since the last backup | Misses late readings, corrections and deletes. |
| **Read everything, and store what differs** | Right by construction: a backup is what a scan returned. It needs no state in the cluster, and a resumed backup is only another backup. It costs a full read, at 7 to 10 ns a point. |

Chunking by content, as file backups do, fits badly: every series grows at its end, so every chunk of a short series changes. So a part is cut by time, into bands.
Fingerprints are of points and not of blocks, since compaction recuts blocks. They are sums, so one pass serves all bands.

Bands come from the data and not from a calendar. A day of 15-minute readings is 96 points, which a block's header and key would swell by a quarter.
So a band is closed only when its mean series has 1,024 points, and until then the open one is stored again. It closes where the series that still
report have all reported, with no clock involved.

A resumed backup could have kept its finished parts unread. Then a delete made between the two runs would be missing from a backup that the
operator began after it. So it reads them again, and only saves the storing.

There is no lock. A killed command would leave one behind, and an expiry needs clocks. Names carry the number of the backup that stored them, and the earlier of two gives way.

The S3 library is minio-go, with static keys and a stated region, so it has no chain of credentials to fall back on.

## What it costs the main job

I expected class `Bulk`, a rate of 8 MiB a second, and a rest whenever the gate was congested to be enough. They were not: a closed loop saturates the cores long before a queue
is 25 ms deep, so the rest never came. `admission.Background` now goes by the share of the cores that clients have used.

Five nodes shared one core, so each took its allowance of a core of which it had a fifth. That overstates the cost, by up to five times. `meterlab bench --meters 4000 --aged 6 --mix meter-1d
--saturate --workers 32` ran on two other cores, with `--split-bytes 32MiB`. A first backup was started and killed in turns, and `meterline_scans_total` was read over 1 or 2 s of each. The load average was 40 to 160 on 32 cores.

| design | pairs | scans a second, off and on | loss, and its standard error |
|---|---|---|---|
| Rest when congested (commit 56f59b9) | 12 | 4,176 and 2,265 | 45.4% ± 1.8 |
| A hundredth of the cores, once clients use a quarter | 12 | 3,648 and 3,539 | 1.9% ± 4.4 |
| The same | 70 | 4,371 and 4,034 | 6.4% ± 1.9 |
| **The same, once clients use a tenth** | 50 | 3,590 and 3,509 | 1.8% ± 1.8 |

The slowest 1% could not be resolved to 3% on that machine. These are p99s in ms at `--rate 1500`, with five nodes on two cores, in the order run. A fifth of the default rate stands in for nodes with cores of their own.

| design | no backup | default rate | a fifth of it |
|---|---|---|---|
| A quarter | 7.6, 10.2, 17.6, 9.3 | 61.7, 19.8, 22.1, 14.4 | |
| A tenth | 13.0, 10.7, 39.2, 145 | 19.1, 17.1, 84.8, 182 | 7.2, 28.7, 40.4, 50.1 |

At the default rate every pair is worse. Nodes that share cores each see themselves as nearly idle, so such a cluster should lower `--rate`. It remains to measure this on separate machines.

## Size and speed

The sizes are in [the manual](../docs/operating/backup.md#size-and-speed), and the times among the [earlier figures](earlier-figures.md#backups). The data came from `meterlab bench --meters 4000 --aged 6`, from `--meters 50000 --channels 3 --fleet-history 20m`,
and from random hundredths below 2 for the quarter hours. A stored copy is a third of the nodes' `points/`, soon after loading, so later compaction may shrink it. The first backup at the default rate took 12 s.
The restored cluster's daily counts, least, greatest, first and last values were those of the original.

Two fifths of an unchanged backup's CPU is the fingerprint. A restore costs what ordinary writes do, since it decodes blocks and writes points. That is what rebuilds the directory and fits any size of cluster.

## Reading only what has changed

Reading everything grew with history, to a day or more on a busy fleet with five years. Once ranges had [a record of changes](changes.md), each part's index took a cursor.
The record only says which bands to compare. What is stored is still what a scan returned, and no delete is replayed, which was the fear above. A refused cursor means comparing all.
A fingerprint for each file was the other way, and was not built: files do not end where bands do, and compaction recuts them.

Reading the stored files back still grows with history, so it went to the gateways, which [was a mistake](#who-reads-the-files-back).
The first plan was a pass of its own after all the copying. That was wrong: mending a damaged part of the empty feeder then reads it after the others, and can miss a reading that gets its feeder meanwhile.
So each part is copied, read back and mended as one task.

`experiments/backup-cost/measure.sh` gave these, in ms of CPU for three backups with nothing new. Five nodes and a gateway shared three cores of a busy machine, with 1,000 meters.
The nodes' figures include what they use when idle, 70 to 100 ms a second.

| history | parts | nodes at 22b4274 | nodes now | the same, less idling | gateway |
|---|---|---|---|---|---|
| 2 days, 17 million points | 11 | 372, 376, 443 | 118, 105, 124 | 69 to 83 | 164 to 221 |
| 20 days | 23 | 3,713, 3,443, 3,242 | 223, 315, 233 | 123 to 162 | 1,198 to 1,326 |
| 200 days | 22 | not run | 406, 278, 363 | 50 to 159 | 8,741 to 9,542 |

So the nodes pay about 6 ms for each part, whatever it holds. That doubled while the ranges did, and was level over the next tenfold.
At 20 days, taking the gateway's share for what the nodes would pay, the cursor alone saves about 2.0 s of 3.5, and the gateway 1.2 s more. With no gateway the nodes' cost still grows with history.

Four bugs were planted, and each failed a test: taking the cursor after the reads, keeping one for a partial backup, ending a change a nanosecond early, and passing a part that a gateway found damaged.
By hand, a place that abbebab had begun was continued after an upgrade, through a correction, a refiled reading, a delete and the retention. Each restore equalled an export.

## Who reads the files back

To have gateways read them, a backup sent each its admin token and the place's keys, which may also delete. Gateways run on readers' machines, and announce themselves. We had noted that in the manual, and taken the note for enough.

| option | outcome |
|---|---|
| Give gateways signed links that only read, and soon lapse | Not built. It needs another way for folders, and a backup would still be called sound on a gateway's word. |
| The nodes read everything back | Safe, but at 20 days it costs them 1.2 s where the rest costs 0.2. |
| **The command reads back for 16 nodes at a time, and further nodes for themselves** | It has the keys already. If it is slower than a node, it gives up after one part. |

With 20 days, in 21 parts, the same script gave the nodes 151, 167 and 228 ms, and the command 1,210 to 1,610. So a small cluster keeps the saving. One of hundreds of nodes keeps little of it, and takes no longer than before.

`meterline queries` had the same fault, from before: it sent the admin token to each gateway that the nodes named. The nodes now ask in its place. A test's gateway records all that both commands send it.

A simulator story now backs up through a correction, a split, a blackout, a delete and a restore. It catches two planted bugs: leaving out deletions, and comparing nothing when a cursor is refused.

## Checks

Four bugs were planted. Keeping a band that has lost points, and pruning too much, failed the tests at once. Comparing counts alone, and reusing objects from before the base, passed; each now has a test.
The first test of sizes used values with a period of 251, which compression across blocks all but removed, so it measured only the indexes.

## A restore has its keys to itself

A restore could fill only the keys that have no point. But a range's log does not know its points, witnesses have none, and a delete would need a tombstone.
So it claims keys and times in each range's log, and the range refuses everyone else there. That also makes a second run harmless, and lets it check once that they are empty.

The steps reach the ranges one by one, and a command may die between any two. A range with no mark could be one not yet claimed, one given up, or one finished and since corrected.
So every mark is sealed before any is lifted. A run that finds a sealed mark writes nothing, and one that finds none treats each unmarked range as new.
Each run has a random number, which its writes carry; a later run, a seal or `loss resent` shuts them out, with no clock.

The manifest records each feeder's times and meters, so that the claim can come before the verification. Registering all meters first would spare
the queries of meters that only lie between those of the backup, at the price of another pass.

## Years of history

**Reading back a share.** Reading all back is 560 TB a day at five years. A file's turn comes from a hash of its name and a counter in the manifest, so nothing is kept for each file, and N backups in a row read every one.
Random samples would leave some unread for good. A listing still finds a file that is missing or cut. One in 25 reads 4% and the day's new files, against a target of 5%; that is calculated, and a test checks only the rotation.

**One part on many nodes.** A backup of one large range was restored by one node. Its bands are now dealt out, since they share no key and time.
[A restore](figures-before-version-6.md#imports-and-restores) makes 14.6 million points a second, and the target is 50. It had three of four cores busy, and was not run on more.
A point still costs what a write does, about 200 ns over five nodes: it is decoded, put in a batch, checked by the leader, and encoded by three keepers. So 50 million would take ten cores.
To be rid of that, a log entry must carry finished blocks, and the leader must check their keys and times without decoding them. That is a new kind of entry for every reader of the log, and was not built.

**Both under faults.** The simulator's operator rots every file between sampled backups, amid crashes and interruptions, and restores 800,000 points in two slices, through an interruption and two dead machines.
That lost nothing. Reading the code found [a backup that could fail for ever](bugs/sampled-backup-is-stuck-on-a-rotten-file.md). Of five faults planted by hand, the stories caught a turn that never passes and two ways to skip a band.
The other two do no harm there: a missing file that is trusted is found as the backup finishes, and a part with no extents claims all keys.
A sampled backup inherits its base's extents, so they only grow. Until one reads all, a restore marks more than it must, and a manifest may have the id of an erased meter as a bound.

**Many feeders.** A restore looked at each feeder in turn to see that it was empty, about 24,000 scans for 6,000 feeders. It now looks at their hull, and halves that only where it finds other feeders' points.

**Parquet** takes [404 ns of CPU a point](figures-before-version-6.md#imports-and-restores), where CSV takes 750 and the target is 250. Half is the same cost of a write. The command's half was not profiled.

## Not done

- A change has its whole band read, for all of the part's meters. So corrections that are scattered over all times still have most of it read.
- A restore begins in one range, and spreads only as that splits. Splitting at the backup's bounds first would help a large fleet.
  [Presplitting](presplitting.md) can carry out such a plan, but takes its cuts only from scattered batches. A restore would have to give it the parts' bounds.
- At first every whole restore set the backup's retention. Review found that `--overwrite` into a live cluster, whose retention had since been turned off, so removed 768,000 of 1,536,001 points unasked.
  Now only a cluster that was empty takes settings, and only those that it lacks.
