# False readings at moves made one meter count as two

**Found by** the property test of increases, at seed 2893. Its first wrong hour was off by 0.2 kWh, but days were up to 2.7 times too high.

**Cause.** Two feeders are two meters if the steps between them clash, and each reading fits its own feeder's series. A false reading that was repeated fitted, since the step to its repeat is a plain standstill.
Each feeder's register then booked the stays on the other.

**Fix.** A reading fits only if the steps to and from its value do. Of 15,000 histories afterwards one is wrong, seed 12924, and that bucket is marked as in doubt.

**Test.** `TestFalseReadingsAtMovesDoNotMakeTwoMeters`.
