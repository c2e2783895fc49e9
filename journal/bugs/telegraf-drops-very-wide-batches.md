# Telegraf's version 1 output dropped a full batch of very wide lines

**Found by** a model testing clients, as what [an earlier fix](telegraf-drops-batches.md) left.

**How it showed.** With the guide's settings, 10,000 lines of over 3,355 bytes got 413, and that output drops a batch on any 4xx.

**Cause.** Telegraf bounds a batch by its lines. We bounded it by its bytes, since all of its text was held in memory.

**Fix.** On the paths of versions 1 and 3, a zipped body may have 640 MiB, which holds 10,000 of the longest lines. It is unzipped once to check it, and again through a window of 4 MiB as it is saved.
So a cut, damaged or oversized body still saves nothing. One that is over 32 MiB even zipped waits in an unnamed file.

A first version had no such file, on the guess that wide lines zip well. With values of 17 digits, Telegraf still lost 18,401 of 20,040 lines.
A model testing the fix then found that with the least `--memory`, the first 32 MiB never fitted beside other writes. The file now begins at a quarter of the writes' buffers, and the window at 8 MiB of text.
`TestLargeZippedBodiesFitTheLeastMemoryBesideOtherWrites` failed without that. It also lost a batch to a passing fault of `TMPDIR`, which at first gave 413.

**Rejected.**

- Saving as the bytes arrive. The checksum comes last, so a damaged body could save wrong values.
- The same for version 2. It cuts a refused batch, and the parts fit a short `timeout` that the whole would not.

**Cost.** Such a body is unzipped twice, and can take 640 MiB in `TMPDIR`. Where that cannot be written, it gets 503. A batch that outlasts Telegraf's `timeout` is now repeated, and holds up later ones.

**Tests.** `TestTheGuidesBatchOfVeryWideLinesIsSaved` is the known bug's test, which got 413. `TestABodyThatIsUnzippedInWindowsIsReadAsAWholeOneIs` and `TestOneBodyAtATimeWaitsInAFileAndACutOneSavesNothing` are new.

Telegraf itself ran with the guide's settings but no TLS, a backlog of lines of 500 fields, and a frozen leader, on four cores. Versions 1 and 3 each stored all 20,040 lines, once with values of 5 digits and once of 17.
The backlog was gone 15 to 48 s after the last line. Wider lines were not tried.
