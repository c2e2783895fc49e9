# Payers took memory outside the budget

**Found by** the model that [bounded debts](one-write-leaves-an-unbounded-debt.md), by reading. No run has shown it since.

**Cause.** A node ran up to 64 payments and surveys at once, whatever their size.

**Fix.** Each kind has a share of `--memory`, and a job waits until its estimate fits. One that is larger than the share runs alone. The estimates come from the sizes of its maps, and were not measured.

**Cost.** On a small node, large payments go one or two at a time, and one that waits for a dead range holds up the others until it gives up. Small ones never wait.

**Test.** `TestLargeJobsWaitForMemoryAndHoldUpNoOtherKind`, of the new shares alone.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
