# The trail of recent writes

## The problem

To keep a late call from undoing a later one, a leader put every series that it wrote into one of two maps. That took 17 to 40% of the CPU of district writes at commit abbebab, and all on the loop.
It also judged too coarsely. The maps had only each series' newest time, so live readings turned back a backfill for as long as it took over 5 s to send. Any delete in the range turned back every write in flight.

## Options

CPU ms for a district batch of 10,000 from the Go client, in three runs of prototypes on abbebab:

| option | ms | |
|---|---|---|
| Two maps | 7.0 to 8.6 | |
| A flat table, prefetched | 5.7 to 6.5 | It still misses the cache for each series. |
| A list of each range's recent batches | 4.6 to 5.0 | Chosen. Noting one is an append. |
| No ordering, which is unsafe | 4.4 to 5.3 | The floor. |

## What was built

A footprint, the hash and times of each series, is made while the batch is validated, off the loop. The loop passes over the steps whose keys or times lie apart, which is nearly all for a district.
For the rest it streams their hashes past a sparse table of the new batch. An index over groups of steps was sketched and not built: on paper it saves 40 ns a point, and only with 64 scattered writers in flight.
A small first attempt that would need over 65,000 comparisons is turned back, since a second call costs less.

The node keeps a million series of footprints and 16 MiB of batches, for all its ranges. What is dropped leaves only times, in stretches of 4 s, which is enough for a backfill to pass live readings.

**Deletes.** The state names no deleted key, on purpose, so the log cannot judge by keys. The leader remembers them, and raises the logged `Since` of a write that shares no meter with the deletes that it missed.
That needs no new format. It compares whole meters, because a delete also bears on the meter's turn, and on the store's word that it is registered. It is only for ordinary writes: a restore or an amendment follows from a read.

## Wrong guesses

- One span of times for each series seemed enough. But a late reading comes with a live one, and the batches between then looked like rivals. Decoding them took 5.3% of all CPU.
  With the last point apart, and values compared as streams, it took 0.5%, and all ordering on the loop 2.5% (one profile each, of district lines in batches of 10,000).
- Four planted bugs went uncaught by the 150 seeds. One had become harmless, and one was replaced. The other two need a call that is over 5 s late, and now have a story.

## A purge beside later deletes

`purge --wait` waited for every delete, also those that came after it. Pinning the indexes in the client was not enough, since a node cannot say which delete its old log files and tainted files are from.
It need not. Once no log or store has the pinned deletes' points, every remnant of them exists already, and files and log positions are numbered in order.
So the client notes each node's numbers in that round, and waits until those have gone. The manifest, which names deletes, counts as part of its stores.

## Left

- A late reading widens its stretch of times. So a slow backfill can still be turned back on a node that writes a million series, and 16 MiB, while it is on its way.
- Deletes and writes of the same keys are served only partly in order of arrival. A delete over HTTP needs tickets of several ranges at once, so a ticket that waited for earlier writes could lose the others.
  So a new ticket waits only for a write that has under half its hold left to wait. The same question asked again gets the standing ticket, and cannot be told from its answer, so that may still lapse at once.
  No ticket can stand through 3 s of such questions, as `TestAFreshConsentStandsAmongManyDeletesOfBusyKeys` asks, while writes wait a second at most.
- A large piece on a slow link is still sent again by a timer. Telling that link from a broken one needs the transport to report progress.
