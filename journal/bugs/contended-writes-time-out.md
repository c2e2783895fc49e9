# Writes to contended keys timed out on idle cores

**Found by** a model testing service, and by the project's fault runs.

**How it showed.** Syncs took 0.25 s, no node was down, and six senders' batches shared ten readings. 8 of 104 writes got 503, with the cores 93% idle.

**Cause.** Such a write went round up to five waves, which cannot show that they overlap their rivals. Its sender then needed about four commits to show that, since the leader told time only by committed entries.
It also waited for rivals that were sure to turn it back, and held up the queue behind it.

**Fix.** A key that is still contended in a sequel goes to its sender. The leader ranks writes as it first turns them back. Of two that have come again, the later was wanted after the earlier began, so it wins with no wait.
A write that comes again also follows all that were in flight when it was turned back, and waits only for a rival whose value it can take. No message changes.

| build | failed | slowest, s |
|---|---|---|
| Two waves, and following those in flight (three runs) | 3 of 73, 1 of 75, 4 of 71 | 3.5 |
| Also ranks (two runs) | 0 of 113, 2 of 128 | 3.5 |
| Also no wait in vain | 0 of 205 | 2.2 |
| **Kept:** a key leaves the waves only once contended twice (two runs) | **1 of 125,** 0 of 309 | 3.5 |
| Or once, in a sequel, while entries are in flight | 0 of 220 | 3.1 |

We had guessed that the waves were most of it. Cutting them alone raised the median from 1.3 s to 2.

The third build also sent a new gatherer's senders to the ranges, which `TestANewGathererHasTimeToConnect` caught.

**Still open.** In the slow writes that we traced, the sender was turned back only once, but began after 1.5 to 2.4 s of waves.
A story in the simulator did not show it: with six senders and such syncs, the slowest of 1,384 writes took 2.8 s.

**A second look.** Traces of each piece showed two more causes, both in the sender. A call is answered once all its pieces are, so word that one was turned back waited for the others' commits, and was stale when it came.
And from its second repeat on, a piece named its leader's answer before the last, so it could not follow the writes then in flight. A few contended pieces now get a call each, and name the latest answer.
In two runs each, in turn, the slowest of 236 writes took 2.7 s, and of 254 without those changes 2.8. None failed either way, so the gain is shown only by `TestAWriteThatIsTurnedBackTwiceWaitsForNoCommit`.

**Cost.** A leader remembers up to 1,024 writes. Contended keys take more calls, and fewer commits.

**Tests.** `TestAContendedKeyGoesRoundOnlyTwoWaves`, `TestWritesThatWereTurnedBackTogetherWaitForNoCommit` and `TestAWriteFollowsOnlyThoseInFlightWhenThisLeaderTurnedItBack` were seen to fail without the fix.
`TestContendersKeepTheirOrderAndAreSeldomTurnedBack` checks that no write which was given up wins.
