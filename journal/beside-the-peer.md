# The costs beside the peer

**The problem.** Nearly every target for CPU against one-node VictoriaMetrics was [missed](final-figures.md), and two ratios looked worse than the last release's.
This entry has each such row's profile, its floor, and what was tried. [Performance](figures-before-version-6.md#beside-the-peer) has the results.

**The method.** The machine had no cycle counters, and a load average of 100 to 200, so runs in turn differed by half. Builds that ran *at the same time* agreed far better:
to about 2% for a loop on one core, and 2 to 20% for clusters. "Idle" below means another machine, where eight clusters of five nodes ran side by side, each on four cores with its driver, on seeds 7711 to 7713.
Profiles are of 3 or 4 s of closed loops, by `perf` on all five nodes. Their folders were in memory, so they understate syncs.

## No regression

| idle | abbebab | d46c6303 |
|---|---|---|
| District batches of 1,000: µs a line, in the first round; in the second | 3.5 to 5.4; 2.5 to 3.0 | 2.1 to 3.6; 2.2 to 2.6 |
| Of 10,000 | 1.6 to 2.6; 1.4 to 1.8 | 1.1 to 2.3; 1.1 to 1.6 |
| A meter's 90 days: CPU ms | 1.46 to 1.59 | 0.96 to 1.12, with the changes below, none of which is in its path |

What had moved is the peer. Its export of 90 days took 3.4 ms when the targets were set, and 1.2 to 1.4 with the build and machine used since.
Its lines vary too: 2.2 to 3.4 µs in earlier runs, but mostly 1.2 to 1.8 in 2 s phases on the crowded cores.

## Floors

These are calculated, for five seats and three copies. The measured prices are 14 µs for an exchange of datagrams, 40 for one over TCP, 100 for a sync, 0.3 ns for each byte sent, and 32 µs for a request through net/http.
Decoding takes about 1.5 ns a point. The 0.24 µs for parsing, sorting and storing a line three times is an estimate. "Allowed" is the target times the peer's cost. Both costs are from the runs of fb7c8ea8, but the three rows for a feeder are from later runs of seed 8302.

| row | the floor is made of | floor | allowed | our cost |
|---|---|---|---|---|
| 1,000 district lines, ms | The lines, a request, and five exchanges. Three syncs, if no other batch shares them | 0.5 to 0.8 | 0.9 to 1.4 | 1.8 to 2.9 |
| 10,000 | The same | 2.8 to 3.1 | 5.5 to 7 | 8.6 to 12 |
| 10,000 scattered | That, and 11 cache misses a line at 10 ns, if they overlap well | 4.1 | 10 to 12 | 15 to 17 |
| No feeder, against a district | Its keys scatter, so it costs at least what a scattered batch does | 1.5 times | 2 | 1.3 to 2.9 |
| 90 days, ms | 0.85 MB sent; a call, and two checks of two exchanges | **0.35** | 0.24 to 0.28 | 0.97 to 1.2 |
| A feeder's hour of 250,000 points | 0.27 MB, a call and a check | 0.15 | 0.32 | 0.55 |
| A meter's hour as JSON | A request, 36 kB, a call and a check | 0.11 | 0.13 to 0.15 | 0.25 to 0.30 |
| That feeder's total | Decoding its hour and the one before, 1 ns a point to add up, and two scans | 1.2 | 3.9 | 7.1 |
| Its increase | Decoding three hours, and three scans | 1.6 | 5 to 7 | 47 at dusk |
| Import, s | About 4 CPU-seconds of parsing, encoding and three flushes, on four cores | 1.0 | 1.2 to 1.4 | 2.0 to 2.3 |

So the target for 90 days is below its floor, and those for a JSON hour and for 1,000 lines leave almost nothing for Go's runtime or Raft. The others have room.

## Profiles

| writes, % of the nodes' CPU | district, 1,000 | 10,000 | scattered, 10,000 | no feeder, 1,000 |
|---|---|---|---|---|
| Parsing | 10 | 16 | 10 | 3 |
| Sorting, encoding, and the search for one reading on two feeders | 8 | 14 | 9 | 6 |
| Looking up a sample of the meters, without its checks | | | | 10 |
| The leader's checks | 7 | 9 | 10 | 2 |
| Three heads | 14 | 18 | 25 | 10 |
| The loop: Raft, read checks and peers' messages | 23 | 17 | 22 | 25 |
| Writing the log | 5 | 6 | 7 | 2 |
| HTTP, calls and routing | 18 | 9 | 8 | 19 |
| Go's scheduler and collector | 11 | 8 | 6 | 16 |
| Scrubbing, flushing and copying | 4 | 3 | 2 | 7 |

| reads | 90 days | a feeder's hour | JSON hour | total | increase |
|---|---|---|---|---|---|
| Finding blocks, and their checksums | 30 | 23 | 4 | 17 | 20 |
| Decoding and formatting | | | 9 | 19 | 8 |
| Adding up, and judging registers | | | | 33 | 39 |
| Sending answers | 25 | 17 | 15 | 3 | 3 |
| Read checks, with the loop's turns | 24 | 31 | 20 | 8 | 6 |
| HTTP, calls, and the client's half of the engine | 6 | 7 | 37 | 12 | 15 |
| Go's scheduler and collector | 15 | 22 | 15 | 8 | 9 |

All have the changes below, but for the smaller sample. The Go client's rows leave the nodes half idle, since the driver decodes every point. So their queries share few checks and wake-ups, while the peer's blocks are drained undecoded.

## An increase at dusk

The first profile of an increase had half its time in one function, and cost **3.5 to 4.6 times the peer**, where 1.0 had been reported. The benchmark's readings end at the present, and this run was in the evening.
A solar home's register falls all day, and is soon seen to be no register. Around dusk the window has under 128 of its falls, so each is weighed, against the pace of 256 neighbouring changes.

| CPU ms for an hour of 1,000 meters, least of 20 | at night | at 17:00 | at 18:00 |
|---|---|---|---|
| Before | 3.5 | 48 | 62 |
| Each pace is found once, and not again for the disputes | 3.3 | 28 | 39 |
| That, from a table of rises, with no division, mean or sort unless it can matter | 3.8 | 11 | 12 |

Digests of 14 hours of the day, and the accounts of 20,000 troubled registers, kept their checksums. `pace_test.go` holds the search to its definition.
On the idle machine, a feeder's increase went from 81, 45 and 98 ms to 45, 31 and 51. No function now has over 3%.

Nothing was gained at other hours, or for totals. Nearly half of a keeper's adding up is decoding, and half of that is of the neighbouring hours, for a few readings at their ends.
Blocks that stored those readings would spare it, but that is a new format. [The engine's entry](one-query-engine.md#a-feeders-total-and-increase) has the earlier trials.

## Import

One goroutine parsed every row, since its checks carry state from row to row. These steps came first, timed as CPU seconds for 15 runs of `BenchmarkRead/long`, three times side by side:

| each added to those above | s |
|---|---|
| Before | 4.7 to 5.1 |
| Cells pass between cores as offsets, which are found 64 bytes at a time | 4.0 to 5.0 |
| Names pass once for each run of points | 3.8 to 4.4 |
| Times and names are filled in place. Go copies a struct of over four fields through memory, which had cost more than parsing the time | 2.8 to 4.1 |

Sorting a batch by its runs took that from 5.8% of an import's profile to 1.8. A lock for each point had taken 2.4%, and is gone.
The first version sorted every batch so, and cost live writes 1.5%, because a few meters send two readings.

I had expected those to be enough. They left the parser's goroutine as busy as before, since it now cut the cells. So copies of the reader now **draft** blocks side by side, and the reader adopts a draft if it began from the right state.
A copy gives up at any note or error, so all messages still come from one place. Files with local times, periods, side columns or quotes are not drafted, and gain only the steps above.
A second, leaner parser for usual rows might be faster, but would repeat every rule, and was not built.

On the idle machine six imports took 2.7 to 3.2 s before. After, they took 1.6, 1.7, 1.8, 2.1, 2.4 and **3.3** s.

## Writes

| change | by itself | kept |
|---|---|---|
| A line's point is passed by address | 3 to 9% of parsing | yes |
| Its fixed text is compared as two words | 2 to 8% of parsing. Neither shows in a cluster | yes |
| The filter of meters with no feeder is read 64 words at a time, and only its strangers are written | 6 to 19% of such writes, in the idle machine's second rounds | yes |
| After 16 samples that had only such meters, a sample is one meter and not four | At 100 batches a second, 15 ms each became 7.3 to 8.0, until a gateway has met its meters. Those cores were starved, and writes failed on both sides | yes |
| The search for one reading on two feeders reuses its table, and hashes a run once | 3.6% of a profile became 3.2 | yes |
| [Huge pages](../experiments/head-layout/huge-pages.patch), made in the background | 8 to 13% of scattered writes on the crowded machine, after a dearer first round. Idle, with queries: 2.2 to 2.4 cores against 2.1 to 2.7, and a meter's hour had a p99 of **9 to 14 ms against 7 to 10** | no |
| Huge pages for the whole heap, from the start | 15 to 22% of the same, and nothing for districts. Idle: 2.3 to 2.6 cores, with the usual p99 | no |
| A profile-guided build | Nothing for writes, imports or the Go client, and 6 to 9% of a JSON hour. It takes three CPU-minutes to compile | no |

The smaller sample has a price. A batch that mixes in corrections, straight after 16 that had none, is likelier to be partly saved before an ambiguous point is refused.

## What is left

No remaining step is worth over a tenth, and the targets need a third to four fifths. [Cheap points](cheap-points.md) and [the calm wait](calm-wait.md#cpu) have the earlier trials. These were not built:

- A node could call itself without a socket. That would spare a JSON hour up to a fifth on five nodes, and nearly nothing on fifty.
- The leader walks a batch three times before its head does. One walk would save about 3%.
- Slots that hold their keys would spare a scattered point four of its 11 cache misses, for about half as much memory again.
