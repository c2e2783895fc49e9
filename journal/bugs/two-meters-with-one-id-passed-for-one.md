# Two meters with one id passed for one

**Found by** the developers, and by a model testing queries, which saw 2 of 96 pairs merged and kept no script.

**How it showed.** Two loads of 5, half an interval apart, totalled 5 with a count of 1. Of 2,000 generated pairs of registers, 5 totalled less than the two alone.

**Cause.** One meter that is filed under two feeders in turn gives the very same loads, and that meaning was taken in silence. Registers that are reset often had an excuse for every clash,
so none counted. And two that read zero at one time were given that reading once, so the second lost its first step.

**Fix.** No rule can tell the loads apart, so while the turns are strict the id is left out of `count`. The cost: so is a meter that really is filed in turn, though its sum is right.
A model testing totals saw the reverse in 1 of 34 meters that were filed in turn: noise made each feeder seem to keep to its own values. Up to a wider bound, the two are now in doubt too.
At first two turns were enough, and a fault run had totals of one moved meter with a count of 0. It now takes six (`TestAFewReadingsOnTwoFeedersInTurnAreOneMeter`).
More than eight excused clashes count, so does a second rollover between two feeders, and each register keeps its zeros.

**Test.** `TestTwoLikeMetersWithOneIDAreTwoOrInDoubt`, `TestAMeterThatIsFiledInTurnIsNeverSurelyTwo`, `TestTwoRegistersWithOneIDAreNotTakenForOne`.
