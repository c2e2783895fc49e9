# Ignored tags: a missed clash, and a command that kept an old list

**Found by** a model testing connectors, and one reading the manual's cautions.

**How it showed.** One body gave a reading the values 1 and 2 under `model=a`, and then 1 under `model=b`. It got 204, though the last line replaced another series' value.
And a running `meterline write` went on putting a newly ignored tag in channels, which split their series.

**Cause.** A line was compared only with the reading's first. The command read the list once.

**Fix.** A reading also remembers whether later lines varied in their tags or in their value. A line is refused if any accepted one differs from it in both.
The verdict still goes only by earlier lines, since a part of a body may be parsed again. The command follows the list as nodes do.

**Cost.** None in memory: line numbers and the tags' hash are cut to 32 bits.

**What it leaves.** Across bodies there is no fix. `kw=1` under `circuit=a` and then `kw=2` under `circuit=b` is, but for the tag's name, a correction after a change of firmware.
The admin has declared that the name tells nothing, and the manual promises that correction. So whatever refuses or keeps apart the first also refuses the second, or splits its series.
`TestACorrectionUnderAnotherIgnoredTagReplacesItsReading` and the known bug's test send the same bodies and demand opposite results. Storing the tags would therefore not help, and would take a read before each write.
A node's memory of recent bodies fails for the same reason, and would not see another node's or `meterline write`'s.
Within a body the check spans 250,000 points at least. A whole body can have 8 million, which would take 400 MB.

**A second reading** found that argument sound: the two tests differ only in a name that is declared to mean nothing. It also weighed three ways to reach further within a body, and built none.

| way | against |
|---|---|
| Keep each series' times under each set of tags, as a span | It would refuse a late reading that fills a gap after a change of firmware, and in a running `meterline write` for good. |
| Keep the body's first 250,000 points to its end | A file that is sorted by the tag would get an error, but its other lines would overwrite all the same. |
| Read the body twice, and watch only series with two sets of tags | In the very case that matters, that is all of them. |

**Tests.** `TestALineIsRefusedIfAnyEarlierOneHasOtherTagsAndAnotherValue` and `TestARunningWriteFollowsTheIgnoredTags`. Both fail without the fix.
