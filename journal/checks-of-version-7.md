# The independent checks at version 7

A hold that runs out is now cut, and `promisecheck` and `modelcheck` had the earlier rule. A model that wrote none of the fixes [adapted them](../experiments/adapted-checks/README.md#version-7).
The runs were of 24459094, on six busy cores. They are short, and show that the checks fit the product. They do not replace `final-check`.

| run | result |
|---|---|
| `final-check FOLDER SEED build` | It builds all its programs, unchanged. |
| `promisecheck`, two faults | Clean. Of 790 rows of totals, 537 had one right answer, and 20 had to be marked for an overdue reading. `--doctor` caught its ten corruptions of totals. |
| The same through a gateway, and with all clocks wrong | Both clean, with 2,196 and 632 rows of totals |
| The earlier `promisecheck`, on the first record | 133 wrong totals, as it should |
| The adapted one, on 0.6.0 | 38 wrong totals, as it should |
| `modelcheck -faults`, a minute | None wrong, with 174 totals and 27 steps beyond the margins |
| The same with `-recent` | None wrong in 592 totals, of which 309 had an overdue reading |
| A delete beside a node of 0.6.0 | It and its control pass. |

The first runs of `modelcheck` and of one script were given up, since the machine's disk was full.

Neither checker judges the new mark on steps from zero to zero: `promisecheck` asks for no increase, and the registers of `modelcheck` only rise.

The manual leaves one case open. A feeder's only reading holds "until the earlier reading would have stopped", and such a hold is not cut.
The checkers take that for the earlier reading's limit, as the project's own model does, though that reading would now stop after one interval. The meter is estimated there.

## Two scripts that could not tell

Both waited for an answer that is now rightly refused. Their copies take that refusal, and require no less.

**A write while ids stop being per feeder** is kept. In 27 races the acknowledged value was always stored. Either the command failed, or the reading was disputed, with both values in partial answers, and a new write settled it.
A dispute outlasts that write until the range looks again, which was often over 5 s and may be a minute. One earlier run gave up after 30 s. Once, just after the command, `status` did not yet name the reading.

**A restore of attributes alone** undoes nothing. While it was paused, a load and a delete both failed and named it, also in the control. The script now learns of the first rows from `meterline meters`, which exits with 3.
