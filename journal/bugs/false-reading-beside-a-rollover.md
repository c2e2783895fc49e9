# A false reading beside a rollover can be believed

**Found by** a model testing increases, which had about 1% of such days wrong and sure.

**How it shows.** A daily register reads 99976, a false 99999 for 99989, and 5. Days of 13 and 16 are given as a sure 23 and 6.

**Cause.** In this case the false value lies on the register's course, so the readings are those of a sound meter.
In others it lies past the top, or above the next reading, so that the fall from it passed for a new meter.

**Fix, of the others.** A restart is in doubt if leaving out the reading before it would make it a rollover. Of 3,849 generated sites with a false reading off the course, 12 had a day that was wrong and sure, and now 1.

**Still open.** A false value on the course cannot be told from a true one.

**Test.** `TestAFalseReadingMakesNoSureRestartOfARollover`. `TestAFalseReadingBesideARolloverIsInDoubt` is expected to fail.
