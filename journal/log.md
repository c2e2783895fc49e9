# The shared log

**Decision.** Raft state goes in our own append-only log (`internal/storage/wal`), not in Pebble. [The format page](../docs/internals/formats/log.md)
has the bytes and rules.

## The problem

A machine has seats in up to several hundred groups, and one `fdatasync` must serve them all, from 40 KB/s to 100 MB/s. Entries are
written once, rarely read, and dropped from the front, but a group with a keeper down may hold them for hours. A thousand nodes must
fit on one test machine. And the seeded simulator has to run the same code, which rules out background goroutines.

## Against Pebble

`experiments/pebblelog/run.sh` drives 200 groups flat out. Each entry comes with a hard state, groups trim in turn, and one group never
does. Pebble is v2.1.7, keyed by (group, index) and trimmed by range deletion. `pebble` has default options; `pebble-tuned` has a 64 MB
memtable, no compression and lazy compaction. `wal-nopad` is ours without padding (below).

| workload | one commit | commits |
|---|---|---|
| quiet | 1 entry of 400 B | 10,000 |
| tiny | 200 of 50 B | 5,000 |
| busy | 100 of 1,000 B | 5,000 |
| bulk | 4 of 256 KiB | 1,000 |

This is the last of four runs, with small fixes to our log between them, on 4 cores of a shared 32-core AMD EPYC virtual machine with ext4 and a load average of 8 to 17. Its
virtual disk syncs in 0.1 to 0.2 ms, and a slower disk would hide much of the latency gap. A commit includes the appends and upkeep.
Bytes written are the kernel's count for the process. Idle figures were taken two seconds after the load, following a forced
collection; about 14 MB of each is the program, which links both.

| workload | engine | CPU µs an entry | commit p50 ms | p99 ms | MB/s | bytes written a byte | disk MB | read group ms | reopen ms | peak RSS MB | idle RSS MB | goroutines | open files |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| quiet | wal | 66.4 | 0.12 | 0.30 | 3.1 | 12.69 | 2.9 | 0.1 | 5 | 23 | 14 | 0 | 4 |
| quiet | wal-nopad | 147.1 | 0.22 | 0.57 | 1.6 | 11.45 | 2.7 | 0.1 | 6 | 22 | 14 | 0 | 4 |
| quiet | pebble | 163.6 | 0.23 | 0.63 | 1.5 | 11.87 | 19.8 | 0.5 | 54 | 28 | 21 | 10 | 9 |
| quiet | pebble-tuned | 189.9 | 0.25 | 0.89 | 1.3 | 11.54 | 369.1 | 0.5 | 57 | 26 | 20 | 10 | 8 |
| tiny | wal | 1.8 | 0.32 | 1.97 | 22.1 | 3.79 | 32.0 | 3.3 | 100 | 63 | 22 | 0 | 8 |
| tiny | wal-nopad | 2.4 | 0.57 | 1.71 | 15.2 | 2.16 | 32.0 | 3.9 | 120 | 62 | 18 | 0 | 8 |
| tiny | pebble | 11.0 | 0.82 | 2.13 | 11.2 | 9.24 | 33.8 | 2.1 | 266 | 45 | 26 | 10 | 10 |
| tiny | pebble-tuned | 8.5 | 1.09 | 2.98 | 8.0 | 3.25 | 322.0 | 3.1 | 1023 | 248 | 202 | 10 | 23 |
| busy | wal | 6.5 | 0.83 | 4.35 | 98.6 | 1.10 | 119.1 | 4.9 | 84 | 48 | 16 | 0 | 9 |
| busy | wal-nopad | 6.0 | 0.77 | 3.05 | 109.0 | 1.10 | 119.1 | 5.2 | 95 | 49 | 16 | 0 | 9 |
| busy | pebble | 33.6 | 0.82 | 4.16 | 63.1 | 4.48 | 115.6 | 8.1 | 99 | 46 | 27 | 10 | 26 |
| busy | pebble-tuned | 19.8 | 0.94 | 2.24 | 99.5 | 2.15 | 381.7 | 7.8 | 326 | 418 | 219 | 10 | 22 |
| bulk | wal | 554.5 | 2.21 | 8.03 | 352.9 | 1.04 | 149.1 | 4.2 | 129 | 82 | 15 | 0 | 7 |
| bulk | wal-nopad | 450.1 | 2.02 | 6.73 | 408.0 | 1.04 | 149.1 | 5.9 | 114 | 83 | 14 | 0 | 7 |
| bulk | pebble | 2982.4 | 3.99 | 13.55 | 215.9 | 3.23 | 139.2 | 6.8 | 47 | 71 | 30 | 10 | 28 |
| bulk | pebble-tuned | 1461.6 | 2.41 | 7.89 | 370.7 | 2.02 | 454.4 | 8.9 | 383 | 411 | 151 | 10 | 57 |

Across the four runs, CPU an entry for `wal` was 66-87 µs (quiet), 1.8-1.9 (tiny), 5.0-6.5 (busy) and 483-725 (bulk). For the better
Pebble setting of each run it was 134-173, 6.1-8.5, 19.8-20.4 and 1,202-1,562. The 99th percentiles are too noisy to rank: ours on
`busy` ran from 1.7 to 4.4 ms.

- Ours takes about 20 to 60% of the CPU of the better Pebble setting and, on large commits, writes each byte about once where Pebble writes it 2 to 4.5 times.
  Sorting entries into tables buys nothing for data that is never searched.
- Tuning Pebble narrows that, but preallocates over 300 MB of disk a node and, once loaded, keeps 150 to 220 MB of memory.
- Default Pebble would have fitted: 21 to 30 MB idle and 20 MB of disk when quiet. Memory did not decide this. CPU and the simulator did.
- Pebble wins in places. It reads scattered tiny entries back faster, its defaults reopen faster after `bulk` (we verify every byte)
  and peak lower in memory, and tuned it matched or beat our `bulk` throughput in three runs of four.

An idle log of 200 groups holds 63 KB of heap and 50 KB of disk, and its `Maintain` takes 22 µs (`BenchmarkIdle`).

## Freeing old files

These were weighed on paper; only the last was built.

| option | why not |
|---|---|
| A file a group | One fsync a group |
| Delete a file once every group has trimmed past it | One stuck group, or one tombstone, pins everything written since |
| Clean whichever file has most garbage | Less copying, but it can delete the record that cut off an entry and leave the entry, and a lost file looks like a cleaned one |
| Copy live records forward, delete oldest first | Chosen |

Deleting in order means the disk always holds an unbroken stretch of history. Since every record states a fact outright, replay needs no
logic for truncation at all: the last record for an index wins, and if that record is gone then so are all older ones. A group is
either exactly right or visibly short of something. That is also the whole argument for recovery after corruption.

Copying starts when the log is twice its live size. With one stuck group under endless traffic, the worst case, the test sees a peak of
2.25 times the live bytes on disk and 2.00 bytes written for each appended. In the table above, where groups trim, it is 1.04 to 1.10.

A fixed file size is wrong at one end or the other: 64 MB is too much for a thousand idle nodes, and 1 MB means ten thousand open files
for 10 GB. So a file is an eighth of the log, between those two sizes.

## Padding

A sync that grows a file must also record its size. Writing 256 KiB of zeros ahead of small units cut the median commit from
0.17-0.22 ms to 0.12-0.15 ms on `quiet`, and from 0.54-0.61 ms to 0.32 ms on `tiny`. It costs 11% and 75% more bytes written, so writes over
32 KiB go without. Reusing dead files would avoid that cost, but would put old valid frames behind the tail, and was not built.

## Torn tail or corruption

"A valid frame after a bad one means corruption" is wrong, because one write carries several frames and a power loss may keep any of them.
So the first frame of each write says that all before it was synced, and only such a frame is evidence.

After corruption we keep what precedes it and drop the rest. Dropping only the group that was hit would save refetching, but needs to know whose
record the bad bytes were, and would let half of a split outlive the other half's earlier state. The price is that one bad byte, even in a
dead record of a live file, can cost a node most of its seats' logs.

## What went wrong on the way

- **Padding in one write** raised the bytes counted as written from 11 to 221 for each byte logged. The likely cause is that the kernel cached
  the zeros as one large page and counted all of it at each small write. Padding 4 KiB at a time brought it to 12.7.
- **An idle log kept a large dead file after a burst.** The size limit still counted the files that the same sync was about to free.
- **`Maintain` held up the loop for up to 411 ms**, although it was bounded in bytes. Half of that was `append` regrowing a buffer by quarters, and
  much of the rest was one read for each 50-byte entry. With doubling and a limit on records, the longest step of `BenchmarkRelog` was 39 to 44 ms in four runs, and 72 and
  132 ms in two more. That is from the page cache; a cold disk will be slower. Reading on another goroutine is the next step if this shows in query tails.
- **Copying first paused whenever the write queue was long**, which on a saturated disk would have been for ever. It now waits only for its own last step.
- **A keep record pointing ahead** was accepted, and would have had live files deleted. Only a bug could write one; fuzzing found it.

## How it is checked

`TestRandomOperations` runs seeded operations against a plain model, with full disks, failed writes and fsyncs, kills, corrupt bytes and
missing files. Before every call that changes the disk, it cuts the power on a copy and checks what that recovers. It passed 1,000 seeds of 600 steps
(`-seeds 1000`). `TestKilledUnderLoad` kills a real process on a real disk. Real power loss and a really full disk have not been tested.

To see whether the tests notice, we removed 14 safeguards one at a time, and 13 removals failed them. The other was a flag that proved needless, and is gone.

| planted bug | seeds of 40 that caught it |
|---|---|
| No folder sync for a new file | 40 |
| No folder sync, no file sync, no rewrite or no truncation on opening | 37, 35, 23, 19 |
| Files deleted before the unit that frees them is synced | 36 |
| Replay carries on over a break | 33 |
| Every frame claims to follow a sync | 31 |
| A moved entry becomes the last | 31 |
| Dead files that came back are trusted | 28 |
| A group short of a fact is accepted | 15 |
| No closing frame | 11 |
| A new group logs only the fact that changed | 0; three fixed tests caught it |

The rewrite is the least obvious. After a failed `fsync` Linux keeps serving the pages but counts them as clean, so a restart that only synced again would
report entries that the next power loss takes away.
