# Overload

## How we knew

Every queue had a bound, and we took that for protection. Then five one-thread nodes that could serve about 6,000 `daily` queries a
second were offered 12,000. Nothing died, but the median query waited 9 to 14 s, nearly half failed, and so did 46 of 75 writes.
The bounds were on memory: 2,048 scans a node, and 4,096 calls waiting in each client for each node. That is seconds of work. Hedges
and retries then added to it, and writes stood in the same line.

A fault run on ten machines showed the same from another side. After a 93-second blackout, piled-up calls each opened a TLS
connection, clients ran out of files, and the handshakes delayed recovery.

## Options

Only the last was built. The others failed on paper, each on a case that must not be refused.

| signal | why not |
|---|---|
| A small fixed bound on scans | A hundred slow readers, or one range in an election, would fill it and shut out healthy ranges. |
| A bound in the client | It does nothing about three thousand gateways. |
| The time that a read check takes | It also rises when a peer fails, which is when refusing is worst. |
| The wait for a core, from the end of the read check until the scan's goroutine runs | Chosen. Only lack of CPU raises it. |

A node sheds when that wait has been over 4 ms for half a second, and then only scans beyond 32 a core that await their checks.
Writes are never shed for it. A query that has read nothing yet ends after two keepers refuse it; one that has begun goes on, so that
work already done is not thrown away. After a burst of 64, a client opens at most 40 connections a second to a node.

## Result

Single runs on a shared machine, the first two on different commits and under different background load:

| offered, queries a second | served | median wait | writes failed | write p99 |
|---|---|---|---|---|
| 12,000, before | about 5,800, late | 9 s and more | 46 of 75 | endless |
| 10,000, after | 7,100 | 18 to 29 ms | 0 of 80 | 108 ms |
| 5,000, after | 5,000 | 3 to 5 ms | 0 of 80 | 64 ms |

A quiet machine's figures are in [performance](../docs/performance.md).
