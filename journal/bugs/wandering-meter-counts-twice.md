# A meter that wandered among feeders counted twice in a total

**Found by** a model testing totals with wild moves.

**How it showed.** A meter stays on each of a few feeders for a few readings, and misses one in six. In 64 of 300 seeded days, some bucket counted it as two or added two loads. One misfiled reading among missed ones could do it too.

**Cause.** A reading held until its own feeder's next, across those on other feeders, unless seven of the nine gaps around it were even. A few missed readings spoil that.

**Fix.** Where that test fails, the id's shortest gap is sought among 32 readings on each side (`internal/points/digest/wander.go`). Two meters that report side by side have it only from one feeder to the other,
and keep their own intervals better. Otherwise the id adds one load, and is left out of `count` unless that is plain. A feeder's only reading takes over the hold that it cuts short.

None of 10,000 such days now counts twice. Of 9,000 shorter series, with jitter, copies and readings with no feeder too, 15 do where 208 did.

**Cost.** Among 367,000 seeded buckets of two to five like meters with one id, one more is short without being in doubt, and about 430 more are in doubt. All of those had extra readings at odd times.

**What remains.** A few uneven readings show no beat. Two meters with uneven clocks give the same.

**Tests.** `TestAMeterThatWandersAmongFeedersCountsOnce` and `TestAMisfiledReadingAmongMissedOnesHoldsAsAnyOther`. `TestAMeterThatWandersInItsOnlyFewReadingsCountsOnce` is expected to fail.
