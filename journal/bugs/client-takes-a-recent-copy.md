# A client took a copy of its running cluster

**Found by** a model reviewing the design.

**How it showed.** It was argued. A client that is led to a copy uses it, if the copy was taken after the client last dialled.

**Cause.** The client's lineage was as old as its newest connection.

**Fix.** Narrowed: it shakes hands every 10 s, and the root range moves on every 5 s. No full fix exists. Take two runs with the same news at the client. In one the cluster loses power and comes back at other addresses.
In the other a copy of that moment starts there, while the original is out of reach. The client gets the same bytes in both, and must be served in the first.
A restore of such a copy in place is also read until its root range has branched, since nodes of a sound cluster may lag on one branch as well.

**Test.** `TestAClientWithAnOldSessionRefusesALaterCopy`.

**Since.** With [stamps](../stamps.md) a copied folder serves nobody. `TestCopyAtItsOriginalsAddressesServesNobodyUntilItHasMoved`.
