# Segment layout: by time, by series, or in tiers

The two headline reads want opposite orders on disk. One meter for 90 days wants a series' points together. One feeder for
one hour wants an hour's points together. Keys sort by series and then time, so the only freedom is how much time one file spans.

All figures are from a 32-core AMD EPYC virtual machine shared with other work, at a load average of 10 to 40. The same
benchmark varied by up to 1.7 times from run to run. They time the store alone, with no socket.

## Three layouts

The width of a file is an option, so all three run the real code (`go run ./experiments/segment-layout`). One feeder of 1,500
generated meters gets 90 days, 1.16 billion points, hour by hour, with a flush every six hours. Warm is the median of 200
scans. Cold is the median of 11, each after the store's files were closed and dropped from the page cache; the host may still
have cached them.

| | by time: 1 hour a file | by series: one window | tiered |
|---|---|---|---|
| files | 2,160 | 12 | 47 |
| bytes a point | 1.035 | 0.929 | 0.931 |
| times each byte is written | 1.1 | 2.9 | 3.9 |
| CPU to load, ns a point | 21 | 32 | 36 |
| meter, 90 days: warm / cold, ms | 19.2 / 980 | 0.35 / 8.9 | 0.58 / 25 |
| meter, last hour | 0.016 / 1.0 | 0.004 / 1.0 | 0.002 / 0.95 |
| feeder, an hour of the last day | 0.34 / 5.7 | 1.2 / 13 | 0.32 / 3.7 |
| feeder, an hour 45 to 90 days ago | 0.35 / 5.3 | 4.9 / 351 | 4.6 / 390 |

By series looks better here than it is. Its recent hours were still in small unmerged files, by luck of timing; once merged,
they cost what its old hours do.

Tiers won: they are near the best on both headline reads, as long as the feeder's hour is recent. The price is the last row.
An old hour means a seek for each series, and whole blocks of about 1,080 points, so three times the bytes are sent.

## Cold reads: the first version read megabytes a file

The first run left read-ahead to the system, which on this machine reads 8 MB round each fault in a mapping. Now mappings are
marked random, and a cursor announces each stretch of 12 KB or more that it is about to read. Tiered, cold, in ms:

| | system's read-around | explicit advice |
|---|---|---|
| meter, 90 days | 155 | 25 |
| feeder, recent hour | 0.65 | 3.7 |
| feeder, old hour | 96 | 390 |

That is a real trade, and the feeder lost. Advice was kept because it reads only what is asked for: with data larger than
memory, 8 MB a fault would evict everyone else's pages. The calls cost 9% of a warm 90-day scan. Announcing the scattered pages
of an old hour ahead of the cursor is not built. The earlier run's warm figures, on a quieter machine, were 0.42 ms for the
meter and 0.16 ms for the feeder.

## Where warm time goes

`go test -bench ScanFiles ./internal/storage/store`, three runs:

| scan | aim | measured |
|---|---|---|
| meter, 90 days (772,763 points in 17 parts) | 0.15 ms | 0.32 to 0.37 ms; 0.22 at best in other runs |
| feeder, one clock hour (536,677 points in 3 parts) | 0.3 ms | 0.16 to 0.21 ms |
| feeder, an hour across two files (sends both hours) | 0.3 ms | 0.52 to 0.59 ms |
| meter, last hour | a few µs | 1.9 µs |

The 90-day aim is missed. Two thirds of the time is the checksum, which is also the first touch of the bytes. The guess was
that its three short streams defeat the hardware's prefetch, but loading each cache line first gained nothing in four
alternating runs (0.23 to 0.29 ms, against 0.22 to 0.37). Remembering that a page was once sound would remove the cost, and
was rejected: a mapped page can be evicted and come back bad.

Checksums are by page because a block's own does not cover its series name. A second checksum over names and lengths lets
damage be narrowed to one block, so two keepers that are corrupt in the same page can still repair each other.

## When to merge

No one rule fits both "a day sent twice leaves no growth" and "100 corrections do not rewrite 90 days". Within a window:

- **Still being written:** merge about eight layers of one size, so that a load is not rewritten at every flush.
- **Settled:** newer layers merge into one of up to 32 times their size. So repeats waste about 3% at most, and corrections
  stay apart. A window with a layer that [repeats stored points](per-point-costs.md#a-day-sent-again) counts as settled at once.
- **Much read:** scans charge their merging to the files. Once that equals the cost of a merge, it is made.

Age is measured from the median latest time of a flush's series. The greatest time would let one meter that is years ahead
push everything into wide files.

## What random testing found

Three keepers follow the same logs through splits, skips, copies, drops, crashes, full disks and flipped bytes, and each scan
is compared with a map. The test suite runs 38 seeds; `METERLINE_STORE_SEEDS` asks for more.

- **Merging without end.** A file written far from the present is wide. When the present reached it, merging only the layers
  above it gave back as many files as it took. Such a group is now merged whole.
- **A corrupt block under a fresh checksum** (one seed in 600). A page was checked once, but a merge pauses between steps, and
  bytes can go bad meanwhile. Readers now check their page again when they resume, for 10% of a 90-day scan.
- **A deleted file, closed before it was rewritten** (two in 600). The scrub had seen the name was gone, but the cache of
  open files let go of it. The first guess, a half-written output, was wrong. Such files now stay open.

Seven bugs were planted to test the tests. The random runs caught four: no file sync, no folder sync, merging across a hole,
and no clipping. They missed a wrong `since` after a merge, copied history placed under its equals, and the halves of a split
saved apart. Each of those is caught by a test of its own.
