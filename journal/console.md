# Drawing a tree that no machine knows

The console has to show the tree and its load at 1,000 nodes and 60,000 ranges. No machine
holds either: a node knows its own ranges' links and the top of the tree, and only a range's
leader knows its load. All figures here are from loopback on a shared 32-core machine.

## Options

| option | cost of one refresh | |
|---|---|---|
| Walk all ranges, as `status --ranges` does | 60,000 calls and about 50 MB of JSON (extrapolated from 850 bytes a range) | not built |
| Carry a load histogram up with the summaries | every report grows, whether or not anyone is looking | not built |
| Ask a screenful of neighbours on one level | 61 to 70 calls for 60 ranges | chosen |

A skiplist already has the zoom levels. Level 2 is an ordered list of one range in 256, and
each of those links to three more on each side. So a survey starts at a key, asks outward in
both directions, and stops when the screen is full. On the mock, 56 ranges were 47 KB and took
14 to 29 ms on each of levels 0 to 2, after a first request of 110 to 240 ms that also made the mock's nodes
build their tables.

The price is that a high level is a sample and not a sum. It cannot be trusted to show one hot
range. The page says so, and problems come from the status, which counts every range.

## What went wrong

- **Dead ranges.** The first survey filled gaps with the client's ordinary search, which waits
  3 s for a seat to confirm the range. Eight dead ranges in a row ran it past its 20 s limit.
  It now stops at the first node that names the range, and the same test of three surveys takes 0.3 s.
- **Splits.** On seven real nodes under writes, 4 of 125 surveys did not tile the key space. A range
  can answer and then split, and a neighbour then names the new half. Such a range is now asked
  again. In the next run, with the same load and pauses and 10 s more of splitting, all 134 tiled.
- **No leader looked healthy.** A screenshot of the mock showed a range with a dead leader in the
  healthy colour, because the follower that answered had no problem to report. A range whose leader
  did not answer is now marked, whatever its followers say.

## Summaries or points

The chart does not choose by the window's length, since meters may report each second or each
half hour. It always fetches summaries first, and fetches the points if the counts add up to 1,500
or fewer. That is a second request when zoomed in, and no answer is ever large. From a change of
view to the drawn chart took 35 to 71 ms for a meter's 90 days (772,000 readings), and 54 to 73 ms
for its last hour (five runs each).

## Times are read by the node

The first page read its address with `Date.parse`, and fell back to the last 24 hours on anything
it did not like. `2026-11-31` became 1 December, and a `+` in an offset, which arrives as a space,
became "the last 24 hours". Each was a plausible chart of the wrong time.

| option | |
|---|---|
| Copy the command line's rules into JavaScript | Not built. Two parsers drift apart, and the browser's zone tables are not the node's. |
| Pass the texts on to `/v1/summary` | Not built. The page needs the window's length before it can choose a bucket. |
| Ask the node first, at `/console/window` | Chosen. One more request a view, which touches no range. |

The answer carries the zone's offsets too, so the page's clock is plain addition. That replaced
uPlot's time axis, which gives both autumn hours the same labels. The fields are text and not the
browser's date picker, which cannot hold a bad date from a link for its reader to mend, nor an offset.

## Unfinished buckets

Twenty meters at a steady 1 kW showed "Lowest total 5". Dropping the first and last bucket is not enough:

- Meters that report every 15 minutes, in turn, take 15 minutes to come in. At 10-second buckets that is a ramp of 90.
- Dropping every ramp at the chart's edge would hide an outage that began in the last minutes of the window.

So the page takes the meters' pace from three of them, and asks for a window that is wider by that
much. It trims a ramp only next to time in which no meter reported, and never at the present. The cost is one more
small request. A first rule called a run ended only two buckets before now, which left the cliff in place for one
bucket after a feeder stopped. Trimming every run would draw nothing for a new user's first reading,
so a run with no finished bucket is drawn, and called unfinished.

Whether a channel adds up is taken from its name. Values cannot tell: a voltage and a steady load look alike, and so do a
register and a load on a rising morning. A name that says nothing opens as a spread, which is never wrong.

Checked on five nodes that shared two cores of a busy machine with `meterlab bench` (5,000 meters, 100 queries a second).
For 60 s a browser opened random windows of 10 minutes to 3 days on such a feeder, while one node was paused, then three, and
then one was killed. Of 788 views, 786 showed a total of exactly 20 in every figure, and 2 were stamped partial. The
whole ones took 47 ms at the median and 105 ms at the 99th percentile. That was one run, with buckets of at least 10 s.

## The page for SQL

It calls `POST /v1/sql` like any other client, so it has no rights or limits of its own.

| choice | why |
|---|---|
| The page reads JSON a line at a time, and keeps numbers as their text | `JSON.parse` rounds a `bigint`, and puts a column named `1` first. CSV cannot tell NULL from empty text. |
| It stops reading at 20,000 rows, which ends the statement | An added `LIMIT` would need a parser in the page. |
| A download runs the statement again | The gateway's CSV already guards against formulas, and has all rows. The browser holds the file until it is whole, so a broken answer leaves none. |
| A link does not run its statement | One can take hours. |

The first plot was drawn with no width, since a card hides what is empty, and was mended by the next resize. One run of the test in 20 looked in between. It now checks the first width.
