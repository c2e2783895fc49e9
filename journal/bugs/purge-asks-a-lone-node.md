# `purge` passed on the word of a node with no seat

**Found by.** A model testing the operator's tools.

**How it showed.** After a blackout only a spare answered, and `purge` exited with 0 while five disks held the reading.

**Cause.** Nodes are found by way of each other's seats, and nothing checked that the answers covered all keys.

**Fix.** It fails unless they do.

**Test.** `TestPurgeDoesNotPassOnTheWordOfANodeWithNoSeat`.
