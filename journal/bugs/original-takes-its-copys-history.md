# A cluster took the history of a copy that started first

**Found by** a model testing the core.

**How it showed.** One original node started while its copy was down, joined the drill, and brought the drill's log to the other originals. Their own points were gone.

**Cause.** The copy calls at the addresses that it remembers. An original that has not yet branched sees the copy as its own future.

**Fix.** A node takes a later branch only from an address that it knows, and in a range with no leader admits a moved seat only if `--join` links the two, or a known peer vouches.
The second rule is for a copy that has yet to branch, which would use an original to complete its survey. Letting a minority move unasked was dropped: two copied nodes and one original
could then start a history, which the rest of the copy would join. Cost: a node that was down while its cluster moved needs a new address in `--join`.
A node with no seat and no lineage is exempt: at first it was not, and emptied nodes whose seed knew no more than they did stayed out (3 of 150 simulated seeds).
If `--join` links a copy and its original, nothing tells the case from a move.

**Test.** `TestAnOriginalNeverJoinsACopyThatStartedFirst`.
