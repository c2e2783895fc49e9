# Ready answers on the keeper

## The problem

An outage asks for the last five minutes of one feeder thousands of times a second. Each scan walked every series, and after a bulk load or a
checkpoint it sent a stored hour for the sake of five minutes. The answers were nearly the same, but two things spoil an ordinary cache.
No two `--last 5m` windows are equal. And at the utility's rate, scattered collectors write to a feeder of 1,500 meters about 150 times a second.

## Options

| option | verdict |
|---|---|
| Cache each series' encoded tail | Already there. It spares the encoding, and not the walk. |
| Cache at the gateway, by the range's log index | [Built and measured.](hot-feeder.md) Each gateway fills its own, and any write empties it. |
| Cache whole answers on the keeper, by log index | Not built. Making one costs several plain scans, 150 times a second. |
| **Pages on the keeper, spoiled one by one** | Shipped, as excerpts. |

The protocol already let blocks stick out of a selection, so the keeper can round a window outward and nothing on the wire changes.
The read check needed nothing new either. Applying a write marks its pages before the loop goes on, and no check that needs the write ends sooner.

Past windows get no excerpt. They are mostly sent from files with no copy, and the comparison with the peer is meant to be without result caches.
A window must be asked for four times in a second, since a page costs more to make than to scan. That threshold is an estimate, and was not tuned.

## Results

`go test ./internal/storage/store -bench BusyFeeder`: 1,500 series, 5,800 scans and 150 writes to a second of a moving clock. Four runs on a shared AMD EPYC machine.
The time includes the writes and remaking pages, and leaves out the socket.

| µs a scan | plain | excerpt |
|---|---|---|
| last five minutes, 115 KB | 70 to 159 | 1.9 to 4.2 |
| last hour, 713 KB | 249 to 479 | 3.1 to 5.8 |

On processes, [a feeder's three keepers](hot-feeder.md#results) serve about three times as many `outage` queries. That flatters it somewhat: the benchmark
loads its history as whole blocks, which is a plain scan's worst case, and in life only the first five minutes of each hour look so.

## What it cost

- Wide scans became so cheap that the balancer no longer saw a busy feeder as one that is read whole, and cut it up for load. Its threshold went from half of the range's work to a quarter.
- The first version sampled only a page's first key for the balancer, so a small feeder's load all fell on one meter. An existing test caught that.
- A write to a range that has excerpts is walked twice. Other ranges pay one atomic load.
- A reader that stalls keeps its pages after they have been replaced, beyond the 64 MiB that are counted, as it keeps its files.
- The client still decodes every point, at several times the keeper's cost. Summaries do not use excerpts.

Half of the simulator's runs make an excerpt of every recent window of many meters. A planted bug that skips the marking is caught at seed 10.
