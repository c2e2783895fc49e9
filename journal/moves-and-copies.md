# One rule for moves and copies

[Stamps](stamps.md) have replaced this rule.

The rules for a node at a new address grew by one case for each bug, and three times broke a procedure of the manual. So we wrote the rule down first, and tested the code against it.

`TestJoinAloneDecidesWhoRejoinsAfterAMoveOrACopy` starts a stopped cluster of five seated nodes and two spares in 147 ways: three kinds of folder, seven sets of movers and seven shapes of `--join`.
It works out from the graph of `--join` alone who belongs together. Those must serve, and no other may have dealings with them. A moved folder is the same as a copied one, so each row tests both.

19 rows failed at first, all but one by two exceptions in the code. Each was a known issue, and both were taken out.

| exception | why it was there | now |
|---|---|---|
| A folder that was just separated counted as linked | Spares that had moved took no part in the tree, so no loss could be accepted | They do, and ask any node that `--join` has introduced for routes. |
| A spare of the release with no `--join` went by its hints | Nothing else leads it back after an upgrade | It waits, and says why. It needs an address in `--join`, or its own in another node's. |

Taking out the first needed two additions, which the table and real processes showed.

- `node separate` removes the lineage, so a separated spare that had stayed could not see that a copy had run. It now believes no unknown caller until it has one. Treating such callers as ahead was tried, and kept the movers of a real move out.
- A spare of the release doubts callers that are astray, as it may be their original's. A separated one does not, or a loss could not be accepted when every `--join` named one spare.

## What no rule closes

In each of these, every disk, flag and message is the same as in a case that must work.

| known issue | looks like |
|---|---|
| [Movers that name only each other](bugs/movers-that-name-only-each-other.md) stay out | A drill of their folders |
| [A copy that accepts a loss](bugs/copy-that-accepts-a-loss.md) at its original's addresses, or linked to it | The cluster after a real loss |
| [An emptied node with `--cluster`](bugs/emptied-node-joins-a-copy.md) joins a copy that has run | The cluster after a move |
| [A client takes a recent copy](bugs/client-takes-a-recent-copy.md), and a place of backups one at the same addresses | The cluster after a blackout |
