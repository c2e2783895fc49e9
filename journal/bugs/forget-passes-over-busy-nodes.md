# `node forget` passed over busy nodes

**Found by** `meterlab check --erase --seed 950`, at da8a36c1, on four saturated cores.

**How it showed.** After a blackout the command succeeded, and 115 of 259 ranges went on waiting for the forgotten node. Only three of eight nodes had logged the order.

**Cause.** It went only to nodes that had answered a first question within 2 s, and no node takes it from another. The other five's disks were not compared either.

**Fix.** A node that others hear is asked again, with 10 s. If one still gives no answer, and a range is left with under three told seats, the command fails and names it.

**Cost.** Ten more seconds, if a running node is out of the admin's reach.

**Test.** `TestForgettingPassesOverNoNodeThatOthersHear`, which was seen to fail without the fix.
