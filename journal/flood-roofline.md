# What a flood must cost

## The problem

After [floods of handshakes](handshake-floods.md), a flood over HTTP could still cost leaders, or fail a write with a broken pipe, and we knew neither cause. At ten times capacity, about half was served where the aim is 90%.

## Why a flood cost leaders

We had each node log how late a timer ran, and how long a ready pipe went unnoticed. Timers were mostly milliseconds late, and the pipe up to 1.6 s.
Go takes ready sockets in order, 128 at a time, and asks for more only when it has nothing left to run. So a heartbeat waited behind thousands of requests, while the node's ticks counted that time as its peer's silence.
The earlier runs reported no partner taken for dead, because so short a silence is seldom logged.

Requests, refusals and closings now each pass a **stile**, which parks the crowd after about 10 ms of work until the network has been read.
To show it, 18,000 open connections asked three of five nodes, which shared a busy core, in closed loops for 10 s:

| | runs | longest unread, s | times that a peer was taken for dead | leaders lost |
|---|---|---|---|---|
| Before | 6 | 1.2 to 1.6 | 4 to 21 | 0, 1, 3, 0, 3, 0 |
| Batches by count alone | 3 | up to 2.0, by a probe that overstated it | 0 to 2 | none |
| **Also ended by the clock,** with a second look and longer holds (below) | 3 | up to 0.33 | none | none |

`TestAPeersMessagePassesACrowdOfRequests` fails without the stiles.

Another cause remains, where a flood has ranges split and move. `meterlab overload hot-range --via http --nodes 8` counted one or two lost leaders in three runs of 14, on one busy core.
In the one that we traced, no peer was silent. A follower had word that its leader of 0.14 s did not lead, perhaps a late message from before the hand-over, and was itself elected in 0.05 s.

## Why a write met a broken pipe

Clients repeat a read that meets the closing of its connection, but not a write. The port closed connections in three ways that could meet one. We did not tell which had failed each write.

- One that had never been used was closed after 5 s, and Go's client keeps such spares. They now last as long as idle ones.
- At the limit of connections the longest idle went first, which in a flood is a collector's. Writers' now keep an eighth of the limit.
- One whose request had arrived, and was still unread, counted as idle.

A steady flood of TLS connections could also fill the kernel's backlog without making a long line of handshakes, so a collector elsewhere timed out. Such an address now has its dials ignored too. In one run the slowest write then took 1.0 s.

## The roofline

If a refusal costs r of a request, [at most (1 - 10r) / (1 - r)](cheap-refusals.md#the-limit) is served at ten times. A refusal took about 27 µs, 18 of them in system calls. The flood's small reads take 500 µs at a gateway, and 1,000 at nodes.
So with nothing but those calls, **answering everything leaves a gateway 66%, and nodes 84%.** A new connection costs five more refusals, and with TLS dozens. A `daily` query is five times dearer, and would allow 90%.

Not answering costs nothing, but an HTTP/1.1 sender then opens a connection for each request. To stop that too, the kernel must ignore its address. We [built both](../experiments/http-refusals/withholding.patch), on a draft.
Cells are the percent served at ten times, and the multiple that the driver could then offer, in one or two runs of 12 s:

| | nodes | with TLS | a gateway | with TLS | district lines |
|---|---|---|---|---|---|
| Before | 16, 65 (9 to 10) | 42, 52 (10) | 30, 46 (5 to 9) | 23, 28 (9 to 10) | 30, 54 (8 to 10) |
| **Answer promptly those who open connections** | 84, 100 (10) | 86, 100 (10) | 70, 59 (6 to 9) | 55, 59 (8) | 43, 80 (7 to 10) |
| Answer only 3,500 a second | 91 (4.8) | 86 (5.5) | 47 (3.3) | 89 (2.9) | 44 (6.7) |
| And ignore the address's dials | 100 (5.5) | 100 (6.8) | 100 (3.4) | 87 (3.1) | 49 (5.8) |

The last row nearly meets the aim for reads, and we did not take it. Nothing else at that address could connect for the whole flood, and beside a gateway all users have one address.
It also relies on the driver's giving up beyond 12,000 waiting requests. A sender with no such bound hands each free connection to its oldest request, which has no time left.

## What was kept

- **The port asks the door.** A shunned sender was refused for a guessed time, so its line stayed two seconds long, and many refusals went through net/http. It is now refused exactly while enough of its requests wait. A request that has waited at the stile gets a second look.
- **Reads that name meters are shunned apart from others.** Without that, small reads were refused as often as large ones, and a gateway served 80 to 87% at twice capacity.
- **A crowd's refusals are held longer,** up to 3 s, if it opens no connections.

They were not measured apart from the stiles.

## Results

`experiments/http-refusals/floods.sh` with `--times 2,10 --phase 9s`: three runs of each build in turn, on a machine that ran nothing else but whose host withheld some CPU. Cells are the percent of the run's best rate.
"Now" is the code of 564764e1 on 966258be, which is "before". Two of its floods did not start, as they drew the same port. No answer was wrong.

| | before: twice | ten times | now: twice | ten times | normal after ten times, s: before; now |
|---|---|---|---|---|---|
| Reads at nodes | 100, 100, 100 | 36, 53, 74 | 100, 100, 100 | 75, 48, 24 | 1 to 1.5; 0.75 to 1 |
| With TLS | 100, 100, 100 | 47, 43, 63 | 100, 100 | 88, 31 | 1.25 to over 4.5; 0.75 to over 4.5 |
| Reads at a gateway | 100, 100, 86 | 25, 45, 40 | 100, 100, 100 | 62, 54, 33 | 0.25 to 1.75; **2 to 2.5** |
| With TLS | 100, 100, 84 | 37, 43, 35 | **77, 63, 91** | 59, 42, 42 | 3.5 to 4.25; **over 4.5** |
| District lines at nodes | 84, 100, 66 | 30, 42, 35 | 63, 82 | 31, 37 | 1.5 to 4.25; 3.75 to 4.25 |
| Scattered lines, with TLS | 82, 100, 64 | 25, 39, 30 | 71, 91, 94 | 63, 36, 25 | 2 to over 4.5; 1.25 to 4.25 |

Before, two of 18 floods lost a leader, and now none of 16. No write beside the reads failed in either. **The aims of 90% and 2 s are still missed, and most differences are within the noise.**
A gateway was offered 8 to 10 times before, and now only 4 to 7.

The gateway with TLS served more in every phase: at "ten times", 1,100 to 1,500 a second against 500 to 600. But its closed loops also got 2,500 to 3,100 against 1,200 to 1,800, probably since large reads are now refused first.
So each multiple was a heavier load, and it took 3.75 s or more to be normal even after twice, where it had taken 0.5.

What is lost goes to new connections. Nodes took 800 to 1,800 a second, a gateway 4,000, and with TLS 400 to 500. In local profiles, accepting and closing took a sixth to a third, and refusing unread 8 to 15%.
The driver closes idle connections beyond 256, and opens more at each pause. With TLS, the dials of the first second are still arriving after the flood.

## Wrong guesses

- **That accepting should wait behind refusals,** since each of those frees a connection. The storm went on, and 19 writes failed in three of 12 floods, probably as their new connections waited too long.
- **That batches of 3 ms, with 32 accepts, would fit the sender's spare connections.** There were fewer new ones at a gateway, but 60 writes failed in five of 12 floods.
- **That `TestAFloodOverHTTPIsServedAtCapacity` could do with a fixed number of rounds.** With eight, it usually found 108 to 131%, but failed one run in 20 on busy cores, at 80%.
  With a longer warm-up, and four copies on four busy cores, it failed one in 20 at 89%. So it still adds rounds, up to 30, until their sum reaches 90%.
