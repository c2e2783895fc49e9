# Version 5 is held back

Commit 5e31cea had version 5, a8378ce3's folders as test data, and the rule that a merged row of turns only adds duties. Three of the simulator's checks failed there:

- `TestWritesThatAlsoMeetAStuckRangeFailNoOthers`: a write to the sound range was refused.
- The planted bug "keep a place while waiting for a dead range" was not caught by that story.
- The planted bug "scan beside a debt" was not caught by its seeds.

The causes were not traced. The simulator's routers had just been told the cluster's version, which may only shift the seeds, or may reach a real fault.
No test was changed. The four commits were reverted, so the hidden correction stays open.

## What the fixes cost

`meterlab bench --duration 10s --long-meters 2 --past-feeders 2` ran three times for each commit, in turn, on 32 cores. 04a55706 has version 5 too. These are medians, in ms.

| | a8378ce3 | 04a55706 |
|---|---|---|
| A write | 3.26, 3.41, 4.21 | 3.23, 4.03, 7.20 |
| A meter's 90 days | 2.82, 3.06, 4.26 | 2.79, 3.39, 4.75 |
| A feeder's hour | 6.76, 6.97, 8.10 | 6.66, 7.32, 11.5 |

The host held up both third runs, the later one more. With 20 writes a run, this rules out only a large cost.

## The causes

None lay in version 5, which only moved the simulator's draws.
Two of the failures came from [a bug that one seed had hidden](bugs/hung-calls-use-up-a-writes-time.md).
The third was chance: 12 of 120 seeds catch "scan beside a debt", and none of the first 24 did. The suite now runs 72 of those seeds. All 120 pass without the planted bug.
