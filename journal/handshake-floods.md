# Floods of handshakes

## The problem

After [cheap refusals](cheap-refusals.md), writes could still fail beside a flood of reads. With TLS their new connections were closed, and on sixteen machines one gateway refused 74 at its door.
A gateway with TLS also seemed to serve less than before that change.

## Writes at the door

The 74 were all on one machine, which its host throttled. A gateway that was merely overloaded refused none. One that we also stopped for 0.3 s in every 0.4, beside 900 `daily` queries a second as Arrow, showed two causes.

- While handshakes piled up, every door kept a short line. So readers' handshakes got writes refused.
- The writes' door narrowed for any wait for a core, although reads had the cores. At 32 places and half a second each, it could not pass 250 a second.

Now only reads are hurried, and a write's wait counts only for the time that other writes used. Of about 5,000 writes, 1,796, 1,203 and 929 failed at 22b4274. With a draft one did, and at 5b565ac9 none in two runs.
In a model of the second cause alone, 3,335 of 5,000 had failed, and none does. The sixteen machines were not run again.

## Handshakes

Go's HTTP client dials for each request that finds no idle connection, and a failed dial fails its request. A core shakes hands one or two thousand times a second, and the sender dialled up to 10,000 times.
The storm feeds itself: accepting makes refusals late, and dialling takes the sender's own cores. Nothing in a hello says whether a write will follow.

| option | a gateway served, at five and ten times | writes that failed |
|---|---|---|
| One line, newest first, closed after 0.5 s (before) | 17 to 30%, and 38 to 58% in three other runs | 0 to 32 of 420 on kept connections |
| [A line for each address, oldest first](../experiments/http-refusals/handshakes-in-order.patch), closed after 3 s | 18 to 41% | 18 to 29 of 490 |
| The same, accepting 32 at a time in place of 128; then 2 | 35 to 44%; 42 to 69% | None. But the backlog moves to the kernel, where every address waits behind it. With 8, 286 to 319 failed that each opened a connection. |
| A line for each address, newest first (two runs) | 34 to 37% | 2 of 420 |
| **The same, and the kernel ignores the dials of an address with a long line** | 39 to 78% | None, below |

The filter is the only one of these that slows the sender without slowing others. A dropped SYN costs neither side a key, and the dial does not fail. macOS has no such filter, and gets the row above.

Three smaller changes came with it, and were not measured apart. While handshakes pile up, no refusal is held back, and a read's line is 16 long. With TLS, 32 connections are accepted at a time.

## Results

`meterlab overload flood --via http --nodes 5 --load reads --beside 20 --retries 0 --times 5,10`, with five nodes on one core and a gateway on another. Cells are the percent of the run's best rate, one figure a run. No answer was wrong.

A gateway with TLS, in turns on a busy machine, with phases of 6 s. **The regression was real.**

| | five times | really offered | ten times | really offered | writes failed |
|---|---|---|---|---|---|
| 3a4c45de, before cheap refusals | 78, 67, 51 | 2.7 to 4.1 | | | 6, 0, 0 |
| 22b4274 | 19, 28, 17 | 3.1 to 4.7 | 30, 25, 17 | 1.7 to 9.3 | 32, 0, 0 |
| 5b565ac9 | 59, 72, 49 | 5, 5, 2.9 | 51, 42, 61 | 9.9, 10, 3.1 | 0, 0, 0 |

5b565ac9 alone, with phases of 7 s and seven floods at once. The host withheld about a fifth of the CPU. The old build's runs there were lost, since the newer driver could not load its cluster.

| | five times | ten times | writes failed, of 490 |
|---|---|---|---|
| A gateway | 51, 100, 100 | 71, 61, 50 (offered 5.3 to 8.3) | 0, 0, 0 |
| With TLS | 39, 68, 68 | 42, 53, 48 | 0, 0, 0 |
| And a connection for each write, from another address | 55, 76, 78 | 54, 57, 50 | 0, 0, 0 (22b4274: 234 of 420, one run) |
| Or from the flood's own | 51, 78, 65 | 43, 57, 48 | **197, 113, 155** (22b4274: 152 of 420, one run) |
| Nodes | **17**, 100, 79 | 55, 86, 68 | **1**, 0, 0 |
| With TLS | 58, 83, 77 | 50, 77, 47 | 0, 0, 0 |
| And a connection for each write, from another address | 55, 73, 84 | 55, 70, 63 | 0, 0, 0 |

The first run at nodes also counted three lost leaders. Five more on the busy machine lost none, served 18 to 100%, and failed one write, with a broken pipe.
Floods of writes, once each there, served 97% at twice capacity at a gateway and 100% at nodes, and 41 and 44% at about 5.6 times.

## Shedding in a following client

Its first simulator story found that, at 500 queries a second, shedding left too few waits to gauge by. The share swung between none and nine tenths, and queries waited up to 0.75 s.
With a smaller sample while it sheds, they wait 0.45 s. It still swings.

## Wrong guesses

- **That serving handshakes in order, and dropping none, would save the writes.** Most were stale by their turn, and the backlog pushed out established connections.
- **That looking at the network between short turns would end the storm.** It let more connections in, and 23 to 27% were served.

## What is left

- The target of 90% at ten times is missed, and mostly that of 2 s. At 25,000 requests a second, refusals took 62% of a gateway's core, two thirds of that in system calls.
- A write that needs a new connection from the flood's own address often times out.
- Leaders were also lost in three runs of drafts at nodes, one of them without TLS. No partner was taken for dead. We did not find the cause, nor that of the broken pipe.
  That may be a spare connection, which the port closes if it has been silent for its first 5 s. [Both were found later](flood-roofline.md).
