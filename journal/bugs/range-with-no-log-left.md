# A range that lost all five seats was dead for good

**Found by** a model testing the core, from another's lead.

**How it showed.** Five of twelve machines were emptied. `forget --accept-loss` failed every time, the range's keys took no writes, and the directory could never be rebuilt.

**Cause.** Consent goes to seats, and none was left.

**Fix.** The command finds keys of which no node has a log. If the last known seats have [all answered](given-up-range-comes-back.md), a neighbouring range commits an entry that makes a new range there, empty and marked.
It is an entry, and planned on one descriptor, because two commands that each founded a range would leave two owners. The root range keeps its id, and continues the lineage that the nodes know.
Machines that return with the old range give it up when the tree tells them of the later epoch. Until then they could serve a client that has only the old route.

**Test.** `TestARangeWithNoLogLeftIsFoundedAgainOnce`, `TestTheRootRangeIsFoundedAgain`, `TestLossOfAllFiveSeatsCanBeAccepted`.
