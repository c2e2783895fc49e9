# Recovery from an overload

Service should be normal 2 s after an overload, and was after 5 to 11. The local runs here shared a machine whose load was 35 to 140, on cores of their own. **Trust the counts, and only large differences in shares.** No answer was wrong in any.

## The flood

`meterlab overload flood --days 3`, with six nodes on one core and the driver on two. Each line is one run. [The bug](bugs/flood-of-writes-passes-the-gate.md) has the cause.

| build | `--phase`, s | times | % of the peak served | a saved write's median at ten times, s | normal again, s |
|---|---|---|---|---|---|
| 0.6.0 | 12 | 10 | 100 | 3.3 | 5.8 |
| 42f04089 | 12 | 10 | 100 | 3.6 | Not in 6 |
| 0.6.0 | 6 | 2, 5, 10 | 76, 100, 68 | 4.1 | 2.8, then not in 3 |
| 42f04089 | 6 | 2, 5, 10 | 74, 100, 75 | 3.0 | 2.5, then not in 3 |
| Each range's writes are bounded | 10 | 10 | 100 | 1.8 | 4.8 |
| And the gate refuses meanwhile | 10 | 10 | 100 | 1.5 | 2.5 |
| And an express line of only 300 ms, which was dropped | 10 | 10, 2; 5, 10 | 97, 100; 100, 90 | 1.5 | Not in 5, 4.5; 3.5, 4.0 |
| As committed | 6 | 2, 5, 10 | 81, 99, 100 | 1.0 | 2.5, then not in 3 |

The peak is the best phase of the same run, so a run with one multiple says little about it.

## A brief overload

Five nodes share two cores, and 48 other processes spin on those for 8 s. Fifteen clients make 3,000 queries a second, beside 77 scattered batches of 1,000 points. That is half of the script's load, which this machine could not carry at all. One run each.

| build | on time before, % | the first 3 s after: failed, % | from 3 to 9 s: failed, % | from 9 to 16 s: on time, % |
|---|---|---|---|---|
| Before | 48 | 5.4 | 2.9 | 54 |
| [Checks have a class](bugs/checks-of-copies-shut-out-scans.md), with 8 shares | 71; 68 | 8.8; 30.5 | 0.1; 0.8 | 63; 66 |
| And end in turn | 72 | 3.3 | 0.5 | 53 |
| And have 32 shares | 30 | 1.0 | 0.1 | 50 |
| As committed, when the machine was quieter | 99 | 0 | 0 | 98 |

In that last run the cores had room, and 99.5% were on time from 3 s on.

A build with 16 shares for checks beside 64 for writes left writes 69% of the turns, and they lost to queries in the script below. So checks have 8 and writes 96, which is the 82% that they had before. **No run has shown what that last change gains.**

## The three scripts

They ran on a machine of 32 cores that ran nothing else, each on eight. Its host was not idle: *withheld* is how long the machine's cores waited for the host's. Each line is one run. *Unclear* means that the script found its load too much before the trigger.

| shares: writes; checks | scripts at once | withheld, s | a brief overload | a sudden outage | writes beside queries | their controls |
|---|---|---|---|---|---|---|
| 64; 16 | 4 | 436 | Unclear | Unclear | **Failed:** 95% were sent again | All unclear |
| | 4 | 63 | Passed | Passed | **Failed:** 8% | All passed |
| | 4 | 70 | **Failed:** 11% of the queries, and no recovery | Unclear | **Failed:** 29% | Two passed, and one was unclear |
| | 2 | 155 | Unclear | | Unclear | |
| | 2 | 19 | Unclear | | Unclear | |
| | 2 | 0.2 | Passed | | Passed | |
| 96; 8 | 2 | 125 | Passed | History was not loaded in time | The same | |

Two more runs of the last build were cut off by our own limit of 300 s, and gave no figures. The likely cause is that drivers had just begun to read back their own meters too, which made a local run take 140 s in place of about 70. **So no script has passed three times in a row.**
In the three passes of the overload, under 0.5% of the queries failed from 3 to 9 s after it. Nine in ten were on time again after 7, 9 and 11 s.

## What keeps the work going

- **The collectors' backlog.** Eight seconds of batches are sent again, and go first. They took 4 to 7 s to save, which is near what the spare cores allow: in a profile of that time no part had much over a sixth of the CPU.
  Queries wait meanwhile, and the clients then need 2 s to decode them. Only refusing the collectors would end that in 2 s.
- **Where writes alone nearly fill the cores, it does not end.** In a local run, goodput fell from 600 batches a second to 250, while 5,000 repeats a second were refused at the port. Up to half of the writes that were let in ran out of time, and came again.
  Only about half of a node's CPU takes turns, so the shares cannot give writes the rest. We printed each write's times at the door, and found no rule there that tells this from writes which are slow however few. Not mended.
- **A short flood leaves a line** of two thirds of its writes' time, which is then served at full speed. `TestKnownBugTheBacklogOfAShortFloodOutlastsTwoSeconds` shows it.

Nothing was done for the first 10 s of a sudden outage, or for a client that is short of CPU. Over HTTP, one flood at ten times was served at 43% of its peak, as was already known.

On 485 servers, reads of old data were refused with only one keeper asked. By reading, that is [the rule against spilling](bugs/old-queries-spill-to-dearer-keepers.md): one congested answer bars another keeper for 5 s. Going by the share of such answers was not tried.

## Is an outage worse than in 0.6.0?

Jobs `calm` and `outage` of [run.sh](../experiments/figures/run.sh), in turn on an idle machine of 32 cores, for seeds 10601, 10602 and 10603. The second pair ran by `in-turn.sh bin outage 10601 10602 10603`, and had no wrong answer.

| outage | queries that failed | on time, % | server cores | a write's p99, ms |
|---|---|---|---|---|
| 0.6.0 | 0; 8,006; 0 | 93, void; 93, void; 99.6 | | 72, on the third |
| 42f04089 | 35,065; 0; 0 | 79, void; 99.3; 99.9 | A quarter more, on the third | 170, on the third |
| 0.6.0 again | 9,321; 0; 0 | 94.6, void; 99.5, void; 100 | 5.9; 7.0; 6.1 | 212; 162; 84 |
| e0939fe0 | 6,102; 0; 0 | 92.0, void; 99.9; 99.9 | 7.6; 8.1; 7.9 | 169; 102; 105 |

**Queries fare no worse.** Both builds fail some, and only in runs whose driver fell behind. **The cores are a real cost:** 16 to 30% more. A write's median fell from 67, 75 and 45 ms to 20, 30 and 31, and its p99 was not steadily higher.
In the calm job, queries' p99 was alike, a write's median went from 49, 66 and 45 ms to 48, 16 and 15, and the cores from 4.6 to 4.9 to 6.9 to 7.6. That is the likely price of [leaving at once while cores are idle](pacing.md), but we did not profile it.
