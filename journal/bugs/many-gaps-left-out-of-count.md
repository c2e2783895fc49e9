# A meter with many short gaps fell out of a feeder's count

**Found by** a model testing increases.

**How it showed.** The last 34 of 90 days had a count of 0, though the meter had never been on another feeder.

**Cause.** Past 4,096 silences, each was put in doubt without a look at the directory.

**Fix.** At first the rest were looked into as one. The limit has since gone, and only a gap in which another feeder has the id is left out.

**Test.** `TestOfManyShortGapsOnlyOneSpentElsewhereIsLeftOut`.
