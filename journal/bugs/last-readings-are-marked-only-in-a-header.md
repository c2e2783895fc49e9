# Last readings are marked only in a header

**Open. Found by** a model that read the journal against the promises.

**How it shows.** If the asker's clock and most nodes' are slow, last readings with no `to` leave out saved points. In CSV, Arrow and Parquet only a header, or a note on standard error, says so.

**Cause.** Keepers tell only that the selection has a later reading, which may be known only once the rows have been written.

**Not yet tried.** A column `ahead`, filled from a scan that names those series first. A series with only later readings would need a row with no value, `import` would have to know the header, and programs that count columns would break.
[Other designs](../the-present.md#options) were rejected before.

**Test.** `TestKnownBugOnlyAHeaderSaysThatLaterReadingsAreLeftOut`.
