# Writes passed before their plan had the new ranges

**Found by** a model testing a cold start on 120 servers. In one run they went straight to the ranges, and filled 69 machines.

**Cause.** A client stopped waiting when the cutting was said to be over, or after 15 s. The plan took up to 25 s to count the ranges.

**Fix.** A client that has been told to wait goes on waiting while its plan is young. News of more ranges renews its 15 s, up to a minute.

**Test.** `TestAWriteThatHasWaitedForTheCuttingWaitsForAPlanThatHasItsRanges`. The fix has not been run on servers.

**Cost.** If a cutting is abandoned while the cluster is still young, writes wait out their 15 s.
