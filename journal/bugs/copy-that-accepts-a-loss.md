# A copy that accepted a loss wrote off its running original

**Found by** a model reviewing the design.

**How it showed.** It was argued, and then shown in the simulator: the originals took the copy's lineage.

**Cause.** An accepted loss writes off every line that left it earlier, however far that went.

**Fix.** The same rule of [known addresses](original-takes-its-copys-history.md), which is applied to the envelope before any seat sees it.
Bounding the write-off by the highest index heard was not taken: a machine that returns after a real loss may have gone further than any survivor knows.

**Again.** Addresses were the only guard, and seats had since learnt to drop what is written off. With the copy in one original's `--join`, every original took its history, in 8 of 8 seeds, and in some no disk kept the original's points.

**Second fix.** A line writes off only a history that it left by the accepted loss itself. A copy that has run left earlier, by a recovery, and so is turned away. A branch that only the fork commits counts as part of the fork.
A copy that has never run has no such branch, so it may accept no loss: some voter must report from its recorded address, or the node must have been admitted in some range, or be separated.
A seat that waits for the root range takes no consent, which it would otherwise bring to its original.
The cost is that a cluster which moves and loses three of a range at once must be separated first.

**Third fix.** A separated folder could accept a loss anywhere, and so could a copy of it. It now records the address of its first start, and may do so only there.

**Fourth fix.** A copy at the same addresses, or one that `--join` linked to a stopped original, still did it. [Stamps](../stamps.md) replace every test of addresses: no loss is accepted in a survey that a copied folder answers.
`TestACopyAtItsOriginalsAddressesDoesNotWriteItOff` and `TestACopyInTheJoinOfAStoppedOriginalDoesNotWriteItOff` require the refusal.

**Test.** `TestACopyOfSeparatedFoldersAcceptsNoLoss`, `TestACopyThatAcceptsALossDoesNotWriteOffItsOriginal`, `TestASeparatedCopyAcceptsALoss`, `TestALossIsAcceptedThoughTheSurvivorBeganABranchAlone`.
