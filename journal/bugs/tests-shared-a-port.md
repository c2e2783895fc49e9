# Tests that ran together could take each other's ports

**Found by.** The project, in runs of the tests side by side.

**How it showed.** A node could not listen.

**Cause.** Tests of the server, the console and the commands chose a port, closed it and listened later. Local clusters of one process drew theirs at random.

**Fix.** All those tests use `testport`, which holds a claim until the test ends. A process offers ports to its local clusters in turn. Two processes' clusters can still collide, about once in a thousand starts at the same moment.

**Test.** None of its own.
