# A write that ran out of time blamed a sound node

**Found by** the simulator, at seed 713239 of commit 5228eb7.

**How it showed.** A [full log](full-log-stops-writes.md) refused a directory entry until 40 ms before the deadline. The error said only that another range's leader gave "no answer", so the check of service took it for a new fault.

**Cause.** The error described only the stage that was under way at the end.

**Fix.** It also names a refusal for load that any stage met in the second half of the write's time. The check is unchanged, and counts the seed under the full log, which is still open.

**Test.** `TestAWriteNamesTheRefusalThatUsedUpItsTime`.
