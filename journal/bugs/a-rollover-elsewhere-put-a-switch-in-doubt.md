# A rollover on another feeder put a later switch in doubt

**Found by** a model testing registers on real processes.

**How it showed.** With undeclared ids, a declared `net` register rolled over while it was on another feeder, came back, and was switched again. The days of that switch were measured in a short window, and estimated in a long one.

**Cause.** Feeders' readings are compared by their values. One whose readings fall by over half, from little, is taken for a counter's, and any fall at a counter's switch is in doubt. Only the long window had that first feeder's readings from before the rollover.

**Fix.** A register that is declared to be `net`, or to have a top, is never taken for a counter.

**Test.** `TestASwitchAfterARolloverElsewhereHasTheSameMarkInEveryWindow`.

**Cost.** None. An undeclared register's feeders are still compared by all that a window reads.
