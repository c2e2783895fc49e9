# A test's relay let a datagram through that it was to hold back

**Found by** repeating the transport's tests. `TestOnlyFreshSealedDatagramsOfALiveConnectionAreDelivered` failed 4 times in 1,000 on busy cores, with `"held back" was delivered`.

**Cause.** The relay showed the test each datagram, and only then looked whether the path was blocked. The test could unblock it in between.

**Fix.** The relay decides first. The test asks what it did, and passed 2,000 times of 2,000.
