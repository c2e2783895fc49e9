# `import` ended a long period an hour late

**Found by** a model testing the clients.

**How it showed.** `02:00-04:00` on the night that the clocks go back, with `--period-edge end --repeated-hour second`, was saved at 05:00.

**Cause.** Its length was measured from the first 02:00, and added to the second.

**Fix.** Each pass has its own length.

**Test.** `TestALongPeriodFromTheRepeatedHourEndsWhenItSays`.
