# An exchange missed the feeder that its meter got during an increase of all

**Found by** a model testing [an earlier fix](newcomer-leaves-its-exchange-behind.md). It is in a8378ce3 too.

**How it showed.** With unique ids, a meter's readings were sent under a second feeder during an increase of `all`. It gave 27 kWh for 24, with no mark. Beside steady refiling, 16 of 44 answers by feeder were wrong, and 9 of 1,063 totals.

**Cause.** The search puts an exchange on the feeders that the directory has at that time. The sum then took the meter's readings from a later one.

**Fix.** A fleet follows such a meter, so it spreads the exchanges again before its second read. Any other increase of `all` does not take up an exchanged meter on a feeder that it has got since, as one of named feeders does not.

**What was tried.** The fleet's part alone left a small total and rows by meter wrong. Shutting out new feeders for every increase emptied reads by meter. Reading again was not tried, since steady refiling would use up the tries.

**What it costs.** A list of the exchanged meters' feeders, and in a fleet a second look-up of them if one has moved.

**Test.** `TestAnExchangeHoldsOnAFeederThatItsMeterGetsDuringAnIncreaseOfAll`, seen to fail without it. Variants with a delete, a correction and the empty feeder passed once. Partial answers were not tried.

This left two cases, and has [been replaced](increase-follows-a-meter-without-its-exchange.md).
