# A woken process was ignored for good, if its address had been reused

**Found by** a model that read the records of earlier bugs.

**How it showed.** Only in the code. Peers had taken a later start for its restart, and that start was gone.

**Cause.** They told it to start again only if the other had had another address.

**Fix.** They tell it whatever the address. Two live processes cannot restart each other, since it is told only while the other is silent.

**Test.** `TestAStartIsDisplacedAtItsOwnAddressToo`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
