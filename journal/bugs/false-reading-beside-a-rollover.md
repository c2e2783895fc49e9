# A false reading beside a rollover can be believed

**Found by** a model testing increases, which had about 1% of such days wrong and sure.

**How it shows.** A daily register reads 99976, a false 99999 for 99989, and 5. Days of 13 and 16 are given as a sure 23 and 6.

**Cause.** In this case the false value lies on the register's course, so the readings are those of a sound meter. The tester's own cases were not examined, and may have other causes.

**Still open.** No fix was tried.

**Test.** `TestAFalseReadingBesideARolloverIsInDoubt` is expected to fail.
