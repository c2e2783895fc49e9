# Rollups

**A design. Nothing of it is built, and its sizes are calculated.**

The aim is raw points for 90 days and figures of 15 minutes for seven years, with the same answers and marks, in 0.12 bytes for each raw point.

## What is kept

A rolled series has, for each bucket, what [stored figures](stored-figures.md) and hours have for each hour: the count, least, greatest, first, last and sum, the area, and for a register the readings beside each edge. Breaks are kept whole.
A bucket of readings every 10 s stands for 90, so the target allows it 11 bytes. Stored hours and areas take about 20 for each hour. So the figures must go in columns, through the block codec, with a register's edges as differences. Measure that first.

A series whose figures would be larger than its readings, as with a slow meter, keeps the readings.

| where | for | against |
|---|---|---|
| In the files' leaves, as now, with the blocks dropped | No new keys | Each keeper cuts blocks its own way, and only one order has figures. Nothing commits, so three keepers could differ. |
| In a key space of their own | Simple expiry | Another range holds them, so a delete or a split cannot change both at once. |
| **As reserved channels of the same meter, written through the range's log** | Splits between meters, repairs, deletes, purges, pins, changes and backups treat them as points | Retention needs two horizons, and a cut inside a meter must not part a series from its figures. |

## The job

The leader has a keeper work out one window at a log index, with enough readings on each side for the holds. It proposes the figures with that index.
The range refuses them if a write, a delete or a declaration has touched the window or its margins since, which the [record of changes](changes.md) can tell. The same entry moves the span's rolled mark.
The raw horizon is the earlier of the retention's and that mark, so a stuck job only delays expiry. A silent meter's last readings stay raw, outside the horizon, and its open hold is judged when it reports again.

## What later changes do

| change | outcome |
|---|---|
| A reading or correction before the raw horizon | Refused, as an expired one is now |
| One after it, within the margin of a rolled bucket | The margin's readings are still raw, so the bucket is made again |
| A delete | Takes whole buckets, and is refused by name if it cuts one |
| An exchange or a declaration for rolled times | Recomputed if the edges' readings decide it, and otherwise marked as estimated |
| A switch of feeder | Nothing moves. Each feeder has the figures of its own readings, and the query joins their ends as it does now. |

## What stands in the way

Stored figures may give up, and have the block decoded. Rollups cannot.

- A register is [all or nothing](stored-figures.md#why-the-marks-stay-the-same), since a fall is judged by readings up to a week away. Verdicts on steps must be stored once they can no longer change, and the estimator must be able to go on from them.
- Figures rest on a version of the rules. With the readings gone, old ones must stay in use after a change of rules.
- Summaries that need every value, such as percentiles in SQL, must be refused before the raw horizon.
