# An increase followed a meter to a new feeder, without its exchange

**Found by** a model testing [an earlier fix](exchange-misses-a-meters-new-feeder.md), and one testing the core.

**How it showed.** With unique ids, a meter's readings were sent under a second feeder during an increase. It gave 15 kWh for 12, with no mark.
That took a total of `all` and a meter that had once had no feeder (8 of 815 totals), or a query by meter (11 of 4,120).

**Cause.** The search puts an exchange on the feeders that the directory has at that time. The earlier fix shut out later ones, but not in those two cases, in which a read has to follow its readings.

**Fix.** The sum names each meter and feeder before it reads them, and is given the exchanges that hold there. That replaces both parts of the earlier fix, and holds for undeclared ids and partial answers too.

**Not taken.** Shutting out more feeders would rest on every check of moves, or lose readings.

**What it costs.** A copy of the list of exchanges for each batch, or read of a meter, that meets such a feeder. It was not timed.

**Test.** `TestAnExchangeHoldsOnAnyFeederThatAnIncreaseFollowsItsMeterTo`, seen to fail without it. On processes, none of 3,739 answers by meter was wrong afterwards. Of totals of `all`, 3 of 741 were wrong before, and none of 759 after.
