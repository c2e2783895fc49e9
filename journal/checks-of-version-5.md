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

## The last checks

These ran at 33d23741, unless a row names another commit. Two fixes followed: of `node forget`, and of an exchange on a meter's new feeder.

| run | result |
|---|---|
| 27 recorded fault runs of `final-check`, seed 6300, six at once on 16 cores | 24 were clean. None lost a write. |
| Its `skip-directory` | **Failed:** two estimated rows of one total had [a wandering meter](bugs/wandering-meter-depends-on-the-window.md) twice. |
| Its `throng` | **Failed** 1 of 12,998 owed calls: a listing ended as refiled. |
| Its `doctor` | **Failed:** the checker named one corruption wrongly, and missed one. With seed 914062 it caught all 46. |
| Its `upgrade`, `examples`, `ids`, `changes`, `plans`, `modelcheck`, `storecheck` and `recordcheck` | Clean |
| `meterlab check --erase`, seed 6300, on eight cores | **Failed** 29 of 400,678 owed calls. No loss or wrong answer. |
| The same with seed 910, at 2271a1dc, on four saturated cores | **Failed** 15,347 of 220,534. No loss or wrong answer. |
| `promisecheck` by a model that listed the promises anew, seed 914061 | Clean, with 29,097 owed calls |
| The same with seed 827103, at loads of 1.0 and 1.8 | **Failed** 2 of 46,532 and 1 of 83,850, as refiled. Two excused calls ended so with no refiling that it could find. |
| `all-clocks`, seed 4100, at 437c6ad3 | **Failed** one owed call, as refiled. |
| `rollcheck.py`, seed 909, at 2d263c35 | No wrong answer in 2,127. **Failed:** the backup that a8378ce3's command made restored two readings with two values. |
| All 238 bug scripts, at fe1b8885 | 237 behaved. That of slow syncs lacked cores, and had passed alone on four. |
| 1,100 new seeds of the simulator, at fe1b8885 | Clean |

Not run: `heavy`, `gateway`, `handshakes`, the eleven scale scripts, and `meterlab check --erase` with seed 950.

## After the fixes of exchanges and windows

These ran once each, at 63ff63de, on a busy machine. One fix followed, of `import`'s multipliers.

| run | result |
|---|---|
| `promisecheck` by a model that listed the promises anew, seeds 7472396 to 7472398 | Clean, under light load. It has no increases, exchanges or declared ids, where most of those fixes lie. |
| Its `--doctor`, seed 7472399 | **Failed:** the checker caught all 48 corruptions, but named two wrongly. None of the four runs' 62,410 owed calls failed. |
| `final-check`'s `upgrade`, `examples`, `ids` and `changes`, seed 7400 | Clean |
| `rollcheck.py`, seed 909, 27 faults | No wrong answer in 2,156. **Failed** as before, for the backup that a8378ce3's command made. |
| All 239 bug scripts | 237 behaved, and two could not tell. One lacked Telegraf, and in that of exports after ids per feeder nothing had split. |
| The tests on processes, twice, 20 at once on ten cores | 726 passed. `TestAFloodOverHTTPIsServedAtCapacity` **failed** once, with 89% for 90%. The suite runs it with few others. |

Not run: the scripts' controls, `meterlab check`, and the rest of `final-check`.

## Leads

- With unique ids and 120,000 meters, batches of moves took over 60 s, and one still failed 25 s after the faults had ended. It has [since been traced](bugs/vast-batch-of-moves-outlasts-its-time.md).
- Through a node that had yet to join, `--accept-loss` said that it accepted the loss, and failed. That has [since been mended](bugs/unjoined-node-speaks-for-the-cluster.md).
  One other acceptance stalled for 120 s. That was not reproduced, though [a stall of 48 s](bugs/missing-leaves-out-the-just-dead.md) was.
- Deleted channels' names remain in the logs after `purge`. That has [since been traced](bugs/purged-channels-stay-in-the-logs.md), and is open.
- A restore whose token was revoked hung. That has [since been mended](bugs/revoked-restore-hangs.md).
- A `--partial` backup doubled four refiled readings. It is marked, but `loss resent` would probably leave them. That has [since been mended](bugs/partial-backup-doubles-a-refiled-reading.md).
- With undeclared ids, a half-moved meter's increase was 22.8 for 23.7, with `estimated` 0. Its request was not kept.
  A trial of 400 filings against the model of a cluster gave those figures for rows by feeder, if the meter changed feeder three times. The manual [gives those steps to neither feeder](../docs/guide/summaries.md#one-id-on-several-feeders). No increase by meter, and no total, was wrong and unmarked.
- A mostly feederless meter that was dark the day before its last reading held for about 60 hours, unmarked. That has [since been mended](bugs/dark-day-hides-the-readings-with-no-feeder.md).
- Passing offsets of a register leave some wrong hours unmarked. We tried an hourly meter of about 1 kW with offsets of 1 to 60 hours, under four declarations and 40 seeds each.
  Those of ±30 and ±1,000 kWh left none. Those of ±3 and ±8 left the hour of their rise, once they lasted 5 and 12 hours, and both steps of a `net` register. One of 0.5 always left both.
  All those steps are within ten times the pace, so they are [use by the manual](../docs/guide/summaries.md#increases), and the known issue of a swap for a higher meter now names them. Nothing was changed.
- Nine runs with abandoned writes and changes of leader were clean. In another, one racing write with no feeder got 204, where "ambiguous" was expected.

Nobody has followed these:

- 10,000 lines of 500 fields, with many corrections, took 105 s on a busy machine. Telegraf would send them again for ever.
- A stray line end after a request, and 4 s of silence, once gave the next write 503. Two stalls of 3 s in one request get 204.
- `import` drops a late `.5 kWh` under `kwh_estimated`, if that column was empty at first and the row has no other reading. That has [since been mended](bugs/import-dropped-readings-under-a-qualifiers-name.md).
- By the code, an exchange that is declared just as a restore claims its meter can still be overwritten by it.
- A delete whose bound lies between an exchange's two points leaves half of it, and so an estimated step.
- Beside steady declarations, deletes that hand on thousands of exchanges took 41 to 83 s, against 2 to 20 s before e51eb9fd. With ranges down, one outlasted its `--timeout` by 29 s.
- With undeclared ids, 29 totals of a partly refiled meter differed from its unmoved twin's. The two that were traced followed the manual.
