# Declaring ids per feeder ended a dispute

**Found by** a model reading the code of version 5. One testing the operator's tools found the case of a restore.

**How it showed.** A reading had 2 under its feeder, and the hidden correction 9 under none. Answers that had it were marked. After `declare ids per-feeder`, the feeder's answer gave 2 and was whole.
A change of ids during a restore let the restore's survey drop another meter's readings.

We had feared that a later survey would destroy one value. It did not, since going back from ids per feeder is refused while two differ.

**Cause.** With ids per feeder a copy is a reading of its own, so ranges drop their disputes and make no survey. The declaration waited only for a survey that was under way.
It passed over disputes, and over copies whose survey was yet to be ordered: before `upgrade finish`, before `loss resent`, and during a restore.

**Fix.** The declaration looks for copies itself, and is refused while one stands. No change of ids is stored while a restore has marks.

**Not taken.** Refusing only for marks would miss version 4, which has none.

**Cost.** Declaring ids per feeder looks up the empty feeder's meters, and reads the points of those that have had a feeder too, as going back always did.

**Tests.** `TestIDsPerFeederWaitUntilEachReadingHasOneValue` and `TestIDsDoNotChangeDuringARestore`. Both were seen to fail without the fix.
