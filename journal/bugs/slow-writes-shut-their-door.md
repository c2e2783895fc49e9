# Writes that were slow for another cause shut their door

**Found by** a model testing an outage's burst. With 488 seats on each node, five doors narrowed from 160 places to 21, at only 74 batches a second.

**Cause.** When a write took two thirds of its time, the door let in only as many as had lately ended in a third. That supposes that fewer would be sooner. If they wait for the node's loop or for beats, they are not.
Each round then more than halved the door, down to two places.

**Fix.** A write narrows it so only when it has taken seven eighths of its time.

**Test.** `TestWritesThatAreSlowHoweverFewNarrowNoDoor`. Of 300 writes that take 2.5 s however few they are, 255 failed, and now none does. The run with 488 seats was not repeated.

**What is left.** Writes that run out of time for another cause still narrow it. No door can tell that by itself.
