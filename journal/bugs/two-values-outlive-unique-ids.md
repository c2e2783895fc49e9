# Two values of a reading outlived `declare ids unique`

**Found by** a model reading the project's own records.

**How it showed.** With ids undeclared, a correction under another feeder is a second point. After the declaration, the meter's query still gave both, and `latest` gave the older.

**Cause.** The declaration compared only readings with no feeder.

**Fix.** It is refused while two named feeders differ, and names ten such readings. Keepers outline each stay of an id that is on several feeders, and only stays that overlap are fetched.
An earlier release, a backup, a racing write, or a NaN at the very end of a stay can still leave two values. [A query by meter then fails](unique-reading-twice-by-meter.md), or is partial.

With ids undeclared, both points still come, each with its feeder. They may be two meters' readings, so neither can be dropped or refused.

**What it costs.** The keepers decode the whole history of every moved meter, once for the declaration. Wrong values must be deleted before it, and can no longer be overwritten after it.

**Tests.** `TestWithUniqueIDsTheLastWriteSetsAReadingOnEveryFeeder`, which now gets its two values from a backup.
