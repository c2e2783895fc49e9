# A window that had ended did not mark an overdue reading

**Found by** the independent history checker, as one `unmarked-overdue` in a fault run. A model that wrote neither it nor the mark judged it.

**How it showed.** The row was of the current hour, in a window that had ended 0.9 s earlier. The checker demanded the mark whenever the window had ended. The product and the manual gave it only once the bucket had.

**Which was right.** Neither. Ten minutes after its window, a day's row had an unmarked 10, and ten minutes later 5. The same window by quarter hours was marked. Its `covered` was under 1, but any window that cuts a bucket has that, so it told nothing.
But a dashboard's `to` is its own present, and so always a moment old. To mark those would mark nearly every live answer, since some reading is nearly always late.

**Fix.** The mark comes once the bucket has ended, or the window did over 3 s ago, which is what sound clocks may differ by. The checker demands just that, so the row that began this is allowed. The manual's rule is stricter than it was.

**Test.** `TestAnOverdueMeterIsEstimatedInAWindowThatHasEnded` fails without the fix.
