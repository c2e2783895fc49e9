# True readings around a rollover were called false, and the days were sure

**Found by** a model testing increases on fleets of daily meters.

**How it showed.** A weekend house read 99963.9, 99981.3, 99998.4, 99999.5, 0.4. Days of 17.4 and 0.9 kWh both had 9.13, as sure. That was 336 of 121,063 rows. A swap just above 1,000 had 15.1 for 272.6.

**Cause.** Readings that lie on a register's course cannot be false, but across a rollover only those after it were checked. Three more mistakes were near it: a rollover in a heavy step was surely a new meter,
a true zero at a rollover was surely false, and so was a reading past the top before a swap.

**Fix.** The course of a rollover runs up to the top too. The other three are in doubt. The same fleet now has no row that is wrong and sure.

**Test.** `TestUseAroundARolloverIsRightOrInDoubt`, `TestASwapJustAboveATopIsNoSureRollover`.
