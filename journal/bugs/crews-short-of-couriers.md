# Some crews were short of couriers

**Found by** a model of 3,000 servers. Some crews had 5 to 8 couriers in place of 16, and one of those needed 152% of a core.

**Cause.** A crew was drawn only from its own spans' nodes, and spans under one range of the top share theirs.

**Fix.** It is filled with nodes of the top that have no duty.

**Test.** `TestEveryCrewOfALargeClusterIsFull`.
