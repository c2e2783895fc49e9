# Three doors skipped a guard

**Found by** two models, one testing the guards and one reading the design, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A token with `queries=1` listed 300,000 exchanges 40 times at once, and a node of 512 MiB passed 1,280 | The handler called the client itself, and held the list | A query's handler only returns a plan, which the router admits. The list streams. | `TestATokenAtItsLimitIsRefusedAtEveryRoute` |
| One write call of 900,000 empty pieces took a node to 1,238 MiB | Only senders kept the limits | A node refuses over 8,192 pieces, 8 MiB of batches or a million values. Calls that follow feeders have the last limit too. | `TestANodeChecksTheLimitsThatWritersKeep` |
| A drain and its cancelling within 5 s left one line in the admin log | Any call of the same method and token passed for a poll | Only the same request does | `TestOnlyARepeatedRequestGoesUnlogged` |

**Rejected.** Making status, settings and the console's view of ranges count as queries. They scan nothing, and are needed most during an overload.

**Cost.** A long list of exchanges can now fail after its first rows, with the usual ending.
A client of version 4 does not split a call by its pieces, so it would be refused by a node that led over 8,192 of its ranges.
A node still pays for a write by its bytes on the wire. 300 connections that each sent 8,192 empty pieces took one of 512 MiB to 490.
