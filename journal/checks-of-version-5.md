# Checks of version 5

All ran on one busy machine. A model that wrote none of the fixes made the recorded runs.

| commit | run | result |
|---|---|---|
| 22e6c5d9 | `promisecheck`, seed 7101, 34 faults | Clean |
| f0eb4f40 | `promisecheck --more gateway`, seed 827102, 7 faults | Clean, with 86,108 calls owed service |
| f0eb4f40 | `promisecheck`, seed 827101, 6 faults | **Failed** 8 of 72,056 calls owed service. No loss or wrong answer. |
| f0eb4f40 | Seed 827103, three times, to find the trigger | **Failed** 9 and 8 with deletes, and none without |
| 4e667541 | All 238 bug scripts, on three cores, without their controls | 227 behaved. Two showed known bugs: `init` and an aged cursor. Nine could not tell. |

Four of those nine passed later: two once nginx was installed, one after `status` named former keepers again, and one once it was adapted. Three lacked cores, one Telegraf, and one InfluxDB's JavaScript library.

## The failed calls

Each was a long answer of several feeders, which ended as [refiled](bugs/refiled-reading-in-neither-place.md). That check is new, so this is a regression. It stays, since the bug that it mends gave wrong answers.
By the code, a delete with no end is enough, if its meter reports on another of the query's feeders. The record of changes has the delete's selection, and not the times that it really took.

Passing over a delete that covered both feeders would spare these calls. But a reading that is then sent again could count twice, so that was not built. It has [since been mostly mended](bugs/plain-delete-passes-for-a-refiling.md).

## Leads that nobody has followed

- Totals with silent meters have not been run with mixed programs.
