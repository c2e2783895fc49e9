# An earlier release's marks of a loss stopped collectors after the upgrade

**Found by** a model testing the upgrade from 5a2adf5.

**How it showed.** The first range still had a mark. After the upgrade every HTTP write got 503, until `loss resent`.

**Cause.** Marked settings cannot be read, and a node takes no write before it has read the buckets. The earlier release read past the mark, and so never lifted it from them.

**Fix.** A mark covers the settings only if the range has recorded a fork or a salvage, which that release did not.

**Test.** `TestAnEarlierReleasesMarksStopNoCollector`.
