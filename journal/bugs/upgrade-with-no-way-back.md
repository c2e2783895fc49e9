# The manual's upgrade hung, with no way back

**Found by** a model testing the operator's tools.

**How it showed.** The first node of a rolling restart never became ready. The earlier program then failed on its folder with a decoding error.

**Cause.** The manual had not followed the wire version. A node rewrote its records before it had met a peer, and a seat's record changed under its old number.

**Fix.** The manual says to stop all. A node leaves an earlier release's folder alone until two peers answer with its own release and none with another. It then first raises the format of `identity.json`,
which every release reads first. The seat's record and the manifest have new numbers too. Cost: a lone node cannot open an old folder, and the folder is read twice at that start.

**Test.** `TestFolderIsNotConvertedUntilItsPeersAreUpgraded`.
