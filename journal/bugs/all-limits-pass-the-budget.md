# With all limits reached, a node passed its memory

**Found by** the project's test of it, in 2 of 21 runs (K70). The test was then loosened, and has now been put back.

**How it showed.** A node with `--memory 512MiB` held up to a seventh more for a moment.

**Cause.** Heap profiles at the peak showed three.

- Each file that was being written gathered up to 65,536 names, whatever their length. With long channels that was 60 to 90 MiB, which nothing counted.
- The shares left out the limits that do not grow with the budget, such as 96 MiB for excerpts and recent writes.
- Go's limit is soft, and was set only 32 MiB under the budget.

**Fix.** A file's unproven names are bounded at 5 MiB. Points in memory get 64 MiB less. Go's limit is at least 128 MiB under the budget.

**Measured,** on six crowded cores: the peak was 458 to 476 MiB in the five of ten runs that came near the limit, and is now at most 380 MiB in ten. The overshoot itself did not recur on those cores, before or after.

**Cost.** A node with the least budget flushes twice as often, and collects garbage sooner.

**Tests.** `TestANodeStaysWithinItsMemoryWithAllLimitsReachedAtOnce`, and `TestLongNamesOfShortSeriesTakeLittleMemory`, which always fails without its fix.
