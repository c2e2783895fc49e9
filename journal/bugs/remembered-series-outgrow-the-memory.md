# What queries remembered of the empty feeder outgrew the node's memory

**Found by** a model testing [an earlier fix](query-has-a-replacement-and-its-copy.md).

**How it showed.** Twelve queries of the last readings of 250,000 series with no feeder took a node with `--memory 512MiB` to 827 MiB.

**Cause.** A query remembered each such series with its names, in up to about 20 MB, and held 4,096 series at a time, in about 7 MB more. The gateway had set aside 8 MiB for it.

**Fix.** A series is remembered by 128 bits of a SHA-256, in 32 bytes whatever its names. The first 16,384 take 512 KiB. Room for more is borrowed from the queries' memory, while that is under half used.
A query that gets none goes on, searches again at its end, and fails only if a reading that it forgot was replaced meanwhile. A batch has 512 series, and a summary's row counts as four points.

The search for replaced copies had the same fault, with up to 500,000 stretches. Those after the first 4,096 are now charged, and the query gets 503 if there is no room.

The same twelve queries all passed, with 173 MB of live heap in the largest of four samples and a peak of 407 MiB resident.

**Test.** `TestWhatAQueryRemembersIsBorrowedAndDoesNotGrowWithNames`, `TestAQueryThatCanBorrowNothingFailsOnlyIfAReadingIsReplaced`, `TestFewSeriesAreHeldAtATime`, `TestAQueryIsLentSpareMemoryUntilThePoolIsHalfUsed`,
`TestAQueryIsChargedForManyStretchesOfReplacedCopies`, `TestWhatAQueryMustKeepIsChargedToThePool`.

**What this broke.** A query that has forgotten series searched again at its end, and was charged a second time for the same stretches. A tester saw answers of 60,000 such series broken off after their last row,
at 512 MiB beside a total. The second search now passes over what the first found (`TestAQueryThatHasForgottenSeriesPaysForItsStretchesOnce`).
