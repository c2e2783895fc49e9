# A meter that moved was two in min, max and mean

**Found by** a model testing the Go client and queries.

**How it showed.** 24 kWh had a `min` of 6 and a `max` of 18.

**Cause.** Each feeder was added as a series, and only `count` was mended afterwards.

**Fix.** Readings are given to meters before anything is added up.

**Test.** `TestLoadDoesNotDependOnHowAMeterIsFiled`, `TestIncreaseByMeterNamesEachRowsFeeder`.
