# An id on two feeders with near values was surely one meter, or surely two

**Found by** models testing increases, after each of [three earlier fixes](corrected-copy-makes-two-meters.md).

**How it showed.** A moved meter whose copies were rounded for seven readings was billed twice for them. Two like inverters counted as one. With a lagging copy, a day had 51.8 of 63.3 kWh. All were given as sure.

**Cause.** The rule chose between one meter and two, and had no way to say that it could not tell. A copy that lags by five hours and a like meter that is five hours behind give the same readings, so every threshold was wrong for one of them.

**Fix.** The choice only decides what is booked. A second pass (`lanedoubts.go`) compares each two feeders' readings as they were sent, and doubts both wherever those allow the other choice.
Rounding is known by the feeders' last digits. The rule about edges and silences is gone, and so is the count of exact copies.

**Found on the way.** If the old feeder sent zeros after a move, they hid the new feeder's readings at the same times. A zero now gives way.

**What failed.** At first any difference under a sixteenth of a step was a copy's, which took 3 of 600 pairs from a tester's generator for one sure meter. Now it must not keep changing: `TestMetersThatDriftApartSlowlyAreNotSurelyOne`.
And a bucket's edge between two clashes was sure: `TestSparseMetersThatOverlapForADayAreNotSurelyOne`.

**Test.** `TestAnIDOnTwoFeedersIsRightOrInDoubt` starts from what was used. Of its days, it finds in doubt 0% with exact copies, 1% with rounded ones, 3% with unlike meters, 25% with corrected copies, 39% with lagging ones and 71% with like meters.
Also `TestRoundedCopiesOverALongChangeoverAreOneMeter` and `TestLikeInvertersWithOneIdAreInDoubt`.

**What remains.** Two meters that keep one distance of under a sixteenth of a step for all the time that both report are taken for one. The test leaves those out.
A copy that is over a day's use off is taken for a second meter.
