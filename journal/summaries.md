# Summaries, totals and listings

All timings are from a 32-core machine that other work kept at a load average of 25 to 210. Compare them only with each other.
The totals here are sums of means, which [totals over time](figures.md) replaced.

## One scan, and the one thing that does not carry over

A second call for summaries would have needed its own read check, hedging, resumption and partial answers. So a scan
request names a digest, and the frames keep their covered spans. A summary of a span of keys merges with that of the next
span, so a cut inside a bucket, by a frame, a split or a new keeper, is just one more merge in the client.

What does not carry over is clipping. When the client hears of a split while a call is open, it shortens the leg and drops
the points beyond the new end. A digest cannot be clipped, so that call is dropped and made again. We planted the bug of not
doing so, and the random fault test missed it over 60 seeds. A test written for that order of events counts 251 points for
240 with the bug. Of eight planted bugs the random test caught six; the other miss now has its own test too.

## A mean cannot be taken in parts

A total is a sum of means, so a keeper can add in only the series that it sees whole. The rule is by frame and not by
range: a series that a frame cuts goes out as sums and counts, and the client finishes it. That covers splits and resumed
streams with no further case.

## Meters that change feeder

The same reading may be stored under two feeders, on different machines, and no summary shows it. These were weighed, and
only the last was built.

- Send each bucket's first and last time, and fetch points only where two feeders overlap. It keeps more on the keepers, but
  adds a second round whose answer is from a later moment than the first.
- Fetch blocks for any meter that is on more than one feeder, and summarize the output of the raw merge. It agrees with the
  raw answer by construction, and it is cheaper for the keeper: 0.3 ms to send 90 days, against 1.2 to 1.5 ms to summarize
  them. The price is 0.7 MB on the wire for 0.12 MB, and decoding in the client, for as long as the meter has two feeders on record.

A total over several feeders would count a moved meter's mean twice. Subtracting it afterwards would mix two moments, so the
client lists the meters first, cuts the moved ones out of the spans and reads them by meter. One feeder needs no such round.

## Sums

An exact accumulator would make a sum independent of every cut, but a block's stored summary is already rounded, so it would
mean unpacking every block. Daily buckets, where most blocks lie inside one, take 0.6 to 0.7 ms against 1.2 to 1.5 ms for
hourly ones, where none do. We kept the stored summaries and state the bound. The tests hold every sum to it.

## Speed

The aims are a twentieth of VictoriaMetrics' server time for 90 days by hour, and a tenth for a feeder's total by minute. At 6182583, `meterlab formats`
gave about a sixth and a seventh. Making the digest was 43% and 60% of the nodes' time. Hourly buckets never hold a whole block, so the
blocks' own summaries did not help them at all.

### Without the times

A quarter of the store's time went to writing out times only to search them. Most clocks are a grid with a short list of gaps, so an
edge's place is a division. Jitter matters only if it could carry a reading over an edge, and the widths of its tiers bound it without unpacking.

For 90 days by hour, `Summarize` went from 0.92 / 1.41 ms to 0.52 / 0.99 (best / median). We had hoped for a third: unpacking and
summing the values is 40%, and stays. The first version (one search an edge, always looking at its neighbours) made totals **slower**, 3.1 ms against
2.7, since they have an edge every six points. Equal buckets now advance by a constant stride.

### Stored hours

So no way of unpacking could reach the aim, and we stored the answer. The question was where.

| place | for | against |
|---|---|---|
| In the block | One package changes. | Every raw query sends it, and clients of the earlier format could not decode such blocks. |
| Blocks cut on the hour | No new format. | Blocks of 360 points take 0.97 bytes a point against 0.91, and decode at half the speed. |
| A cache on the keeper | No bytes on disk. | It would flatter a benchmark of 20 meters, and do nothing for 40 million. |
| **After the names in a leaf table** | The leaf's checksum covers it, and earlier programs ignore it. | 0.037 bytes a point. |

Only the last was built. It adds 4% to the generator's mix, 5% to a clean grid and 16% to registers, and 1.5 ns a point to each compaction of old
data. Twenty meters' 90 days took 1.04 bytes a point soon after loading, against 1.01 before and the peer's 1.14. On a clean grid
we were already behind the peer's 0.76, at 0.83 to 0.86.

The page checksums were then the largest part, so the hours also repeat their block's count and times, and a page that they describe in full is left unread.
Its block is fetched and checked only if an edge, the window or a later write falls inside it. Corrections need no case of their own: the merge
decodes whatever overlaps, and what comes out has no hours. Zones on the half hour, and buckets under an hour, still unpack.

### Hours as they are stored

The keeper still unpacked each stored hour of about 10 bytes into a row of 56, and sent 120 KB. We had planned narrower rows, but the profile gave sending only 6% of the nodes' time,
and making the rows 12%. So where every bucket is an hour of UTC, it now sends the stored bytes and the client unpacks them, as with blocks. A series then takes many records,
and an hour that two blocks share is joined by the merge that already served frames and splits.

A stub that only left the work out saved 26% (median of 15 paired turns), which justified building it. The real thing saved 13% in the same busy setting, where the driver's one core was the limit,
and a quarter on a quiet machine (below). The client pays: it unpacks the hours twice, once to check a frame while another keeper can still be asked, and that is a quarter of its time.
A gateway is such a client, so over HTTP the nodes gain nothing. 190,000 rows, over three zones and three windows, were byte for byte as before.

We also counted what is still unpacked. It is mostly the last three days, in blocks of one or three hours, and any history that has not yet left the head. Hours for blocks of three hours
would spare two fifths of those days' points, a few percent of the time, and were not tried.

### Totals

A minute's sum is a difference of running totals over the integers. A series that is one block in the window never becomes rows, and its means are
added to the total four buckets at a time.

| one store, ms, medians on a busy machine | by hour | by day | total of 1,000 meters |
|---|---|---|---|
| 6182583 | 1.70 | 0.79 | 2.70 |
| hours stored, pages still checked; totals from running sums | 0.60 | 0.42 | 2.32 |
| the same, in a later sitting | 0.44 | 0.35 | 1.57 |
| pages left unread; means side by side | 0.30 | 0.26 | 1.48 |

The last gain for totals is within the noise, although adding the means fell from 26% of the digest to 7%.

### Beside the peer

| server CPU, times less than the peer's | by hour | total |
|---|---|---|
| 6182583, eight quiet cores | 6.8, 4.8, 6.4 | 8.6, 6.6, 5.6 |
| hours stored, pages still checked, in turn with those | 16.5, 15.8, 14.7 | 9.4, 9.7, 8.8 |
| all of the above and the cheaper scans made meanwhile, four shared cores, seeds 2 to 4 | 17.2, 16.3, 15.9 | 14.0, 14.4, 12.6 |
| 52afcc0, eight quiet cores, seeds 11 to 13, means of two rounds | 17.9, 18.3, 17.4 | |
| hours sent as stored (205de16, with other work in it too), in turn with those | 20.7, 23.8, 21.9 | |

Both meet their aims, the hourly summary narrowly: one of its six rounds gave 18.9. It takes 0.75 to 0.98 ms, down from 0.92 to 1.20. What is left is opening the meter's
files and reading their tables, about a quarter, and the two read checks, sockets and scheduling that any query by meter pays.

Over HTTP the gateway also writes 2,160 rows of seven numbers, and the ratio is 5 to 6. The peer writes one number a row.

## Time zones

Sending bucket edges would need a closed window, and sending the zone's name would trust every keeper to have the same
zone files. The request carries the zone's offsets for the window instead. The test reads a clock once a minute for a year
in eight zones. Days and shorter buckets need different rules: in Havana midnight comes twice, and must start one day, while in
Berlin two o'clock comes twice, and must start two hours.

## Listings

A listing takes the first block of a name, steps over up to eight more, and then seeks. Twenty feeders of 1,500 meters
each take 0.3 ms, against 7 to 11 ms to walk their 30,000 series; by extrapolation, 27,000 feeders take 0.4 s over the whole
cluster. A seek checks one page of each file that it lands in, and decodes only where blocks overlap.
