# `purge` passes while a replaced node is on its way back

**Found by** a model testing deletes under faults.

**How it showed.** A replaced node was started at a new address with the deleted readings on its disk, and for a few seconds `purge` still passed.

**Cause.** `purge` calls a replaced node at its last address, and leaves it out if nothing answers. The new address is known only once the node has checked that it is no copy, and has called.

**Fix.** At first none. Until its first message, the others see just what they saw while it was off. To list every replaced node that does not answer would keep `purge` from ever passing after a machine has been scrapped.
Now it does just that, and [`node scrap`](../three-copies.md#former-holders) gives the missing fact.

**Test.** `TestPurgeListsAReplacedNodeThatIsBackAtANewAddress`.
