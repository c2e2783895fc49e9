# A manifest with over a million deletions was taken for damaged

**Found by** reading, while [drops](drops-freeze-the-keepers.md) were mended.

**How it showed.** Only in a test. A store with 1,048,577 spans of deletions was written without complaint. Read back, the manifest counted as damaged and had no store.

**Cause.** The decoder bounded every list, so that a false length could not take the memory. The encoder had no such bound, and beside a hole nothing bounds the deletions.

**Fix.** The decoder first walks the record, which shows that each list's elements are all there. It then needs no bound. The bytes are the same.

**Tests.** `TestAStoreWithOverAMillionDeletionsIsReadBack`, `TestAFalseLengthAllocatesNothing`.
