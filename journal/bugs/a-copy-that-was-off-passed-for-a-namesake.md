# A register's copy that was off passed for a namesake

**Found by** a model reviewing the design, which argued for giving it up.

**How it showed.** With undeclared ids, feeder 2 had feeder 1's register with 4,000 kWh added. An increase by feeder gave both the use, unmarked. A total of both was marked already.

**Cause.** A feeder whose values lay apart from a register's was not read beside it. And one that was read had no say in a step unless it had a reading inside that.

**Fix.** A step is estimated if another feeder has nearly all the rises around it, at the same times and from other values. Those must be of three sizes or more, so two namesakes with one steady load stay measured.
A feeder is now read if its growth over the margins could be the same, given plain use at the times that only one of the two has.

No figure can be right here: two meters in series give the same readings. So both feeders keep the step.

**Not covered.** A copy with the very same values still counts on both feeders with no mark, as the manual says of readings that are stored under both. So does a copy of a steady load, or one at other times.

**Test.** `TestARegistersCopyThatIsOffIsEstimatedOnBothFeeders`, with its sound twins.

**Cost.** A namesake that begins or ends within the margins, or grows by just as much, is now read beside the register. That was not timed.
