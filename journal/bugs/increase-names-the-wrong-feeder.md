# An increase by meter named the wrong feeder

**Found by** a model testing the Go client and queries.

**How it showed.** All rows had the feeder to which the meter moved after the window.

**Cause.** The whole meter was named by its last part.

**Fix.** The feeder of each bucket's last reading is kept.

**Test.** `TestIncreaseByMeterNamesEachRowsFeeder`.
