# Two values of a reading outlived `declare ids unique`

**Found by** a model reading the project's own records.

**How it showed.** With ids undeclared, a correction under another feeder is a second point. After the declaration, the meter's query still gave both, and `latest` gave the older.

**Cause.** The merge passed on any values that differed, whatever the ids.

**Fix.** [A query by meter fails](unique-reading-twice-by-meter.md) at such a reading, and names it, or is partial. Sending the reading again mends it.
With ids undeclared, both points still come, each with its feeder. They may be two meters' readings, so neither can be dropped or refused.

**Tried, and undone.** The declaration compared all moved meters, and was refused while values differed. With 30,000 of them it never ended within an HTTP request's time.
It could not keep out a backup's values or a racing write's anyway.

**What it costs.** Such a meter's points can be read only by feeder, or as a partial answer, until it is mended.

**Tests.** `TestWithUniqueIDsTheLastWriteSetsAReadingOnEveryFeeder` and `TestAUniqueIDsTwoStoredValuesMakeNoWholeAnswer`.
