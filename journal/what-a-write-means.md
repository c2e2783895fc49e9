# What a write means

**Decision.** A point with no feeder is looked up, and corrects the reading where it is. HTTP refuses a line with no timestamp.
Bucket names are checked against a cluster setting, which is stored as points and cached on each gateway.

## The problem

Release 0.1.0 answered 204 to all of these. `p,feeder=9,meter=c kw=999 T` and then `p,meter=c kw=1 T` summed to 1000. A line with no
timestamp, sent again after a 503, counted twice. `bucket=staging` overwrote `bucket=raw`. A body that began with a comment and
ended its lines in CR was one long comment.

## No feeder

| option | verdict |
|---|---|
| Refuse every such point | Airtight and free, but `import --meter 4`, and every user who has no feeders, would stop working. |
| Refuse when the leader asks for the directory entry | Free for known pairs, and that is the hole: once a meter is on the empty feeder it is never asked about again, even after it gains a real one. |
| Refuse if the directory shows a feeder | One read. But collectors drop what is refused, and a copy that 0.1.0 stored could never be corrected. |
| Send it to the meter's only or latest feeder | A guess, and wrong just when a meter has moved, which is in an outage. |
| Look the reading up | Chosen. It refuses only a reading that two feeders hold, where either may be a true measurement. |

The other order of arrival, with no feeder first, cannot be mended when writing: it would put a read before every ordinary write.
The empty feeder's copy is then the older, so summaries let the named feeder win. Within one batch the order is known, and one copy is saved.

A write token cannot read, so its client has a node do the lookup, and learns where a reading is but not its value.

The first version made a scan for each meter, and merged only neighbouring numbers. We guessed that would do. It did not, so now one
scan covers all the batch's meters, and is dropped for single scans if it meets 64 times too many entries. Median of six HTTP
writes of 5,000 meters, five nodes on two cores of a busy machine, with 25,000 meters in the directory at most:

| lines | a scan a meter | wide scans |
|---|---|---|
| With a feeder | 8 ms | 10 ms |
| No feeder, consecutive numbers | 17 ms | 15 ms |
| No feeder, scattered numbers | 687 ms | 12 ms |
| No feeder, text ids | 681 ms | 16 ms |
| No feeder, each correcting a reading | 1,202 ms | 27 ms |

The left column is still the price for meters scattered thinly over a huge directory, or corrections that span more than an hour.

Review found a deadlock. A mark of accepted loss fails reads until the data has been sent again, and sending it again now needed reads,
of the directory and of the bucket list. Those reads pass over marks.

## No timestamp

We looked for a way to keep such lines. A hash of the body cannot tell a retry from a steady meter that sends the same line again,
Telegraf may regroup lines between tries, and the retry may reach another node. Telegraf always sends timestamps, so refusing costs
it nothing. `meterline write` still takes them: it stamps once, its own retries take effect once, and if it fails it no longer says that a rerun is safe.

## The wrong unit

We first put the parser's test into `Batch.Add` for everyone. But `precision=s` with timestamp 1 is 10^9 ns, which then "looks like
seconds". Only whoever knows the unit can judge, so the parser and `import` set `TrustTimes`, and share the test in `keys.LikelyUnit`.

The new checks are all off the parser's fast paths. `BenchmarkParse`, best of 12 alternating runs on one core of a busy machine, in ns a point
before and after: plain 62.6 and 62.2, escaped 59.3 and 61.9, no two alike 174 and 177, through the library 696 and 712. Repeats differ by more than that.

A write's parameters first shared the reads' checker. When that began to refuse empty values, so did writes, and Telegraf sends `org=&bucket=`. A test now holds it.

## Where a setting lives

| option | verdict |
|---|---|
| In the root range's state, sent down the tree | No reads at all, but a new log command, a migration of stored state, and no way to read it with certainty. Not built. |
| As points in a key space of its own | Chosen. Replication, repair and the read check come free. The value is the channel, so one point is one whole value, of 512 bytes at most. |

A gateway reads it only when a write names a bucket, at most once in 5 s, or once a second while it refuses that name. By arithmetic
3,000 gateways make 600 small reads a second over three keepers, and 3,000 if every one of them is refusing. If the range is down they keep the last value.

A new cluster with an empty list would be safest, but would turn away Telegraf's version 1 output, which always sends `db=telegraf`. So it takes
the first name. Points have no compare-and-set, and two gateways may be first at once. Each therefore writes a proposal and then reads all
proposals, and a name is adopted only by a gateway that finds it alone. If two cross, both are refused until an admin chooses. What remains:
the first name shares its readings with writes that have no name, and `org` is not checked.

Telegraf, built from its source, kept the batch on our 503 with both outputs. Its version 2 output logs only the status, so the node logs the name.

## Reloading credentials

Checking the token on each call would have refused the calls of peers whose connections were made under the old certificate, and a refusal
ends a write. So a withdrawn token or authority closes its connections, and honest callers dial again.

## Naming what is not saved

A scattered batch meets nearly every range, so one that has stopped failed every batch, and a collector that repeats its oldest delivered nothing newer. The other ranges had saved their parts all along. A 503 now says which lines are left.

| option | verdict |
|---|---|
| A gateway holds the rest, and answers 204 or a status of its own | It would acknowledge what is on no disk, or teach every collector a new status. |
| List what the write still had to do | Each stage holds that in its own way, and one that was overlooked would lose readings. The write instead notes what ranges have confirmed, so an oversight only costs a repeat. |
| Name lines by their own points | Line 1 may give a reading with no feeder, and line 5 correct it under one. If only line 1 went again, it would win. |
| **Name all of a meter's lines in the part that failed** | Chosen. Every rule that joins two points is within one meter. |

Our first version took all that the parser had read for answered. A part that was read and then found no memory was left out, and a sender would have dropped it. A review found that. The count now moves only after the cluster's answer.

A refused line is never named. One that was ambiguous only beside the body's other lines would be stored if it came again without them.
A write whose meaning rests on the rule of ids names all its lines, since that rule is confirmed only at its end.

On nine processes with 2 of 105 ranges stopped, each of three scattered batches of 360 lines got a 503 that named 9. Once the ranges were back, only those went again, and all 1,080 readings were stored.
The 503 still takes its 3 s, so a sender that goes on needs several batches in flight.
