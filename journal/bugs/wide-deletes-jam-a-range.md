# Wide deletes jammed a range

**Found by** a model testing the core.

**How it showed.** Sixteen deletes ran at once, each of 256 meters and 16 channels with names of 510 bytes. Another feeder's writes got 503 on and off for about 30 s, and up to half of the deletes failed.

**Cause.** Deletes shared a log entry by their count of spans, and each span repeats the channels. Four made an entry of over 16 MiB, which no node sends.

**Fix.** Deletes share an entry only within 1 MiB of names. The largest single one has under 5 MiB.

**Test.** `TestDeletesWithLongNamesShareNoEntry`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
