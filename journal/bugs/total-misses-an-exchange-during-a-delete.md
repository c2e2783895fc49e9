# A total missed an exchange during a delete

**Found by** a model testing [an earlier fix](refiling-loses-an-exchange.md).

**How it showed.** Ids were undeclared. Readings were on two named feeders, and their exchange on one. A total increase was 12 before and after a delete of that one, but 15 with no mark during it.

**Causes.** The search found the exchange on the old feeder, and the sum then found the readings only on the new one. They had come there before the query, so it saw no refiling.
And a search of some feeders could pass the new one before the delete, and the old one after. It looked again only at joined feeders.

**Fix.** If a range has had a deletion during the read, the query asks the feeders on which an exchange did not hold. If one has it now, the total is read again.
That left one wrong answer in the simulator, which showed the second cause. The search now looks again at its own feeders too.

**Cost.** Up to two more reads of exchanges beside a delete. A total that such deletes keep overtaking can fail, as with any refiling.

**Test.** `TestATotalIncreaseKeepsAnExchangeThatADeleteHandsToATwinMeanwhile` deletes after each scan in turn, and was seen to fail without the fix.
On real processes, with the gateway paused during each delete, 139 of 1,387 answers were wrong before. None of 1,186 was with the first half of the fix, and none of 407 with both.
