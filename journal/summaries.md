# Summaries, totals and listings

All timings are from a 32-core machine that other work kept at a load average of 25 to 210. Compare them only with each other.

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

## Short buckets

The first version used the block's own `Summarize` everywhere. It never makes floats, so we expected it to win. For a
feeder's hour by minute it did not: with six points a bucket, the five conversions and the copies of each summary
dominated, at about 80 ns a bucket. A total needs only sums and counts, so below 48 points a bucket it decodes and adds.
The 48 is an estimate; only 6 was measured.

| three alternating runs, one store | ms |
|---|---|
| `Summarize` (commit 1b07a7f) | 5.3, 5.1, 4.9 |
| decode and add | 1.4, 1.7, 2.1 |

## The targets were missed

The aims were 0.65 ms of server time for 90 days by hour and 2.3 ms for the total, a twentieth and a tenth of
VictoriaMetrics. In one run side by side, five nodes took 6.3 and 4.6 ms through the Go client, and VictoriaMetrics 19.4 and
15.9 (`avg_over_time` by `query_range`, cache off): about a third, in both.

In the nodes' profile of the hourly query, making the digest is 46%. The rest is read checks, sockets, scheduling and idle
work, paid several times over, since a small cluster cuts one meter into two to four ranges. The raw query costs nearly as much. Within
the store, the time is 25% unpacking values, 26% writing out times, 13% page checksums and 12% reducing. The next step
would be to find bucket edges from a block's list of gaps, without writing out its times. Hourly buckets never hold a
whole block of 2,048 readings, so stored summaries do not help them at all.

## Time zones

Sending bucket edges would need a closed window, and sending the zone's name would trust every keeper to have the same
zone files. The request carries the zone's offsets for the window instead. The test reads a clock once a minute for a year
in eight zones. Days and shorter buckets need different rules: in Havana midnight comes twice, and must start one day, while in
Berlin two o'clock comes twice, and must start two hours.

## Listings

A listing takes the first block of a name, steps over up to eight more, and then seeks. Twenty feeders of 1,500 meters
each take 0.3 ms, against 7 to 11 ms to walk their 30,000 series; by extrapolation, 27,000 feeders take 0.4 s over the whole
cluster. A seek checks one page of each file that it lands in, and decodes only where blocks overlap.
