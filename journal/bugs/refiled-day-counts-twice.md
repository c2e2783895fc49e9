# A day that was filed anew counted twice

**Who found it.** A check on real processes by a model that had not written the code.

**How it showed.** A meter's day was sent under a later feeder, and deleted from the earlier one, during an increase of all feeders. Three or four of about 120 answers counted it under both, with no mark.

**Cause.** Keepers finish by themselves the meters that the directory lists on one feeder, and a second list confirms the first. A newly listed meter was excused if it had selected readings on only one feeder.
But that was asked after the read, and a delete had by then removed what the read saw. `GROUP BY meter` had the same excuse first, and large totals and increases took it over.

**Fix.** No newly listed meter is excused. At first that had the whole answer read again; now [only its ranges are](fleet-total-is-read-again-for-one-move.md). Keeping the excuse would take proof that no delete or retention step came between.

**Test.** `TestADayThatIsFiledAnewDuringAnIncreaseOfAllCountsOnce`.
