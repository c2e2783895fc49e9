# Small scans share a connection

All calls now share [sessions](sessions.md), which grew out of this.

## The problem

A meter's hour cost 1.4 to 2.2 times the server CPU of one-node VictoriaMetrics. It is two scans, and each had a connection and a
goroutine to itself. With 64 closed loops, counters on five nodes showed for each query 7.0 reads, 4.1 writes, 2.0 peer messages and
3.6 task switches. In the profile, switching and waking tasks took 24%, and Go's monitor thread 11%.

[Transport](transport.md) had turned down multiplexing, because small replies waited behind large ones, and because it needs flow
control and cancellation.

## The design

Only small replies share. A **brief** scan's reply is one frame, cut at about 64 KB. The client reads it at once, whatever its caller is
doing, so there is nothing to control or cancel. If keys are left, it asks for them with an ordinary call. That needed no new logic,
as a scan already resumes by key. The client guesses: the directory, or one meter for at most 26 hours.

- Whatever goes wrong, the call is made again in the ordinary way. So errors, rights and older nodes have one code path.
- The shared connection is one that the pool already had, so a client keeps at most one more for each node that it uses.
- Requests that arrive together enter the loop together. Those whose checks end together are answered by one goroutine and one write.
- While more than four calls are out and the node owes a reply, new ones wait for it, or for 1 ms, and share a write.
- The directory scan goes to the node that the points scan went to, if that keeps both.
- Socket calls bypass Go's scheduler on Linux. They never wait, yet each one woke the monitor, which fell from 11% to 3%.

The read check and the directory are unchanged. The simulator sends brief scans, with frames so small that many are cut.

## Results

| for each query, on a shared machine | before | after | after, 512 loops |
|---|---|---|---|
| reads; writes | 7.0; 4.1 | 2.7; 1.5 | 0.8; 0.5 |
| peer messages | 2.0 | 1.2 | 0.4 |
| task switches | 3.6 | 1.4 | 0.5 |

Server CPU in ms a query, on seeds 1 to 3 in turn, with 64 closed loops, the store on 8 cores and the driver on 24. The machine ran
nothing else, but its cores often waited for their host.

| | commit 6182583 | commit 1c33a07 | VictoriaMetrics 1.150 |
|---|---|---|---|
| meter, one hour | 0.255, 0.202, 0.280 | 0.145, 0.180, 0.160 | 0.139, 0.153, 0.172 |
| meter, one day | 0.295, 0.272, 0.342 | 0.189, 0.186, 0.185 | 0.175, 0.214, 0.202 |
| meter, 90 days | 0.99, 1.04, 1.11 | 1.04, 1.03, 0.89 | 3.47, 4.03, 3.25 |
| feeder, a past hour | 0.83, 0.92, 1.25 | 1.02, 0.91, 1.46 | 13.4, 13.9, 18.1 |

With 512 loops a meter's hour cost 0.144, 0.124 and 0.113 ms there, and the rate stayed near 32,000 a second, which a driver of two
cores exceeds. That points at the client, whose router took one lock about 27 times a query. Commit ca7545f splits that lock; its
effect on 24 cores was not measured. These runs came after it, on a shared machine, with the store on four cores and the driver on two:

| meter, one hour | Meterline | VictoriaMetrics |
|---|---|---|
| 64 loops | 0.070, 0.122, 0.087 | 0.123, 0.107, 0.093 |
| 512 loops | 0.052, 0.076, 0.058 | 0.165 (one earlier run) |

## What did not pay

Each of these is a one-line change. The first two ran three times on seed 1, on the machine above, at commit b6fd1ea.

| | ms a query | |
|---|---|---|
| As built | 0.118, 0.136, 0.152 | |
| Answering on the goroutine that ran the loop | 0.128, 0.143, 0.134 | No clear gain, and a cold read would hold up a peer's messages. |
| The same, and the client never holds a request | 0.147, 0.137, 0.140 | Within the noise. The hold stays because it bounds the writes to a busy node; its gain is not proved. |

We also had the client write at most every 0.6 or 1.5 ms. Peer messages fell from 1.18 a query to 0.96 and 0.80, but single runs
on a shared machine gave 0.145, 0.098 and 0.136 ms. That is too uncertain a gain for a wait that every busy caller would pay.

We had guessed that 64 loops would make waves of about twelve scans. They make three or four, since most queries are in the client
or between nodes at any moment. Sharing also needs a busy client: many quiet ones share only the node's read checks.

## What stands in the way

**A meter's hour** is level with the peer at 64 loops, where the target is half, and 1.4 to 2.4 times cheaper than the peer's best at 512. With 64 loops, task switches, sockets and the scheduler are still
half of the CPU, as each wave wakes two peers. The two scans themselves are a fifth and the loop a seventh. Compaction after the moves
that the load sets off is 6 to 16%. The next step was to [spare most meters the directory](skipping-the-directory.md).

**A meter's 90 days** is 3.3 to 3.9 times cheaper than the peer, where the target is 4. Its profile has sending at 23%, checking
pages at 10%, opening files at 9%, and about 35% in the loop, reads and the scheduler, which two read checks mostly account for.
`sendfile` could spare the kernel's copy (8%), and was not built: beyond loopback every connection has TLS, which cannot use it.
