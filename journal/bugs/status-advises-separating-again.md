# `status` advised `node separate` after that had been done

**Found by** a model testing moves.

**How it showed.** Two moved survivors were separated, and three nodes started with empty folders. `status` still said that no loss could be accepted, though it could.

**Cause.** The seat with the first name speaks for a range with no leader. An emptied node judged by its own folder, which nobody separates.

**Fix.** A report says whether its folder is separated, and a seat that lacks the best log gives that one's reason. Who may mark a loss is unchanged. The advice now asks for a new label, since a folder that has moved again needs one.

**Test.** `TestEmptiedNodesAdviseSeparatingOnlyUntilThatIsDone`.
