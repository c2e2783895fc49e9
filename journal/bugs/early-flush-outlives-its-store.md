# A keeper with a new store waited for a flush of its old one

**Found by** a model reading the code. The simulator then showed it in 8 of 8 seeds.

**How it showed.** A keeper that had flushed for lack of memory became a witness, dropped its files, and was made a keeper again before it had trimmed its log. Its heads filled, and it never fed another entry.

**Cause.** A seat makes no early flush until the last has ended. It still had the index of the old store's, which the new one could not reach without a flush.

**Fix.** The index is forgotten whenever the seat takes up a store.

**Test.** `TestAKeeperWhoseFilesWereDroppedFlushesEarlyAgain`.
