# Writes wait for seats that lag

**Found by** a sweep of simulator seeds: 9102629 at 6dbf9ba.

**How it showed.** Two machines died, and three seconds later the directory still took no write. No answer was wrong.

**Cause.** Two of the seats that were left had fallen about a thousand entries behind in a flood, and were gaining some 150 a second. Nothing commits until enough of them have caught up.

**Fix.** We had thought that a leader would have to slow its writes to the pace of its slowest seats. But a witness needs no entry below the floor.
One that has been 256 entries behind for half a second now gets a checkpoint, and skips to it. That takes a flush and three commits, so two deaths within that time still make writes wait, as do keepers that lag.

**Test.** `TestARangeServesWhileTheSeatsThatAreLeftCatchUp`, all of whose 12 seeds failed before.
