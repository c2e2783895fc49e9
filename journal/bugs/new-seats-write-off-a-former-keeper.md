# New seats wrote off a former keeper's history

**Found by** a model testing replication and recovery.

**How it showed.** A keeper had just been made a witness when the three others were lost. The loss was accepted onto three new machines. In about half of the runs none of 40,000 points was left,
and the former keeper deleted the last copy. The keys were marked, so no answer was wrong.

**Cause.** A `Reseat` empties the list of former keepers, so repairs have no source and the salvage does not wait. The history survives only if the balancer makes that node a keeper again.

**Fix.** A `Reseat` keeps the list, as a `Rewind` does. The entry says so in a field that it did not use, and older entries replay as they did. A source already refuses to serve a store that a fork has written off.
The cost is that [an emptied former keeper with no seat](emptied-former-keeper-holds-up-a-loss.md) now holds up this kind of loss too, until it is stopped.

**What failed.** A new field made every change a byte longer. One seed each of three stories then failed, we infer from the shifted timing:
`TestAWokenProcessLosesNoWriteThatItsSuccessorSavedJustAfterAPartition` and `TestASeatThatIsElectedBeforeItHasSyncedItsRecoveryPassesTheLeadOn` were stuck, and `TestAnOverloadedRangeKeepsItsLeaderAndSpreads` spread too little. We did not trace them.

**Not covered.** By our reading, a former keeper that had no seat, is given one after the loss, and is made a keeper before the others have copied, still drops its files: a new seat trusts no store from an earlier epoch. We did not reproduce that.

**Test.** `TestNewSeatsCopyTheHistoryOfAFormerKeeper` fails on all eight seeds without the fix.
