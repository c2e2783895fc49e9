# `upgrade finish` waited without end for a node that was cut off

**Found by** a model testing the fixes of queries and settings. The command had not ended after 150 s.

**How it showed.** Seven nodes were taken from 0.6.0 to this release, each in its own network namespace. One then lost its routes to the others, and they to it, but the command could reach all.
`finish --timeout 30s` ended with `nodes that have yet to store it: 1`. The six others had the version within about a second.

**Cause.** The command waited for every node that answered it. But a node learns the version only from its peers.

**Fix.** From 8 s after the version has risen, it passes over the nodes that no chain of partners joins to one that has it. It names them as `waiting`, and succeeds.
The outcome is that of a command which cannot reach them either, or of machines that are switched off. The 8 s are for a node that has just started, and has yet to meet its partners.

| option | verdict |
|---|---|
| The command tells the node | A node takes the version only from a peer whose history it has checked, so that an upgrade rehearsed on a copy cannot end the original's way back. A command would go round that check. |
| Pass over a node that hears nobody | Two that are cut off together would still hold it up. |
| **Pass over those that are joined to no node with the version** | Chosen. |

**Wrong guess.** The first try took away only the node's own routes, and the command ended in 1.1 s. The node still received its peers' packets.

**Runs.** With the fix, the command succeeded after 8.3 s with one node cut off, and with two together, once each. All seven folders had version 7 within 8 s of the healing.

**Test.** `TestFinishingWaitsOnlyForNodesThatCanHearOfIt`, on a mock. Without the fix it waits until the nodes learn the version.
