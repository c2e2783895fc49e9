# Line protocol took times in 1677 and 2262

**Found by** a model testing the connectors.

**How it showed.** Such a point got 204, against the manual, and `import` then refused the export.

**Cause.** The bound was that of an int64, and not the documented years.

**Fix.** It is the documented years. The Go client still takes any time that can be stored.

**Test.** `TestTimesEndWithTheDocumentedYears`.
