# A keeper that got no entries passed for healthy

**Found by.** A model testing with a link that drops large packets.

**How it showed.** `status` stayed healthy and the keeper was never replaced, until the log was full and writes stopped.

**Cause.** A seat's health was its own report. The leader knew that its entries did not arrive, but used that only when it cost a majority.

**Fix.** Such a seat counts as stalled, for `status` and for repair.

**Test.** `TestAKeeperThatGetsNoEntriesIsNamedAndReplaced`.
