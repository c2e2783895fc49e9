# Where an idle cluster's time goes

## The problem

At the utility's normal load a node gets seven queries a second, so most queries meet sleeping cores and cold caches. At 50
queries a second the headline queries waited 2 to 4 ms, against a floor of 0.84 and 0.35 ms that came from other hardware.

`experiments/floor` measures that floor here. Medians of six runs on 32-core AMD EPYC virtual machines, in ms:

| | meter, 90 days | feeder's hour, 390,000 points |
|---|---|---|
| back to back | 1.0 to 2.0 | 0.5 to 1.4 |
| one every 20 ms | 1.3 to 2.5, and 1.65 to 1.67 in four | 0.95 to 1.4, and 0.95 to 1.1 in five |

So half of the gap was the hardware and the idleness.

## One query, step by step

Timers put into a copy of the client and the server gave these medians for a meter's 90 days (611 KB), in µs. The machine was shared,
with five nodes on four cores and the driver on two. The steps overlap a little, and the starred one is a remainder.

| step | before | after |
|---|---|---|
| The driver wakes late | 170 | 180 |
| The client routes and sends | 150 | 160 |
| The read check | 340 | |
| Opening the meter's files, and the first frame | 300 | beside the check |
| Sending that frame | 120 | |
| Two more wake-ups, receiving and verifying\* | 460 | |
| **First point, from the call** | **1,370 to 1,540** | **1,150** |
| Decoding, and the benchmark's own checksum (220) | 1,230 | 1,130 |

## What was changed

- **A head start.** A node with at most two scans in progress makes the first frame while the read check is out.
- **Frames grow** from 64 KB on such a node, so that decoding starts sooner. (The timings above had 48 KB.)
- The timer that hedges a read check is set after the questions are sent, since setting it can wake a thread.
- A scan checked its open pages again before every frame, in case a slow reader had let them be dropped from memory. That was
  5% of the server's CPU for this query. It is skipped when the last frame was begun under 2 ms ago.

**Why the head start is safe.** The scan notes the store's applied index, and then its view, before it reads. When the check ends,
the frame is kept only if the store, the index and the view are the same, and the range still covers the keys. The store raises its
index only after applying, so the scan then saw all that one begun now would be sure to see. Otherwise the frame is thrown away
unsent. No clock is involved, and the check itself is unchanged. The simulator gives 70% of ordinary scans a head start, and catches
a planted bug that keeps it regardless.

## Result: a gain on few cores, and none shown on many

Median waits in ms. The second pair of rows alternated on seeds 1 to 3, with the nodes on 8 cores and the driver on 24. That machine
ran nothing else, but its cores waited for their host for 8 to 154 s a run, and for longer in the runs after the change.

| | meter, 90 days | feeder, a past hour |
|---|---|---|
| Six shared cores, before (three runs) | 2.85 to 3.04 | 2.36 to 2.53 |
| the same, after (one run) | 2.49 | 2.31 |
| 32 cores, commit 6182583 | 3.71, 4.06, 3.96 | 2.54, 3.24, 2.26 |
| the same, commit 1c33a07 | 3.71, 4.20, 3.46 | 2.84, 2.88, 2.37 |
| the floor beside those | 1.30, 1.66, 2.49 | 0.95, 1.10, 1.41 |

The target of 1.5 times the floor is missed: on 32 cores it is 1.4 to 2.9 times for the meter and 1.7 to 3.0 for the feeder.
We had expected more cores to help. Our guess, not tested, is that each hand-off then lands on a core that is asleep and cold.

## What stands in the way

- The floor has two wake-ups. A query has at least six in a row: the node, a peer, the node, its handler, the client's reader and
  the caller. The read check's round trip is the price of having no lease.
- Decoding with vector instructions takes about as long as the floor's whole loop, because real blocks have gaps, jitter and tiers
  that one byte a point does not. Its profile is flat, with unpacking the largest item at 14%.
- The slowest 1% of feeder queries are simply the largest feeders, of 1.8 million points. Decoding their ranges on several
  cores would help them, and is not built. Nor is reading the first reply on the caller's own goroutine.
