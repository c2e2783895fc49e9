# Many slow series made an hour's total crawl, or outgrow the memory

**Found by** a model testing [an earlier fix](slow-meter-in-a-short-total.md).

**How it showed.** With 90,000 daily meters, 15 to a feeder, an hour's total took 14 s and a day's 0.25. With 95,000 names of 750 bytes, one total took a node from 47 to 607 MiB, at `--memory 512MiB`.

**Cause.** Each slow series had scans of its own, unless its feeder had over 16. Their number was bounded, but not their bytes.

**Fix.** A keeper says whether few points lie between two series that it names, and one scan then takes both. A series counts once more towards the bound for each 48 bytes of its names.

**What remains.** Slow series that lie among fast ones still take scans of their own, which is cheaper than reading the fast ones for 18 days.

**Test.** `TestScatteredDailyMetersTakeFewScans`, `TestLongNamesCountTowardsTheFarSeriesThatATotalHolds`.
