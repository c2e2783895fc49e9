# A restore wrote exchanges outside its holds

**Found by** a model testing the operator's tools.

**How it showed.** During `restore --feeder 3`, an exchange was corrected and another deleted. The backup had both on feeder 6, just after feeder 3's last reading. The restore wrote them back, and the increase had no mark.

**Cause.** The holds came from the feeder's own points. The exchanges that it brings from other feeders were found only afterwards.

**Fix.** They are found before the claim, and count among the backup's bounds. Over HTTP the first request finds them, and the second keeps its holds.

**Cost.** The marks appear only after that search, and reach to the exchanges' times. Over HTTP it is made twice.

**Test.** `TestARestoreHoldsTheTimeOfAnExchangeThatItBringsFromAnotherFeeder`, which fails without the fix.
