# A bucket that was nearly all part of one long step was sure

**Found by** a model testing figures.

**How it showed.** A meter reported at 00:15 and then not for three days. That day's increase had a count of 1, though all but a quarter of an hour of it was an even share of the silence.

**Cause.** Any reading in a bucket, or at its end, made it sure.

**Fix.** A share notes how much of its time is in long steps that reach well outside the bucket. Over three quarters puts it in doubt. The sums are as before.

**What failed.** A bound of half put days in doubt that the tests of false zeros hold to be sure.

**Cost.** Buckets much shorter than a meter's interval are never sure, unless it used nothing.

**Test.** `TestABucketThatIsMostlyPartOfALongStepIsInDoubt`. In `TestIncreaseOfARegister`, a last day that is only the end of a two-day step is now in doubt.
