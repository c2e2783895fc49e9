# A client called its addresses a tie before the third had answered

**Found by** repeating the tests on starved cores. `TestCommandsDoNotTakeAStrangerForTheirCluster` failed once, with "lead to different clusters", though two of three addresses were the cluster's.

**Cause.** The poll of the addresses ended 100 ms after the first answer, even if those so far disagreed.

**Fix.** Once two disagree, it waits up to 2 s for the rest. The test that failed is unchanged. A stranger that alone answers in the first 100 ms is still believed, unless the client names its cluster.

**Test.** `TestASlowSeedStillBreaksATie`.
