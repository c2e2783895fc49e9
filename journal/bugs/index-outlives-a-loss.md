# A cached index from before an accepted loss let late calls through

**Found by.** A model reviewing the code. Another showed it on real nodes.

**How it showed.** After an accepted loss, a late copy of a delete that had succeeded ran again, and took 100 later readings.

**Cause.** A client kept an index of the written-off log, far ahead of the new one, so it seemed to know of every later entry.

**Fix.** Indexes in calls, answers and the client's cache carry their epoch. A leader takes one of another epoch as zero. Clearing the cache does not do: the first call leaves before the client knows.

**Test.** `TestAnIndexFromBeforeALossLetsNoWriteCrossADelete`, with a planted bug, and `TestADeleteRunsOnceThoughItsSenderKnewAWrittenOffLog`.
