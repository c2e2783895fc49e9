# A moved cluster could not accept a loss, even once separated

**Found by** a model testing recent fixes. It came with [the fix for spares](spare-passes-between-copies.md).

**How it showed.** Two survivors and three new machines had all moved, and were separated as the manual says. The root range waited for spares, and the spares for the root range.

**Cause.** A spare that had moved took no part in the tree until it was linked, and nothing else could link it.

**Fix.** A separated folder is linked at the address of its first start, as what it remembers is now another cluster's. One that an earlier release separated is not, since it may have run and been copied since.

**Since.** That let a copy of such a folder pass for it, and [is gone](../moves-and-copies.md). Spares that are astray now take part in the tree with the others that are.

**Test.** `TestALossIsAcceptedOnceMovedNodesAndTheirSparesAreSeparated`.
