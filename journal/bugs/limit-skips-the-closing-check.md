# A LIMIT skipped the check for moved readings

**Found by** a model testing SQL.

**How it showed.** A long filtered answer had 1,000 readings twice, and ended well. Without its LIMIT it failed, as it should.

**Cause.** The executor closed the answer once it had enough rows, and the checks came only at the end of the keys.

**Fix.** An answer can be ended early with all of its checks, which are now in one place. The executor does that unless the statement has been given up.

**What it costs.** Such a statement takes a round trip or two more, and can fail after its last row.

**Tests.** `TestAStepThatWantsNoMoreRowsStillHasThemChecked` and `TestALongAnswerEndsWellOnlyIfNothingWasRefiled`.
Both failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
