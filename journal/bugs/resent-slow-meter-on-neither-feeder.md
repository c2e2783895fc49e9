# A slow meter that was sent again as a total began was on neither feeder

**Found by** a model testing [an earlier fix](slow-meter-in-a-short-total.md).

**How it showed.** 10,000 meters with no feeder report every six hours. 100 were sent again with one as an hour's total by feeder began, and the feeders added up to 9,900.

**Cause.** The search for slow series came before that for replaced copies. The copies were left out, and their replacements were read only in the margins.

**Fix.** A series that has replaced a copy of a slow one is read as slow too, also when the total is read again. A read of one meter takes a channel as slow on all its named feeders, if it is so on any.

**Test.** `TestASlowMeterThatIsSentAgainDuringATotalCountsOnce`.
