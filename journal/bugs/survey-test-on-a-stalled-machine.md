# The test of a survey at full size failed on a stalled machine

**Found by.** The project, twice, on a machine with three times as many running threads as cores. Neither time was the assertion kept.

**How it showed.** `TestAtFullSize` failed. It passed 100 runs by itself, and when its process was stopped again and again for up to 0.5 s. With stops of up to 1.2 s, ranges came without their figures.

**Cause.** Probably that: a survey rightly takes a seat for silent after a second, and the test's thousand nodes shared a process with the tests that run browsers and clusters.

**Fix.** The test runs alone in its process. Its assertions stay, so a machine that stalls for a second still fails it.

**Test.** None of its own.
