# The lead could not be handed over through a long delay

**Found by** a model, following up a story that failed once [the simulator's seeds had moved](../random-streams.md).

**How it showed.** With every envelope 700 ms late, a witness won an election and passed the lead to a keeper. The range then had no leader for 7 s, and the same happened again. Writes failed for over 15 s.

**Cause.** Raft gives a transfer up after five ticks, or half a second, and takes writes again. The heir's request for votes came later. It deposed the leader, and was refused since its log was now behind.

**Fix.** A leader gives Raft no tick for the first two round trips of a transfer, or 2 s if that is less.

**What remains.** A seat that gave way to a rival's pre-vote waits out its whole turn if that rival has meanwhile heard from the old leader. At that delay it costs 3.5 s.

**Tests.** `TestTheLeadIsHandedOverThroughASteadyDelay` and `TestADelayThatBeginsWithASilenceCostsOnlyTime`, both seen to fail before.
