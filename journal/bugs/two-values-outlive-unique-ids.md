# Two values of a reading outlived `declare ids unique`

**Found by** a model reading the project's own records.

**How it showed.** With ids undeclared, a correction under another feeder is a second point. After the declaration, the meter's query still gave both, and `latest` gave the older.

**Cause.** The merge passed on any values that differed, whatever the ids.

**Fix.** [A query by meter fails](unique-reading-twice-by-meter.md) at such a reading, and names it, or is partial. Sending the reading again mends it.
With ids undeclared, both points still come, each with its feeder. They may be two meters' readings, so neither can be dropped or refused.

**Tried, and undone.** The declaration compared all moved meters, and was refused while values differed. With 30,000 of them it never ended within an HTTP request's time.
It could not keep out a backup's values or a racing write's anyway.

**Tried again, and kept.** The declaration is now refused, and names a reading. The look reads only the first and last time of each moved meter's series, then the daily counts of those that overlap, and then the points of the days that two feeders share.
That also stops a wrong `unique` before two namesakes overwrite each other. A write that races with the command, or a backup from before, can still leave two values, which queries name as above.

[The times](../cost-of-settling-doubts.md) have it with 30,000 moved meters.

`TestUniqueIDsAreRefusedJustIfAReadingHasTwoValues` shows it. Three tests had declared unique ids over two values. One now also requires the refusal, and two first make the values equal. The simulator's admin makes no such look, so that its writers' clashes still reach the ranges.

**What two values cost.** Such a meter's points can be read only by feeder, or as a partial answer, until it is mended.

**Tests.** `TestWithUniqueIDsTheLastWriteSetsAReadingOnEveryFeeder` and `TestAUniqueIDsTwoStoredValuesMakeNoWholeAnswer`.
