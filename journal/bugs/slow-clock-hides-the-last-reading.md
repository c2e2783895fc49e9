# A slightly slow clock hid the last reading

**Found by** a fault run on real processes with wrong clocks, by a model that had not written the code.

**How it showed.** `latest` with no `to` lacked an acknowledged reading, unmarked, if the asker's clock was under 2 s slow. With two nodes an hour slow and two others down, it was empty.

**Cause.** An asker's own clock stood in for the nodes' median whenever the two were within 2 s. And two slow clocks are the median of three.

**Fix.** The present is never earlier than the median. A node's clock counts as equal to the asker's if the round trip allows that, and otherwise as the latest that it can have been.
Last readings, and the search for outages, go by the third slowest clock if that is later than the median.

**Rejected.** Adding 2 s to the bound would let in readings that are dated ahead even when every clock is right.

**Two more of its kind,** found by the same runs:

- The nodes' time is carried forward for up to 10 s on the asker's timers. With those 8% slow, one read in 16,811 lacked a reading 0.55 s old. The bound of last readings now allows for timers that lose a fifth,
  but by no more than the asker's clock was behind. Without that cap, a clock that is a millisecond slow would let in readings that are dated 2.5 s ahead. Slow timers under a clock that was not behind are not allowed for.
- A node whose clock was months ahead refused summaries with no `to`, as having too many buckets. It now asks for the present before it refuses one (`TestBucketsUpToAnOpenEndAreCountedByTheNodesClocks`).
  Asking every time would make all summaries depend on three clocks.

**What remains.** A total still ends at the median of three, since too late an end gives a wrong mean as well. Refusing it would stop totals for one wrong clock beside two dead nodes.

**Tests.** `TestAnAskerWhoseClockIsALittleSlowGetsTheLastReading` and `TestTwoSlowClocksOfTheThreeThatAnswerHideNoLastReading`.
