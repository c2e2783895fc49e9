# A survey skipped a meter that had only an exchange

**Found by** a model checking clients' records.

**How it showed.** The meter's correction with no feeder was acknowledged, and its query kept the old value.

**Cause.** The survey went by a listing, which leaves such a meter out. The store knows it, so its writes did not register either.

**Fix.** The survey reads exchanges too.

**Test.** `TestASurveyJoinsAMeterThatHasOnlyAnExchangeWithNoFeeder`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
