# A model of exchanges and backups

## The problem

The simulator ran no more of `caller/admin` than a backup's scans. So the order of an admin's steps, where most of the old [bugs of exchanges](exchanges-by-meter.md) lay, was tested only by stories that someone had thought of.

## Options

Only the last was built.

| way | against |
|---|---|
| Call `caller/exchange` from errands, in the order that `admin` does | It copies that order into the test, and then tests the copy. |
| Make `admin` and `backup` deterministic | Thousands of lines would change for a test's sake. |
| A seeded test on processes | Every outage and time-out takes real seconds. |
| **Real clients in a `synctest` bubble, on the simulated cluster** | Go orders the goroutines, so a seed replays the acts but not their timing. |

It changed no product code. A run of 40 acts takes 2 to 7 CPU-seconds on a shared machine.

The manual leaves some outcomes open, such as whether an exchange with readings on one side only outlasts a delete. Copying the code's choice would have made the model a second implementation.
So it keeps every state that the manual allows, and each listing and figure rules some out. Its author had read the code, so the two may still share a mistake.

## What it found

All but the last were mended before or as the change landed, and that one [after 0.6.0](bugs/pull-misses-a-step-that-an-exchange-changed.md).

| find | harm |
|---|---|
| A correction with ids per feeder confined an exchange that another feeder had inherited. | A wrong figure with no mark, and no pull told of it. |
| Before `upgrade finish`, a meter's new feeder lacked its exchange. | A wrong figure with no mark. |
| A restore with `--overwrite` that was interrupted between sealing the directory and the points could never be repeated. | Its keys stayed marked. |
| A node with an emptied disk refused a declaration as needing version 6. | A false and final error. |
| An exchange with no feeder, corrected with one, kept its step marked. | A mark with no end. |
| With ids per feeder, a delete left its feeder's exchange if another feeder had its own. | A stray line in the listing. |
| A figure loses its mark when only some of the old copy is deleted, and gets one when its id gets a second feeder. | No pull named that step. |

It missed a namesake that inherited another meter's exchange, since it has no namesakes. That was found by hand.

It also missed [deletes that dropped needed exchanges](bugs/delete-by-feeder-drops-a-needed-exchange.md), because it allowed either outcome wherever the manual was silent. The manual now says which, and the model demands it:
an exchange stays if another feeder has any of its readings, or if it was declared ahead for a feeder that is left. Only where the meter's other exchange lies between may it still go.
With that, and with both readings demanded of every changed step, 199 of 200 seeds passed. The other showed [a real bug](bugs/prepared-delete-spares-an-unmoved-exchange.md). The old rule for one side, planted, was caught within the usual twelve, but late, so a story holds it.

## Wrong guesses

- That the refused restore came from a lost answer, or from a late call, and was old and harmless. It showed once in about 200 runs, and not in 12 more of its seed. A story of the lost answer passed. The error's text then led to the new code.
- That twelve seeds would catch a delete which takes exchanges first. The gap lasts about as long as a query, so a story holds it open.
- That random restores would often meet a later declaration. None of twelve seeds did, until the operator declared on purpose between a delete and its restore.
