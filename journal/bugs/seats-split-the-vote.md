# Seats that stood at once split the vote

**Found by.** Sweeps of the simulator.

**How it showed.** Now and then a failover took over 2 s.

**Cause.** All won their pre-votes. Or only a witness had the last entry, and waited for its turn while keepers stood in vain.

**Fix.** A seat gives up its pre-vote to a rival with a better log or a lower id, and stands within two ticks when a rival has an older log.

**Test.** `TestSeatsThatStandAtOnceSplitNoVote`, for the first part.
