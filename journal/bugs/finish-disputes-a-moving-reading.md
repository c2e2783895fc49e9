# `upgrade finish` disputed readings that were only moving

**Found by** a model testing the operator's tools.

**How it showed.** In a sound, busy cluster, queries failed for some seconds after `finish`, and `status` asked for readings to be written again. A few writes also failed because the ids were "changing".

**Cause.** The survey took a copy whose drop was still owed for a second value. And writers began to hear a rule's version in mid-write.

**Fix.** The survey waits for those meters' debts, and looks again. That costs two reads where values differ. Writers get [a version](same-ids-fail-a-write.md) that the upgrade does not change.

**Test.** `TestTheUpgradeDisputesNoReadingThatIsOnlyMoving`, seen to fail without the fix. No Go test has a write across the upgrade.
