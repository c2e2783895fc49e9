# Cheap points

At commit f0bd7c9b the loop still put every point into its head, a quiet cluster waited for waves, and a third of a scattered load went on asking files for meters.
[The trail](ordering-trail.md) has its own entry. Shares below are of one 4 s profile of five or six nodes on four crowded cores, where repeats of a timing differ by half.

## Results

Five nodes and their driver on 16 cores of an idle 32-core machine, with a million meters: `meterlab ops district --via line --settle 10s --duration 2s`. Cells are the median and range of six phases, or nine in the first row, from three runs.
The later commit also has other work.

| | f0bd7c9b | after | aim |
|---|---|---|---|
| Median wait at 500 batches of 1,000 a second, ms | 13.9 (11.4 to 17.1) | 5.2 (4.2 to 6.4) | 4 |
| CPU ms for each of those | 6.3 (4.4 to 7.9) | 6.9 (5.5 to 8.2) | |
| Saturated, batches of 1,000: µs a point | 2.5 (1.9 to 2.6) | 2.1 (1.9 to 2.3) | |
| Batches of 10,000: µs a point | 1.5 (1.4 to 1.8) | 1.1 (1.0 to 1.5) | |
| The same: million points a second | 4.6 (4.0 to 5.3) | 8.6 (6.5 to 9.5) | |
| `import` of 7.2 million rows, on all 32 cores: s, three runs | 3.0 (2.7 to 3.9) | 2.6 (2.6 to 2.6) | |

CPU against one-node VictoriaMetrics, in three rounds on the crowded cores. **All three aims are missed.**

| lines | share of its CPU | aim |
|---|---|---|
| District, 1,000 | 1.14, 0.65, 0.84 | 0.4 |
| District, 10,000 | 0.49, 0.53, 0.49 | 0.25 |
| Scattered, 10,000 | 0.48, 0.81, 0.65 | 0.4 |

What is left is spread thin. For district batches of 10,000, parsing takes 23%, sorting and encoding 14%, three heads 13%, and the leader's checks 7%. Flushing, merging and copying take 13%, since so young a cluster is still splitting.
Passing the parser's structs by pointer gained nothing that could be measured, and was taken out. At 500 batches a second, each sync's check of the log files' names takes 4%; it guards against a deleted file, and stays.

## Heads off the loop

| option | |
|---|---|
| Fork and join within a turn | The loop still waits for the largest batch. Not built. |
| Workers report back to the loop | Every read would wait for one more turn, and splits and deletes would have to wait too. Not built. |
| The store lists the batch, and whoever needs it applies it | Chosen. Nothing outside the store can tell, so no protocol changes. |

The loop's share fell from 25% to 11%, with the trail. A range still has one writer. The directory's ranges are fed on the loop, which asks them about new meters.
The list is bounded in points, as if each had the longest name, and beyond that the loop does the work as before.

The simulator feeds late, and that shifted a story of overload: in 2 seeds of 16, both halves of a split chose the same new keeper within 0.3 s. The balancer now sees the moves of its machine's other ranges, and all 16 pass.

## Waves

A first rule kept waves a commit apart on a quiet machine. By itself that took the median from 12.7 to 8.8 ms. Now a machine that uses under 30% of its cores and its loop has no waves while commits take under 3 ms.
Nodes that share cores cannot see that those are full, so slow commits bring the waves back.

## Known meters

A head forgets its series at a start, a move or a delete. Each meter's next reading then cost a page of a file. In a scattered load on 2 million meters that was 39% of the CPU.
A store that is asked for many now reads its files' pairs once. That left 16%, in a run so short that nearly every reading was its meter's first. Cores fell from 3.2 to 1.9, and the p99 from 2,675 to 183 ms (one run each).

A Bloom filter would do only for new meters, since "known" must be exact. Putting the names in the head's table would keep dead meters there. Neither was built.

By calculation, a node with 7.5 million series also lost their names at every flush, as those passed a thirty-second of 8 GiB. They came back within 10 s, so nothing was saved. Names may now borrow from the heads' share. That size was not run.

A collector that has one partition of the meters strides over a head's rows, and each guess waited for memory. Such a walk now goes by hash, where the waits overlap: 174 ns a point against 232 (`BenchmarkSweeps`, one run).

## Lines with no feeder

The hint that spares look-ups had to be earned for each meter at each gateway. Among a million meters the first batches took 332 µs a point, and 66 of 78 timed out, so it hardly ever was.
Now four meters of a large batch stand for all, and a point takes 2.7 to 3.0 µs. Such keys scatter over the ranges, and scattered lines with a feeder took 2.1; district ones took 1.1 to 1.4.
A wrong guess is still turned back by the range, and the next 64 batches that have unknown meters are looked up in full. The price is that the rest of a batch may be saved before one of its points is refused as ambiguous.
Asking first for a streak of full look-ups would make that rarer, but those are what timed out.

One new meter still has its whole piece looked up.

## Import

One goroutine did 63% of the importer's work. Checking for clashes and filling batches now have another, which gained less than that promised. The peer took 1.9 to 3.1 s on the crowded cores, against 2.8 to 4.0.
The next guess was the single write in flight. [Three at once](../experiments/import/three-writes.patch) took 2.8 to 4.7 s there, with no core to spare.

## A second pass

The aims were still missed, so the load was profiled again, with `perf` on five nodes and four shared cores. No function has over 6%.

| share of the CPU, % | district batches of 1,000 | of 10,000 |
|---|---|---|
| Parsing, sorting and encoding | 12 | 25 |
| Three heads, and the leader's checks | 16 | 20 |
| The loop: Raft, envelopes and their sends | 19 | 15 |
| Writing and syncing the log | 12 | 9 |
| The scheduler, and its watchdog's naps | 10 | 6 |

A million meters lie in 50 ranges, so a batch of 1,000 is an entry of its own even at saturation. It then costs five seats a turn each, and 570 allocations of 250 KB in all. The peer does none of that.
Halving it would take waves of 0.1 s or more, which the aim for the wait forbids.

Four builds ran side by side, each on 8 cores of a 32-core machine whose host was busy. Cells are µs a point: the median and range of six runs, in the second round of `meterlab ops district scattered --via line --batch 1000,10000 --duration 2s --rounds 2 --settle 10s`.

| build | district, 1,000 | district, 10,000 | scattered, 1,000 | scattered, 10,000 |
|---|---|---|---|---|
| Before | 2.7 (2.6 to 4.1) | 1.5 (1.4 to 1.9) | 5.4 (4.7 to 8.6) | 2.7 (2.4 to 3.3) |
| Series resolved in steps, and one check of the log's folder | 2.6 (2.4 to 4.4) | 1.5 (1.3 to 1.9) | 5.2 (3.8 to 6.3) | 2.2 (2.1 to 2.5) |
| That, with the whole heap in huge pages | 2.7 (2.5 to 3.1) | 1.5 (1.3 to 2.2) | 5.1 (4.3 to 8.0) | 1.8 (1.6 to 2.0) |
| That, without those but built by a profile | 2.5 (2.4 to 3.8) | 1.5 (1.4 to 2.1) | 5.0 (4.1 to 6.1) | 2.2 (2.1 to 2.4) |

**Series in steps.** A scattered batch was hashed to warm the cache, and then looked up one series at a time, with a second hash and some hopeless guesses. Each step is now taken for 128 readings at once, and its result is used.

**The log's names.** Each sync looked at every live file twice, which took 3.7% of the first profile. It now looks at their folder's time, once that has stood for longer than the file system's clock takes to tick. That gain is too small to show above.

**Huge pages.** An earlier trial found no gain, but had not checked that the kernel gave any. With them a head takes a scattered point in 140 to 250 ns, where it took 220 to 420 (`BenchmarkSweeps`, two runs).
The first version remade the whole heap every 2 s, and so raised the first round of small batches to as much as 10 µs a point. [The second](../experiments/head-layout/huge-pages.patch) tries 16 pages each quarter second, and only of memory that is in use.
It gained nothing in the run below, whose phases may be too short for it, and was taken out. It is worth a long scattered run on real machines.

**A profile-guided build** gained nothing beyond the noise, and would have every build compile the standard library again. It was left out.

**Import** is bound by the goroutine that parses rows: in a traced run it never waited for a write. So three writes in flight gained nothing on an idle machine either (3.0 to 3.3 s, against 3.1 to 3.3; six runs).
Passing a third of the bytes to the next goroutine gained nothing, and splitting cells on the parser's own goroutine lost only a tenth. Only parsing blocks side by side would help, and the parser's checks carry state from row to row.

Three builds then took turns on 16 cores of an idle machine, with phases of 1.5 s. Cells are the median and range of six phases, from three runs. The later builds also have the day's other work, such as that on gathered writes.

| µs a point | 64309f2 | e4d67d42 without huge pages | with them |
|---|---|---|---|
| District, 1,000 | 1.8 (1.6 to 2.9) | 1.8 (1.4 to 2.0) | 1.8 (1.5 to 2.2) |
| District, 10,000 | 1.0 (0.9 to 1.4) | 1.05 (0.95 to 1.4) | 1.1 (0.9 to 1.4) |
| Scattered, 1,000 | 3.8 (3.5 to 4.3) | 3.1 (2.8 to 3.4) | 3.0 (2.6 to 3.6) |
| Scattered, 10,000 | 2.2 (1.9 to 2.3) | 2.0 (1.6 to 2.2) | 2.05 (1.7 to 2.2) |
| Median wait at 500 batches of 1,000 a second, ms | 4.7 (4.1 to 5.3) | | 4.8 (4.1 to 5.4) |

So district lines cost what they did, and **every aim is still missed.** The peer was not in that run.

Not tried: slots that hold the key, which would spare one of a scattered point's three cache misses; and reusing envelopes' buffers, which are 29% of the bytes allocated.
