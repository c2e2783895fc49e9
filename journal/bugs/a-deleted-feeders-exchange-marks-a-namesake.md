# A deleted feeder's exchange marks a namesake's bill

**Open. Found by** a model testing the rule that a delete keeps an exchange unless it plainly takes it.

**How it showed.** With undeclared ids, one id was two meters, and feeder 1's had an exchange. After `delete --feeder 1`, feeder 2's measured 1,440 kWh became an estimated 3,400.
0.6.0 did so only if the namesake had readings on both sides of the exchange. It now also does if they come later.

**Cause.** Only the two feeders' readings together show a namesake, and the delete removes its own before it judges the exchanges.

**Why it is not mended.** A verdict from before the delete would mend the first case, but must be stored to outlast a delete that fails halfway. In the others the readings look like those of a refiling that is under way,
where the exchange is needed. A kept exchange marks its step and can be withdrawn, while a lost one leaves a wrong figure that looks measured.

**Test.** `TestKnownBugADeletedFeedersExchangeMarksItsNamesake` shows the first case.
