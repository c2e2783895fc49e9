# A slow meter's swap for a lower one passed for false readings

**Found by** a model testing increases.

**How it showed.** A charger's register, read four times a day, went 209, 245, 251, 251, and was swapped for one at 226. The three high readings were called false, and a day of 36 had a sure 4.

**Cause.** A lone burst shows no pace. So a burst and a swap cost far more than false readings, even at a site that has such bursts.

**Fix.** Three or more false readings are in doubt if the leap to or from them is at most twice a step that the account books nearby. No sum changes.
Of 7,421 generated swaps, 15 had a day that was wrong and sure, and now 7.

**What remains.** Mostly a swap that is made up for within two readings, or beside a burst that has no like in reach. False readings give the same. `TestASwapThatIsMadeUpForAtOnceIsInDoubt` is expected to fail.

**Test.** `TestASwapOfASlowMeterForALowerOneIsInDoubt`.
