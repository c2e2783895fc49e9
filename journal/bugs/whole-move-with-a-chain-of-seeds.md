# A cluster that moved as a whole stayed down if its seeds formed a chain

**Found by** a model testing recent fixes. It came with [the rule against copies](original-takes-its-copys-history.md).

**How it showed.** All nodes moved, and each named only the next in `--join`. No range recovered.

**Cause.** Each partner at a new address had to be vouched for, and a seed could vouch only for those that it had heard.

**Fix.** Nodes that are both [astray](drill-writes-reach-the-original.md) believe each other. Only `--join` can have led one to the other's new address.

**Test.** `TestAWholeClusterMovesThoughEachNodeNamesOnlyTheNext`.
