# A disk whose reads hung kept the lead

**Found by** a model testing the core, with a FUSE file system.

**How it showed.** One node's reads hung while its syncs went on. With balancing paused, every write to its range got 503 for 30 s, and `status` said healthy.

**Cause.** Only syncs counted towards a stall. And a write's look-up of its meters in the files had no end, and held a core.

**Fix.** The stores count their reads of files, and one that takes over a second is a stall too (`internal/storage/store/hang.go`). Writes then do without their look-ups, and list those meters in the directory again.
A plain time limit on look-ups was rejected: on a starved node it would add work just when there is too much.

**Cost.** Two atomic additions for each read from the disk, and a goroutine for each write with series that the head does not know. Neither was measured.

**What remains.** A query that has gone to such a keeper still waits about a second before it asks another, against the promised 200 ms: 1.03 s in two runs of two.
A keeper whose order suits the scan is not raced while its node answers probes, since that would spread an overload of the disks. So only `leg.relief` helps, after a second.
`TestKnownBugAQueryWaitsASecondAtAKeeperWhoseReadsHang` shows it on a mock cluster.

**What failed.** We raced such a keeper after 200 ms if it had lately been prompt, and another was not congested. That mended the test. But a slow scan of old data among prompt recent ones looks the same.
In the mock, with one scan in twenty taking 256 ms of disk, the races filled the dearer keepers:

| old scans | share of the disks' time | failed queries without races | with them |
|---|---|---|---|
| 138 | 10% | 0 | 12 |
| 345 | 25% | 0 | 133 |
| 690 | 50% | 105 | 395 |

So it was dropped, and `TestSlowScansAmongPromptOnesAreNotRaced` keeps it out. The mock's disks finish scans that were cancelled, which overstates the harm, and may explain the 105.

**Not built.** A keeper could turn a scan away once none of its reads has ended for 150 ms, which a disk that is only queued would seldom show. But throttled disks work in slices of about that length, and so may a disk that is flushing.
Each mistake sends the scan to a keeper that needs 4 to 20 times the disk, as above. It should be measured on capped disks before it is taken.

**Read again.** For its first 200 ms, a client sees the same of a hung read as of the slow one in `TestSlowScansAmongPromptOnesAreNotRaced`. So no change to the client meets both tests, and only the keeper's own refusal, above, is left. It was not built.

**Tests.** `TestADiskWhoseReadsHangGivesUpLeadership` and `TestAWriteDoesWithoutALookUpThatHangs` both failed without the fix. On FUSE, all 29 writes of one run were then acknowledged, and `status` named the disk.
