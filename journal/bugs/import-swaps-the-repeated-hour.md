# `import` swapped the repeated hour for a whole fleet

**Found by** a model testing connectors.

**How it showed.** 9,000 meters, newest first, had their two 02:00 readings exchanged.

**Cause.** The direction came from the first 256 KiB, which held one row of each meter.

**Fix.** Each series' own rows around the hour give it, in one more pass through files that have such an hour. If nothing does, it asks.

**Test.** `TestEachSeriesHasItsOwnDirection`.
