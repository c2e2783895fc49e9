# Packets between nodes

A packet costs both ends more than what it carries, and most of a node's packets were to its peers: bare acknowledgements, heartbeats, and read
checks that were hedged after a fixed 2 ms. Twenty one-thread nodes on loopback, with TLS, `--heartbeat 300ms`, and each 50,000 meters and 25 `daily`
queries a second. One run each on a machine with twice as much work as cores, so CPU is left out, and the first row has more hedges than a quiet one would.

| for each node-second | idle: packets | wake-ups | loaded: packets | between peers | log syncs | wake-ups |
|---|---|---|---|---|---|---|
| Before | 148 | 175 | 1,231 | 948 | 38 | 1,100 |
| Datagrams, measured hedges, rest | 51, not yet at rest throughout | 138 | 617 | 364 | 37 | 1,016 |
| And unhurried witnesses | 26 | 66 | 625 | 375 | 27 | 870 |

Under load, 97 asks and as many answers now serve 42 scans. Appends and their acknowledgements are 110 packets, notices of commits 30, and all heartbeats and reports 26.

## Datagrams, or one two-way connection

| | a read check's ask and answer | an append and its answer | prototypes on 28 nodes, from 970 |
|---|---|---|---|
| Two one-way connections | 4 packets | 4 | |
| One two-way connection | 3 | 3, if appends share it with heartbeats | 839 |
| Control as datagrams | 2 | 3 | 661, with small appends as datagrams too |

The last message of an exchange always draws an acknowledgement, so a connection cannot reach the floor. It would also put entries in front of
heartbeats, which [the loop](slow-is-not-dead.md) had just undone. Only datagrams were built in full. Appends stay on TCP, so none overtakes another.

UDP may be filtered from the start, or later. A probe proves the path, and an overdue heartbeat goes by TCP and asks for a new proof, so nothing is spent while all is well.
The opposite case was overlooked. `meterlab check` cut only TCP, the node went on answering heartbeats, it was given a lead, and an owed write failed. Now one message
a second goes by the connection, and datagrams stop unless it is acknowledged. That adds up to a packet a second to a busy link, which the table does not have.

## Beats

Beating every 2 s and probing on demand would have put the client's first wait in front of every failover. Under load bare heartbeats are 12 packets
of 625, so there was little to gain. Nodes therefore slow down only while nobody calls. A write that wakes a resting range whose leader is gone
waits 1.22 s at the median and 1.37 at p90, against 1.06 and 1.22 (simulated, 200 seeds).

With 32 threads each on five busy cores, an idle node of five used 5.5 ms of CPU a second against 10.5 in 0.1.0. With one query a second it used 17 against 14. Idle cores, where threads spin, were not measured.

Waking on any log entry never let a cluster rest, since the first range writes one every 5 s. A seat that rests finds a death late, seemed
to hear more than its leader, and was given the lead. Leaving overdue peers out of that count made it flicker; the leader now waits longer.

## Witnesses

Holding appends back from witnesses would save packets only if several could share one, and a range gets about an entry a second. It would
also leave a dead leader's last entry on two seats, so that reads wait for an election. Putting off only the witnesses' syncs has neither cost.
With a keeper paused a write waits under 25 ms, for the leader to hurry them (simulated).

## Wake-ups for a sync

A blocking system call wakes Go's monitor thread, which then polls every 20 µs. [An io_uring](../experiments/quiet-sync) hides the log's write and sync from it.
On ten loaded nodes, side by side and once, wake-ups fell from 885 to 755 a second, and CPU by 1% against the drivers'. The kernel's own workers probably take up
the rest. That does not pay for 130 lines of unsafe code under every acknowledgement. An earlier prototype gained 19%, but made the write with the thread held, so a stalled disk would stop the node.

## Neighbours

In the balancer's model, with 80 machines, 20 neighbouring ranges had 0.45 of the keepers that chance would give. An outage needs about 0.7.

| price, in mean seats | next ranges looked at | of chance | copies as the cluster fills | as 135 ranges split | median partners |
|---|---|---|---|---|---|
| none | | 0.45 | 720 | 2 | 36 |
| 0.5 | 3 | 0.52 | 850 | 52 | 36 |
| **1.5** | **1** | **0.78** | 1,320 | 400 | 41 |
| 1.5 | 3 | 0.93 | 1,580 | 440 | 41 |
| 4 | 2 | 0.95 | 1,820 | 470 | 44 |

The cheapest that is enough was chosen. It costs a copy of one half after most splits. Such keepers look for a new place four times as often, or a large cluster was slow to come to rest.

## Riders

On 70 one-core servers with scattered writes, each sent 750 to 1,000 envelopes a second, and about 1,100 packets with no load. So we counted envelopes by what they held, [in the simulator](../experiments/gathering):
40 machines, 480 ranges, five waves a second, 2 ms round trips and no readers. One run each, of four seconds, soon after the ranges had spread. Heartbeats alone would be 195 a second, and appends need about 140.

| a second on each machine | all envelopes | appends | control, with notices or acknowledgements | only about a departed node | bare heartbeats | write p50, ms |
|---|---|---|---|---|---|---|
| Before | 570 | 168 | 286 | 42 | 43 | 115 |
| Notices and witnesses' acknowledgements ride | 514 | 175 | 249 | 34 | 42 | 119 |
| And departed nodes are asked less, and pieces are held | 403 | 148 | 203 | 0 | 25 | 143 |

- **Riders.** A message that nobody waits for stays in the post until an envelope goes to its node, for at most 0.2 s. A hurry or a waiting read sends it off. Alone this gained only a tenth, since each prompt envelope had also saved part of a heartbeat.
  The leader's check for lagging followers had to allow for it, or every ride would have drawn a Raft heartbeat.
- **Departed nodes** were a surprise. After each move the leader asked twice a second whether the old node's disk was clean, and the answer is no for five minutes. That was a third of all idle envelopes.
  The node now says when it expects no change, and is asked every 4 s. `purge` and `node leave` can take that much longer.
- **Held pieces.** A leader lets a gatherer's piece wait 1 ms for each partner beyond 16, up to 40 ms, for the others of its beat. It is the rest of the last row, and all of its added wait. Syncs stayed at 20 a second.
  Simulated pieces arrive closer together than real ones, which had 50 to 66 syncs, so real machines should gain more.
- **Probes** of a working datagram path cost three packets a second on every link, 135 with 45 partners (calculated). They are needed that often only where long messages would hide a loss from the heartbeats. Other links now probe every 5 s.

Fewer ranges were not tried. With 60 seats a leader already writes to most of its partners in each wave, so halving the ranges would save far less than half, and would coarsen the balance.
What is left above the heartbeats is appends, TCP's acknowledgement of each, and the keepers' answers.
