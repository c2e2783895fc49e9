# A node that was cut off went on gathering and carrying

**Found by** the recorded fault runs `couriers` and `quick-couriers`, on seed 10721 at 42f04089. In a partition that one node bridged, 106 and 47 owed writes failed, most with "no answer" from a courier.

**How it was traced.** Four such cuts in a row failed 201 owed calls of 12,102. A build that printed each failed write's requests and answers, and each slow flight's pieces, then showed two causes here, and [a third](a-small-piece-kept-large-ones-waiting.md).

1. A server checked whether it was cut off only for requests that had no points. In version 6 each offer followed one of those, but a courier's offer follows none. So a gatherer that reached no leader kept each offer for 3.3 s.
   The simulator had its own copy of the check, which refused all requests, and so never showed it.
2. Six of eight victims did not count as cut off. Ranges that are split from one have the same seats, so two partners gave a victim most of its majorities.
   As a courier, it told senders that every sound gatherer was silent, until they came to one on its own side. That left their points in doubt.

**Fix.** The gatherer makes the check, for servers and the simulator alike. It also refuses while two thirds of the node's partners have been silent for a second. A lost zone of three has about half of them. `/health` keeps its rule, since such a node still serves its ranges.

| cuts like that one, on four cores | owed calls that failed |
|---|---|
| 42f04089 | 201 of 12,102 |
| With the first mend | 18 of 12,129 |
| With both | Over 80 in one cut of four, for the third cause, which the victims' draw had spared the run before |
| With the third too | None of 14,618, in five cuts |

**A wrong guess.** I expected flights to be slow in finding the seat that reaches a leader across the cut, and planned to have clients remember it. But the lead goes to that seat within moments.

**Tests.** `TestANodeThatIsCutOffGathersNothing`, on processes, and `TestANodeThatHearsFewPartnersCarriesNothing`.
