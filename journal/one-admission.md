# One admission

## The problem

After [one flow control](flow-control.md) and [HTTP under load](http-under-load.md), each layer still shed load by itself. Six nodes on one core, offered twice what they could save over HTTP, saved 47% of it, and 32% at five times.
At three times their reads they served 36%. None of these was normal 4 s later (one run each, at 69229ee). The causes:

- **HTTP's door was a switch.** It stayed open until a crowd had stood for half a second. So hundreds of bodies were parsed, and then timed out in the client's line behind it.
- **A write gave up its place** after its first answers, or after a second. Its later stages, such as registering new meters, then competed with newcomers.
- **Nodes refused different writes,** so scattered batches were each saved in part.
- **Nobody told a node** that a caller had gone.

## The design

[The architecture](../docs/internals/architecture.md#overload) has the rules. The door is now the same window that the client uses, and its pass takes the place of the client's gate.
That deleted the crowd's timer, `QueriesBusy`, `WritesBusy`, and the yield before each read and write. The code still grew, mostly for the shares of tokens and ranges.

| choice | not taken | why |
|---|---|---|
| Priority is age | Earliest deadline | A Go client has 30 s and HTTP 3.5, so one would starve the other. Not built. |
| Ranges share places only in a flood | Always | On paper, a closed loop's workers then pile up in the busiest lane and time out, where one line serves them all. |
| A window for each node, with lanes for ranges | A window for each range | What runs out is a node's cores, and a call may carry many ranges. Not built. |
| Refuse in the handler | Refuse from the socket's first bytes | A refusal cost about 77 µs on a starved core, of which system calls are perhaps 25. It needs a second parser of HTTP, above TLS. So only new connections are refused that way, as below. |

## What each part gained

*Modelled,* unless a row says processes. Rows were measured in order, each on top of those before.

| change | load | before | after |
|---|---|---|---|
| A write holds its place to its end, and its calls are never refused in the client | 20 scattered collectors at twice capacity, of 1,000 | under 500 | 853 to 877 |
| Rare answers weigh more | the same | 853 | 884 |
| A gate may narrow to two writes | the same | 884 | over 900 |
| Narrow at once to what has lately ended | Writes of 100 ms at ten times, of 200 | 80 | over 180 |
| The same for reads; then 32 first places and not 128 | Reads of 100 ms | 0 in some runs | 141; over 180 |
| Refuse a hopeless newcomer before the line is old | Refusals that come at once | under 90% | over 90% |
| Always hold refusals back, and accept connections in turns | Processes: a gateway's reads at twice capacity, with two retries at once | 21%, then 1% | 150% of a closed loop that was not warm |

The collector's pace now counts goroutines' stacks, which took 8% of a flood's profile. That was not measured apart.

## Floods on processes

`meterlab overload flood --via http --nodes 5 --times 2,10`, with five nodes on one core, a gateway on another, and phases of 10 or 11 s. Cells are the percent of the run's best rate that was served, one figure a run.
At "ten times" the driver could offer only 2 to 8 times, except for scattered writes. Writes' best rate is found in the first seconds, before flushes and compaction take their part.

| | idle machine, before shunning: twice | ten times | busy machine, with it: twice | ten times |
|---|---|---|---|---|
| Reads at nodes | 92, 100, *56* | 11, 21, *15* | 100, 100, *96* | 21, 67, *76* |
| District writes at nodes | 49, 100, *53* | 10, 28, *15* | 98, *65* | 44, *33* |
| Scattered writes at nodes | 89, 76, *76* | 20, 31, *13* | 95 | 68 |
| Reads at a gateway | 86, 100, *100* | 100, 77, *59* | 100 | 82 |
| District writes at a gateway | 66, 62, *61* | 56, 46, *38* | 72 | 60 |
| Scattered writes at a gateway | 90, 100, *99* | 78, 66, *66* | 100 | 78 |

In *italics*, senders retry twice at once. The idle machine had 32 cores, and ran six floods at a time; its host held it up in the run with retries. No answer was wrong.

**The first two columns lost leaders** in five of the nine runs at nodes, and up to 48 of 770 writes failed beside reads. New connections took most of the core, at several times the cost of their system calls.
So an address whose refusals are a second behind is now **shunned**: its new connections are refused by their first bytes. Refusals also pass the line that parks a crowd. With both, no leader was lost in any of the busy machine's runs, but they were not repeated on the idle one.
Shunned connections at first pushed out collectors' idle ones, and 25 and 11 writes failed. They are now closed first, and none failed in three runs.

**The aims are missed at ten times, and for recovery.** Without retries, reads were mostly normal within 2 s of the end of twice capacity. Writes took 0.75 to over 5 s. With retries it took at least 3 s, and mostly over 5, since each held refusal brings another try.

## Wrong guesses

- **That held refusals must leave room for connections.** Beyond 1,250 they went out at once. Senders who retried then made about 20,000 requests a second, and the gateway served 28. The only brake on such senders is their wait.
- **That prompt refusals are cheaper,** as they keep no goroutine. At ten times capacity they served 36% of reads where held ones served 53%, and 39% of writes against 37% (one run each).
- **That late writes should narrow their door freely.** A flood of reads made them late, the door narrowed to two, and writes failed. It now stays 32 wide unless writes nearly time out.
- **That a door should not widen while writes are slow.** After an outage all are slow, and its backlog then failed in the model.
- **That lapsing places are enough for an outage.** They were at 110 requests a second. At 2,000, with nine in ten for a range that had no leader, the model failed 932 of 4,000 writes to sound ranges.
  A write or a small read that is overtaken, with no sign of load, now adds a place. None fails. After that, one run each at nodes served 100% of reads, 100% of district writes and 91% of scattered ones at twice capacity, and 67% of reads at ten times.
- **That any wait for a core, and any slow answer, shows load.** Each renewed a place, and narrowed a silent door. But a keeper with no majority takes a second to refuse, and each retry may wait a moment for a core.
  In `meterlab check --seed 7711 --nodes 7 --erase --faults pause-leader,kill-three`, a door that was offered about seven scans a second refused one of a sound range. The record has no widths; the model failed 13 of 20 such requests, even at an elastic door.
  Now only 100 ms at cores counts, and only a slow answer that succeeded. Every class adds places, but only while others wait, or an outage would leave thousands for the next flood. None fails in the model. The floods above were not measured again.
- **That a cold start fails for lack of control alone.** On five nodes that share a core, 16 closed loops saved 80 batches of 1,000 new meters a second at first, and 9 after some 400,000 meters, with failures.
  Flushes, compaction and splits had over a third of a profile just before. They take no turns, so no door can help.

## What is left

- A Go client's tokens do not share a node fairly. Only HTTP's and SQL's do. No token can be given a limit.
- A cancelled write that is already queued at its leader is still saved.
- [Cheap refusals](cheap-refusals.md) later replaced the shunning of new connections, and has floods with TLS.
