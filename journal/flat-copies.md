# Flat copies

## The problem

In [the whole burst](where-the-time-goes.md) the clients were short of CPU. On one machine, reading copies was 45% of a driver, because every query decoded every series again. The aim was half of the client's CPU.

## The floor

A fifth of one driver's share reads 1.2 million series and 90 million points from copies each second. Writing a point's 16 bytes into the first-level cache takes about 0.3 ns, fetching its four from memory 0.5, and handing a series to the caller 25.
That is 0.1 cores, where blocks took 0.5. All else in the client took 0.45, so **no form of copy can give a half by itself:** the best is 0.58.

## The design

A flat point is one word, with a step of time above a code for its digits. The split between them is chosen for each series. Stamps in milliseconds may need two words, and values that are no decimals take four.
Nothing is summed, so a reader finds its window first and decodes only that, and a write appends in place. Readers hold no lock: each has its own count, and nothing before it ever changes.

Every series keeps its last 36 to 52 points flat. A copy becomes **wide**, or flat throughout, once six reads have gone into its blocks. Widening costs about 5 µs a series and then saves about 1 for each read, so waiting that long at most doubles the best cost.
It waits while fills are under way, and stops at three quarters of the budget. Above seven eighths, the wide copy that is worth least goes back to blocks. So a small client holds nearly as many feeders as before.

`go test ./internal/caller/follow -bench .` goes round 53 feeders. These are ns a series, on a crowded AMD EPYC machine with AVX-512, so trust them to a quarter.

| | five minutes | an hour | a write | bytes for an hour |
|---|---|---|---|---|
| Blocks, as before | 133 to 140 | 960 to 1,100 | 920 to 940 | 570 |
| **The latest points flat** | 90 to 110 | 1,050 to 1,240 | 470 to 530 | 720 |
| **Wide** | 86 to 108 | 380 to 450 | | 2,000 |
| Wide, with each series in one piece | **385** | 450 | | 2,240 |
| That, asking for memory six series ahead | 144 | 350 | | |

**One piece for each series was the first design, and in a whole run it gained nothing.** Five minutes then lie 2 KB apart, and each search waits for a page table and for memory. So the latest points of all series stay together.
Asking ahead was kept for the hours. With the two tiers, its own gain is within the noise.

A scattered batch has a few series of each feeder, and each was sought twice by a galloping search. They are now found by a hash. That took 3 to 5% of a driver before and 4% after, so **it gained nothing that we could measure,** though it is less code.
Its three loads each wait for memory.

## In a burst

Five nodes had two cores, and the driver two, with 2,000 queries a second about 120,000 stricken meters. The nodes were the same build throughout. Cells are three seeds, in turn with cc2dfc6f's driver, from its profiles.

    meterlab bench --meters 200000 --stricken 60 --fleet-history 5m --long-meters 4 --past-feeders 4 --past-hours 1 --mix outage --collectors scattered \
        --check-share 0.02 --settle 3s --warmup 2s --burst-at 1ms --duration 30s --rates 200,201,202,203,204,205 --seed 9121 --pprof PORT

| | before | now, but widening after three reads | ratio |
|---|---|---|---|
| Reading copies, µs a query, from the 19th second | 115, 138, 141 | 64, 72, 71 | 0.50 to 0.56 |
| The whole client, without the benchmark's own work | 259, 299, 303 | 221, 214, 234 | **0.71 to 0.85** |
| The client's CPU-seconds until the burst's fifth second | 3.7, 4.4, 3.7 | 3.6, 4.4, 3.8 | **1** |
| On time in those five | 81, 81, 94% | 77, 85, 84% | |
| Copies, MB | 83 to 92 | 263 to 304 | |

**The half is missed, and the cold seconds are no shorter.** Widening took 5 to 10% of them, which is why it now waits for six reads and not three. They go on fills, as [the runs on 16 servers](where-the-time-goes.md#on-16-servers-again) show.

## What stands in the way

| the driver now | % |
|---|---|
| Reading copies: the loop 6, finding the window 5, noting series and asking ahead 9, the rest 5 | 25 |
| The benchmark's checks, readings and pacing | 20 |
| Waves, and finding each written point's series | 10 |
| Starting a query | 7 |
| Go's scheduler | 7 |
| Writes; sockets' readers; plain answers; writing to copies | 5; 4; 4; 4 |
| The calls behind each `Next`, and waiting | 9 |

No part that is left would give over a twentieth. A short cut past the calls behind `Next` would give about 3% for a second path, and was not built.
A series of 31 points still costs 90 ns where its points cost 25. Only an interface that hands over many series at once would mend that, and callers would have to change.
