# A meter that gets its feeder back during an increase was billed twice

**Found by** a model reading the code for [a like bug](total-has-a-replacement-and-its-copy.md), and shown on a mock cluster.

**How it showed.** A register reports on a feeder, then with none, and then on the feeder again while an increase of `all` by feeder runs. The answer added up to 810, and the next to 802.
Between named feeders a plain move back was safe. But a stay on one that was delivered late, inside a silence of the other, was given to both.

**Cause.** A meter's steps are shared among its feeders by all their readings, and each feeder is read at another moment.

**Fix.** Readings that were written during the query are not owed, so they may be left out (`internal/caller/route/sighting.go`).

- The first read of a meter notes where each of its feeders has readings. Its later reads wait for that one, and leave out any others.
- Keepers add up only the meters that were listed, and so looked up.
- A meter that seemed to be on one feeder is not remembered. If a later feeder finds its own step inside one of that feeder's, it adds none and is in doubt.

**Rejected.** A check after the read would fail long queries whenever a meter moves away and back. Keeping the later feeders' rows from the first read has no bound on memory.

**Cost.** A meter with no feeder in part of the window is also read by itself on its named one. With 5,000 such among 105,000 meters, an increase by feeder took 6.4 to 8.2 s, where it took 4.7 to 6.7.
With none it took 0.5 to 0.7 s, and 0.5 to 0.9 before (three runs each, on a busy machine).

**Test.** `TestReadingsThatComeDuringAnIncreaseLeaveEachStepUnderOneFeeder` makes twelve kinds of change before each scan in turn.

This left [deletes, first feeders and third feeders](step-under-two-feeders-after-a-change.md).
