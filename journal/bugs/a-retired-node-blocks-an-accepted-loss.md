# A node that had left blocked an accepted loss

**Found by** a model testing the [wait for late keepers](an-accepted-loss-replaces-a-late-keepers-range.md), which caused it. No release has it.

**How it showed.** One of twelve nodes retired with `node leave`. A blackout then destroyed the five machines of a range whose route nobody had stored.
`node forget --accept-loss` said to name the retired node too. Once it was named, the command refused because that node "may still hold it".

**Cause.** Records of seats that were given up are kept for good, so they also lead to nodes that have left. A name could excuse such a node.
But with no route, every name also stood for one of the range's own nodes, which must answer. Only addresses in `--join` were exempt.

| option | verdict |
|---|---|
| Undo the wait | A late keeper's range would again be replaced, which is worse than a refusal. |
| Leave old records out | With no route, nothing says which are old. No running node need know that a node has left. |
| Exempt the names in the records of that gap | With two gaps, one would ask for a name and the other refuse it. |
| Have every such node started with an empty folder | A cluster of some age would need many. |
| **Once five named nodes answer, take the silent names as gone for good** | Chosen. It replaces the exemption of addresses. |

**Fix.** `namedHolders` does that. A node that is a running node's partner, or is in a route to those keys, must still answer, and the error says to start it with an empty folder. The manual now has both errors.

**Cost.** If five named nodes answer, a sixth that is named, silent and in no route or running range no longer stops the command. It rests on the operator's word that its disk will never serve again.

**Tests.** `TestANodeThatIsGoneForGoodCanBeNamed` follows the first error's advice. `TestNamingASixthNodeDoesNotExcuseOneOfTheFive` has one of the five silent, and then starts it. Both fail without the fix.
The second at first stopped a node that was not in the stale route. The command refused that too, but for its address in `--join`.

**Runs.** The finder's script passed twice with no routes, each time by naming the node as told, twice with a fresh split, where the command did not ask for it, and once as its control.
With routes from before the node left, the command said three times of three that it may still hold the range. Starting it with an empty folder then let the command pass within a second.
