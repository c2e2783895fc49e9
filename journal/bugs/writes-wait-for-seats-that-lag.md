# Writes wait for seats that lag

**Found by** a sweep of simulator seeds: 9102629 at 6dbf9ba.

**How it showed.** Two machines died, and three seconds later the directory still took no write. No answer was wrong.

**Cause.** Two of the seats that were left had fallen about a thousand entries behind in a flood, and were gaining some 150 a second. Nothing commits until enough of them have caught up.

**Still open.** No fix was tried. A leader would have to slow its writes to the pace of its slowest seats.

**Test.** `TestARangeServesWhileTheSeatsThatAreLeftCatchUp`, which is expected to fail. With 20 writes in place of its 1,700, the range serves.
