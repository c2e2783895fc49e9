# Transport: our own frames, and a connection for each call

A connection for each call later gave way to [sessions](sessions.md).

## The problem

A one-hour meter query is two calls and has 60 µs of server CPU in all. A 90-day
query is a 700 KB reply, which should go from mapped files to the socket uncopied.
Both share a port with each other and with consensus, and we are judged by the
slowest 1% of the small ones. A thousand nodes of 40 peers must fit on one machine.

## What was tried

`experiments/transports` runs five servers, each in its own process:

- **bare**: a read and a write on a socket, with no framing or deadline. The floor.
- **ours**: a pooled connection for each call in flight; one goroutine reads, handles and replies.
- **multiplexed**: one connection and a goroutine a call. It has no flow control or
  cancellation, so a finished version would cost more. Its sender writes each message itself.
- **gRPC** 1.86, with a raw codec, 4 MB windows, large buffers and handler workers.
- **drpc** 1.1.1, with a raw encoding and pooled connections.

Each cell is the median of three alternating runs of 0.5 s, over loopback, with
`GOMAXPROCS=2`. Every run is in `results.txt`. The machine was a shared AMD EPYC
VM with a load average of 6 to 14, and single runs differ by up to two times.
A tiny call is 80 bytes in and 500 out. Times are in µs, and CPU is the server's.

| plain | bare | ours | multiplexed | gRPC | drpc |
|---|---|---|---|---|---|
| tiny call, CPU, 32 callers | 13 | **21** | 25 | 46 | 38 |
| tiny call, CPU, one caller | 76 | **80** | 141 | 188 | 178 |
| the same, median wait | 111 | **112** | 169 | 269 | 187 |
| tiny call, CPU, 1 ms pauses | 141 | **222** | 233 | 306 | 352 |
| 700 KB, CPU | 244 | **259** | 331 | 597 | 1,101 |
| tiny call beside four scans, p99 | 642 | **729** | 2,584 | 1,826 | 3,475 |
| server's KB for an idle connection | 3 | **10** | 7 | 19 | 347 |
| 100-byte messages, thousands a second | 127 | **2,141** | 126 | 598 | 130 |
| sender's ns for one message | 7,563 | **99** | 7,726 | 751 | 7,403 |

| mutual TLS | bare | ours | multiplexed | gRPC | drpc |
|---|---|---|---|---|---|
| tiny call, CPU, 32 callers | 18 | **23** | 32 | 46 | 49 |
| 700 KB, CPU | 888 | **715** | 1,098 | 1,514 | 1,951 |
| tiny call beside four scans, p99 | 2,241 | **1,775** | 4,268 | 1,795 | 5,807 |
| server's KB for an idle connection | 19 | **24** | 23 | 62 | 361 |
| 100-byte messages, thousands a second | 120 | **1,818** | 111 | 544 | 131 |

## The choice

Two calls over gRPC or drpc cost more than the query's whole budget, even on a busy
server. Ours cost 42 µs. Multiplexing comes close on CPU when busy, but a small
reply waits behind large ones in the shared socket, and its tail is 3.5 times ours.
With a connection a call the kernel does flow control and fairness, and we write neither.

Small scans [later got a shared connection](shared-scans.md), which large replies stay out of.

The price is more connections, and a handshake when a burst outgrows the pool. So a
waiting call takes whichever connection is free first, dials are limited to eight
at once, and a dial outlives the call that started it.

**The 60 µs holds only on a busy server.** Here even the bare loop costs 76 µs a
call with one caller, and 141 µs with pauses, which we put down to waking threads
and idle virtual CPUs. Nor did anything reach the 0.16 ms floor for 700 KB: bare took 0.24 ms.

Under TLS ours beats the bare loop on large replies. It collects seven records for
each system call, where `crypto/tls` makes one call a record.

## Peer messages: the hand-off stays

We set out to avoid goroutine hand-offs. But a sender that writes for itself pays
7.7 µs a message, on the node's one loop, and can block. Queueing for a writer costs
0.1 µs and lets messages share a write. These are bursts of 1,000; a lone message
still pays for a wake-up and a write, off the loop.

A node with 40 peers, both lanes and both directions, keeps 2.3 MB of heap and stacks,
or 6.5 MB with TLS (`BenchmarkMeshMemory`: 41 nodes in one process; kernel buffers
not counted). That is 160 sockets a node. A thousand nodes were not run for this entry.

## Cancelling with no second goroutine

While the handler runs, nobody reads the socket. A timer starts a reader if a call
lasts. Server CPU in µs for a tiny call, three runs each:

| the reader starts after | one caller | 1 ms pauses |
|---|---|---|
| 0 | 119, 105, 126 | 286, 226, 234 |
| 5 ms | 98, 86, 89 | 214, 269, 310 |
| 25 ms | 77, 83, 81 | 173, 175, 157 |

The first guess was 5 ms, thinking that a timer is free. At low rates it cost as
much as starting the reader at once. We took 25 ms, although the later run above
(222 µs) shows less gain than this one. A scan could send tens of MB in that time, so
each data frame first peeks at the socket. Starting a scan, cancelling it and seeing
its handler stop takes 0.7 ms, and the connection survives 96 to 99 times in 100
(`BenchmarkCancelScan`). A waiting handler hears after 26 ms.

## Silent peers

Packet filters on the receiver's sockets made 47 partitions, of 0.3 to 14.1 s.
Time from healing to the first message delivered:

| | median | worst |
|---|---|---|
| TCP left alone | 1.9 s | 13.4 s |
| `TCP_USER_TIMEOUT` of 2 s, then fresh dials | 0.44 s | 0.99 s |

Heartbeats of our own would do the same, but would wake idle processes. The option
also drops a connection whose receiver has had a full buffer for 2 s, which is fine
for messages that may be lost. The macOS equivalent compiles and has not been run.

A stale pooled connection cannot be cured by always retrying. If a write's first
attempt was saved and its second gets "not leader", the caller would report
*refused* for saved data. So only reads are repeated, and other calls check first.

## What we got wrong

- A connection that was dialled for a call already cancelled, and never used, counted
  as fresh for ever. After a restart it failed a read. It has a test now.
- Go and curl accepted the node's certificate without an authority key identifier.
  `openssl verify -x509_strict` did not.
- Go listens with Multipath TCP by default, and such a listener takes no packet
  filter. The tests turn it off.
