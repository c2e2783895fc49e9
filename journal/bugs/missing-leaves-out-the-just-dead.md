# `node forget --missing` left out nodes that had just died

**Found by** a model testing [an earlier fix](forget-takes-dead-nodes-for-busy.md).

**How it showed.** Three of eight nodes were paused, as by a power cut, and `--missing --accept-loss` ran at once. It failed after 48.6 s, saying that the loss was accepted.
With two paused, plain `--missing` said "no node is missing". Run 5 s later, the acceptance took 14.2 s. Killing the nodes did not show it in four tries, as a closed port is noticed at once.

**Cause.** Partners still heard the dead when they were asked, so the order named nobody. Only named nodes were waited for.

**Fix.** While some node is heard but does not answer, the command asks again for 8 s. The same case then took 17.1 s. An order that named no range's node is no longer called an accepted loss.

**What failed.** At first plain `--missing` always waited so. `TestForgettingEveryMissingNodeAsksEachNodeOnce` then failed: one node out of the caller's reach doubled the calls and the time.
The next attempt waited only if it would forget nobody, and so left out a node that had just died beside another.

**The whole fix.** At the first call, a node that has just died and one that is out of the caller's reach look alike, so some later call is needed. One to a partner of each such node is enough.
If that partner still hears it after 8 s, the first roster stands. Otherwise all are asked again. A silent node has used up 12 s already, so this adds one call and no wait.

**Tests.** `TestTheMissingIncludeNodesThatHaveJustDied`, `TestTheMissingIncludeANodeThatHasJustDiedBesideAnother` and `TestAnOrderThatNoRangeTookIsNotCalledAnAcceptedLoss`, which fail without the fix.
