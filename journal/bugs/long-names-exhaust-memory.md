# New series with long names took a node past its memory

**Found by** a model testing crashes and hangs. The wide line was found by reading, while writing the test of all limits at once.

**How it showed.** With all limits reached at once, a node with `--memory 512MiB` held 915 MiB.

**Cause.** Three things were counted by their bytes on the wire. A record of three bytes can repeat a key of hundreds, which a head holds in full.
Heads were checked when an entry arrived, and not when it was fed, so a new keeper replayed its whole log unchecked. And one line of 64 KiB can be 4 MB of points, of which 256 KiB were charged.

**Fix.** Pieces, entries and queues go by a batch's weight, which counts an eighth of its keys' bytes. A store is fed no points while the heads are a quarter over their bound, unless the disk is full and no flush could help.
A write over HTTP is charged for the points that it has parsed. A split that is replayed at a start still feeds all entries before it at once.

**What is left.** In 21 runs the peak was 226 to 582 MiB, and twice over the budget. A profile at the worst had 393 MB live, over half of it heads, which leaves the collector too little room.
A wide line is since charged for the parser's copy of its names too, and 12 more runs peaked at 476 MiB. The test requires one and a half times the budget, and reports any more than the budget as a known bug.

**Test.** `TestANodeStaysWithinItsMemoryWithAllLimitsReachedAtOnce`, `TestANewKeeperOfManySeriesStaysNearItsBound`, `TestLongKeysEndABatchByTheirWeight`, `TestALineOfManyLongChannelsIsChargedForItsPoints`.
