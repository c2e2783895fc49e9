# `upgrade finish` passed over a running node of 0.6.0

**Found by** a model testing writes and upgrades, on processes.

**How it showed.** A node with 0.6.0 had been cut off from its peers for 8 s, but not from the command, and `node list` showed it as up. `upgrade` named no older node, and `finish` succeeded. The node exited when its link came back.

**Cause.** The command asked only the nodes that another hears or links to. `aside list` went by the same roster, and so left out what such a node has set aside.

**Fix.** That roster also asks the nodes whose seats are silent, as `node list` does. So it finds a cut-off node until its last seat has been replaced.

**Cost.** While a machine with seats is switched off, each of those questions waits for its silence.

**Tests.** `TestNodesThatTheirPeersHaveLostAreAskedToo`, on a mock, fails for both commands without the fix. The finder's script and its control passed with it, once each.
