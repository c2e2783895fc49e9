# A resting leader took lost datagrams for a jam

**Found by** the simulator, once [its seeds had moved](../random-streams.md): seed 6 of `TestNobodyIsTakenForDeadWhenDatagramsStopArriving`.

**How it showed.** A network began to drop datagrams while the cluster was at rest. A range then had no leader for over half a second, though every node ran.

**Cause.** The range proposed an entry of its own, which wakes no node. The answers went as datagrams, and were lost. At rest a node takes 2.8 s to miss a heartbeat and turn to the way that resends.
But after 1.5 s a leader takes seats that are alive and do not acknowledge for jammed, and resigns.

**Fix.** A follower that is stuck for four checks wakes the leader's node, which then finds the loss in a third of a second.

**Test.** `TestARestingLeaderDoesNotTakeLostDatagramsForAJam`, which failed under two of its eight seeds before.
