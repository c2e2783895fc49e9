# A new or idle client's write ended as unknown after a leader froze

**Found by.** The simulator.

**How it showed.** The write failed with "the writer is not in the retry table", though the range was well a second later.

**Cause.** Its first attempt named an index from before the range's last eviction, and was never answered. The next leader could not tell whether it had been saved.

**Fix.** A client with no index newer than two minutes first asks for one, with no points. The clock decides only whether to ask. It costs a round trip. A bounded table must still forget a writer if thousands of others come within those two minutes.

**Test.** `TestANewClientsWriteOutlastsAFrozenLeader`, with a planted bug.
