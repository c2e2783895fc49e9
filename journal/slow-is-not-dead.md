# Slow is not dead

A peer was dead once the echo of our clock was a second old. So a steady delay of 700 ms saved 0 writes of 40, though Raft
works at that delay, and a busy node lost its leads just when an election cost most. The simulator could not show this: its machines had no CPU.

## Making it fail

Each simulated machine now has one core, a price for each job, packet and byte, and the product's own schedule and admission queue.
Simulating real overload would cost as much as the overload, so the stories make bytes 750 times dearer and shrink the sizes to match.
One range then serves 340 writes a second, and a turn takes about 15 ms, as a real one does.

Nine machines were offered five times that for 10 s. These are simulated means of eight seeds (`BenchmarkOverload`, 39086ea), with parts taken out.
Spread means two leaders and five keepers.

| | saved a second | in the last second | seconds until spread | leaders lost | stories that fail |
|---|---|---|---|---|---|
| Everything | 392 | 516 | 5.8 | 0 | |
| One queue, and no bound on a turn | 335 | 430 | 7.6 | 0 | |
| Liveness by age, and fixed timeouts | 395 | 578 | 6.0 | 0 | steady delay; a node's own stall |
| No rule for full machines | 352 | 463 | 7.1 | 0 | a leader slowed tenfold |
| A busy loop and refusals are no load | 345 | 430 | 9.2 | 0 | the same |
| None of those four | 318 | 317 | 9.6 | 0 | all three |
| No admission | 270 | 404 | 5.8 | 0 | |
| No admission, one queue, and liveness by age | 65 | 4 | never | 18 | steady delay; a node's own stall |

The last row is the old collapse. Either admission or the schedule with the new detector prevents it alone.

A write that begins as its leader is paused waited 1.06 s at the median and 1.37 at p90 before, and 1.06 and 1.22 after (`BenchmarkFailover`, 200 seeds).

On processes, `meterlab overload hot-range` offered one feeder five times its reads, on eight nodes that shared three cores of a very busy machine. In one run
no leader was lost and no partner taken for dead. It had five keepers after 11.3 s, which misses the 10.

## The detector

| tried | result |
|---|---|
| Alive while the echo advances | Holds at any steady delay. But a step to 700 ms stills the echo twice, once for each direction, and leaders fell. |
| Each direction apart: we hear something new, and the peer's `Held` says that it does | Survives the step. With 1 s of patience an idle failover took 1.21 s, since the echo's age had given a head start. |
| The same with 0.9 s | Chosen. |
| Every timeout scaled by the round trip | Elections split their votes, or waited 12 s. Each turn in line now waits two round trips more, up to three turns. |

The guess that round trips would show a leader slowed tenfold was wrong. With control first, it answers in 10 to 40 ms while serving a tenth.
What shows it is a full machine beside idle keepers. Round trips still catch a slow link, or a starved process with no load.

## What else the stories found

- Bulk envelopes counted as heartbeats. Behind a queue of entries they no longer arrived in time, so the two classes made false deaths of their own.
- A new keeper replays the log no faster than the range wrote it. One move took 8 s, and blocked the split meanwhile. A range that fills its
  keepers now splits first, and a learner that lags gets a checkpoint.
- Applying a split fed the whole backlog in one turn, for 0.9 s. It now waits for the feed, and a leader splits only when a majority is ready.
- Reading the log off the loop one message for each acknowledgement caught up at 35 entries a second. The next read now begins as one ends.
- Each passing of the lead began the probes for a split again, so a hot range went from keeper to keeper and never split.
- Four ranges at once chose the idlest machine. They now choose by chance among those with room.
- Raft's bound on uncommitted entries declined the split that would have relieved the range. The bound is now ours, and on points alone.

The worst mistake came out only on starved processes. A busy loop and refusals were first folded into a machine's load, which every range's balancing
follows. That signal comes and goes within seconds, so 190 small ranges made 158 changes of leader and 190 moves in 25 s, and writes failed with no fault on.
The model repeats it: 146 changes of leader in 30 s, and now none. Pressure is now a figure of its own, for ranges that take a fifth of a machine or more.
That costs the overloaded range a second: 366 saved a second and spread in 6.3 s, against 400 and 5.2 (six seeds). The table above is from before.

## What is left

- This has about 600 more lines than what it replaced, and three fewer named constants. Reading the log off the loop is a third of the growth.
- The loop still reads the disk at a start, when a recovering seat replays a split, and for unapplied entries that have left memory.
- Two seconds after a flood all writes are saved, but up to a quarter take over half a second: clients still hold writes from the flood until their deadlines.
- With 20 seeds at each of two loads, one run of 40 saved 85% of one range's capacity over the ten seconds, where the story wants 90%.
