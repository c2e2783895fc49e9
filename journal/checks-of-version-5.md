# Checks of version 5

All ran on one busy machine. A model that wrote none of the fixes made the recorded runs.

| commit | run | result |
|---|---|---|
| 22e6c5d9 | `promisecheck`, seed 7101, 34 faults | Clean |
| f0eb4f40 | `promisecheck --more gateway`, seed 827102, 7 faults | Clean, with 86,108 calls owed service |
| f0eb4f40 | `promisecheck`, seed 827101, 6 faults | **Failed** 8 of 72,056 calls owed service. No loss or wrong answer. |
| f0eb4f40 | Seed 827103, three times, to find the trigger | **Failed** 9 and 8 with deletes, and none without |
| 4e667541 | All 238 bug scripts, on three cores, without their controls | 227 behaved. Two showed known bugs: `init` and an aged cursor. Nine could not tell. |
| da8a36c1 | `promisecheck`, seed 7101, on shared cores | **Failed** 1,359 calls owed service, and 162 refusals were slow. No wrong answer. It may have starved, which was not measured. |
| da8a36c1 | [`rollcheck.py`](../experiments/mixed-versions/rollcheck.py) from a8378ce3, seven runs | No loss or wrong answer in 12,548 answers. Six **failed** calls or a restore. |
| 558ca2c0 | `promisecheck`, seeds 827101 and 827103, on idle cores | **Failed** for 12 [needless marks](bugs/total-after-a-blackout-is-estimated.md). All 18,123 calls owed service were served. |
| 558ca2c0 | `promisecheck --more gateway`, seed 827141, no blackout | Clean, with 13,766 calls owed service |
| 558ca2c0 | `rollcheck.py`, seed 909, 27 faults | No wrong answer in 2,135. **Failed:** three backups of version 4 restored readings with two values. |

The runs at 558ca2c0 had a load of 0.15, and so far fewer calls than those at f0eb4f40. They do not show that the failed calls below are gone.

Four of the nine unclear scripts passed later: two once nginx was installed, one after `status` named former keepers again, and one once it was adapted. Three lacked cores, one Telegraf, and one InfluxDB's JavaScript library.

## The failed calls

Each was a long answer of several feeders, which ended as [refiled](bugs/refiled-reading-in-neither-place.md). That check is new, so this is a regression. It stays, since the bug that it mends gave wrong answers.
By the code, a delete with no end is enough, if its meter reports on another of the query's feeders. The record of changes has the delete's selection, and not the times that it really took.

Passing over a delete that covered both feeders would spare these calls. But a reading that is then sent again could count twice, so that was not built. It has [since been mostly mended](bugs/plain-delete-passes-for-a-refiling.md).

## Leads that nobody has followed

- With unique ids and 120,000 meters, batches of moves took over 60 s, and one still failed 25 s after the faults had ended. It has [since been traced](bugs/vast-batch-of-moves-outlasts-its-time.md).
- A `--partial` backup doubled four refiled readings. It is marked, but `loss resent` would probably leave them. That has [since been mended](bugs/partial-backup-doubles-a-refiled-reading.md).
- With undeclared ids, a half-moved meter's increase was 22.8 for 23.7, with `estimated` 0. Its request was not kept.
  A trial of 400 filings against the model of a cluster gave those figures for rows by feeder, if the meter changed feeder three times. The manual [gives those steps to neither feeder](../docs/guide/summaries.md#one-id-on-several-feeders). No increase by meter, and no total, was wrong and unmarked.
- Nobody has aimed at abandoned writes to contended keys across changes of leader (`ordering/ranks.go`).
