# Cheaper totals after a switch

**The problem.** In a burst [after a switch](switched-meters.md#totals-and-increases-in-a-burst), totals and increases were 3% of the queries and filled the servers, so that most increases failed. Clients' copies stopped answering too.

## The floor

A stricken feeder has about 1,500 meters. A fifth have left it and a fifth have come, each with four days of readings on its old feeder.
An increase must pass over those days twice, to find falls and then to add up. That is 600 meters of about 50 KB each, since small blocks share their pages with other channels: 10 ms a pass at 3 GB/s.
One meter in ten has panels and runs backwards, so it is judged whole: 2 million points, or 20 ms at 10 ns each. With the window itself **an increase needs about 50 ms, and a total 15.** These are calculated.

## Where the time went

Five nodes held four such feeders, and one client asked for each in turn, with the scans labelled by kind in the profile. The machine's load was 40 to 250, so the same program varied by a third. **Trust the counts, and only large differences in time.**
Every version gave the same hash of each feeder's figures.

| for one increase | at the start | 1 to 4 | 1 to 9 |
|---|---|---|---|
| Calls on the two worst feeders | 598; 181 | 248; 99 | 248; 99 |
| Bytes on the second | 3.7 MB | 2.0 MB | 2.0 MB |
| The keepers' scans, ms | 473 to 523 | 247 | 188 |
| of which stays | 189 to 208 | 83 | 57 |
| courses and edges | 127 to 143 | 18 | 11 |
| totals | 66 to 78 | 71 | 40 |
| ends | 59 to 62 | 53 | 56 |
| The client, ms | 296 to 306 | 289 | 164 |

Checksums alone took 140 ms: about twenty times the feeder's bytes were checked for each query.

| | change | what it gained |
|---|---|---|
| 1 | A meter that is set aside no longer cuts the keepers' sum at its far series. | With 2, all the fall in calls. A switched meter with panels falls a few times on its new feeder, and so is far. |
| 2 | With unique ids, courses and edges are first sought within two hours of the window. Whatever is not found there is read as before. | The row of courses and edges, with 3. It helps edges only if the meters were not dark. |
| 3 | Reads of moved meters over three days go to the keeper by series. A tiled file checks a whole band for each scan. | Alone: stays 208 to 108, and all scans 523 to 354. |
| 4 | The first shared scan of stays is for 256 meters. One that outgrew its room was thrown away. | The bytes |
| 5 | A unique register's readings go to its meter as columns, and not as 40 bytes each. Stays that came whole are not unpacked to be judged. | The client: 289 to 206 |
| 6 | The search keeps one entry for a series, and not one for each stretch. | The client: to 193, within the noise |
| 7 | Cursors are given a digest's meters, and pass over others' pages. Stays and short increases leave a block unread if its stored hours or figures will do. | **Nothing alone.** Cursors ran ahead until their share of the reach was spent, and were all opened again. |
| 8 | That reach is shared by the files' sizes, and sums that go round moved meters go to the keeper by series too. | With 7, totals of the worst feeder: 181 to 33 |
| 9 | The watch for falls unpacks no times once a register has risen. | Not timed alone. Times were 8% of the scans. |

**A total** read the horizon again for every series that began near its window, and the days of all the others between them. It now reads only the days that its first look had not, and only for those series.
Its nodes' CPU went from 125 to 131 ms to 66 to 86.

**One unrelated delete** made an answer of several feeders read everything again, from pins. A meter that the directory lists on just that feeder cannot have been refiled, so such a delete now costs one look-up.
An answer that has lost its pins still fails for any delete, as it began as of one moment: the first version let it through, and a story said so.

## Copies

A keeper refused a copy's check while a debt stood on it, and each switched meter's first write leaves one. Three refusals sent the feeder's queries the plain way, where a scan waits for the same debt at far greater cost.

| option | |
|---|---|
| Answer without the readings that are owed, since they are not acknowledged | The payer may already have dropped or changed their copies elsewhere, so a reader would go back in time. Not built. |
| Refuse as busy, and let the client ask again | Each check meets new debts. An earlier trial had fewer answers on time. |
| **Make the reply, and hold it until the debts that it met are paid** | Chosen, as for [a scan](turns-by-time.md#readers). An earlier trial of this failed on full cores, where debts last. So it holds for only 0.2 s, and then refuses as before. |

## In a burst

Job `switch` has 5,000 queries a second, of which 45 are increases and 89 totals, on six nodes with 16 cores.
The machine ran nothing else. Seeds 101, 102 and 103 strike 5,100, 4,800 and 8,900 meters, and each cell has them in that order. Each pair of rows took turns. No answer was wrong.

| commit | increases that failed, % | totals, % | server cores | answers from copies, thousands |
|---|---|---|---|---|
| b053692f, the start | 43; 0.4; 95 | 18; 0; 32 | 15.0; 15.2; 15.1 | 54; 64; 49 |
| 10842922, with 1 to 6, the total's change and the held checks | 8; 0; 73 | 0; 0; 13 | 13.3; 10.2; 15.3 | 80; 85; 82 |
| 10842922 again | 6; 0; 54 | 0; 0; 7 | 13.8; 10.4; 15.5 | 80; 85; 83 |
| 94afb05a, with all | 0; 0; 59 | 0; 0; 1.4 | 12.5; 9.8; 15.4 | 79; 85; 82 |
| The start again | 41; 25; 90 | 14; 0; 24 | 15.2; 15.5; 15.6 | 55; 60; 54 |
| All, and the search for falls at a change of feeder | 22; 0; 78 | 0; 0; 3.6 | 13.9; 12.5; 15.5 | 80; 85; 83 |

The last four rows were profiled for half of the burst. The driver fell behind in five of the start's six runs, and in three of the other twelve.

- **Copies meet their target of 70%.** There were 87,500 stricken raw queries, and 10,000 others, of which copies may answer about 5,500. So they gave at least 84% of the stricken ones, where they had given 50 to 73%. The held checks were not timed without the rest.
- **The target for totals is met, and that for increases only on the smaller outages.** It was under 5% failed, on half of the CPU. On seed 102 their scans took 5.4 cores in place of 12.2, which had not served them all.
- **The search for falls at a change of feeder,** which mends a wrong figure, reads each switched meter's days once more. That takes 11 to 15% of the nodes' CPU, and seed 101 then misses too.

## What stands in the way

- **The passes over days.** Walking the files is 45% of the scans, and is bound by memory. A keeper could remember what each series' old files amount to, which might gain five times. But a backlog lands among those times, and each digest would need a way back to the blocks. Not built.
- **Increases that run out of time have still used the cores.** In the overloaded run 41% were served on what should have served three quarters. They have since got [a line of their own](bugs/increases-time-out-after-using-the-cores.md).
- Equal queries could share one answer. That would suit this benchmark, whose windows are few, more than it would mend anything. Not built.
- Looking meters up takes a tenth of the nodes' CPU. Here every series begins in the window, so each is looked up twice.
