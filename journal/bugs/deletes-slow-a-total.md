# Small deletes made a total twenty times slower

**Found by** a model testing [an earlier fix](delete-hides-a-move-from-a-total.md).

**How it showed.** Beside three small deletes a second, a total of all feeders took 35 to 40 s, where it had taken 2. Of its 100,000 meters, a third had moved long before.

**Cause.** Any delete or step of retention in a range counted as one that might hide a move. After two, the total went by the directory, and read each meter that had ever moved singly.

**First fix.** A store remembered its last 128 deletions, and the second listing named those that met its keys and times. Steady deletes there of whole feeders, or of meters that had moved, still made it slow.

**Fix.** A total now [reads only the meters that it listed](moves-and-deletes-stop-a-total.md), so no delete matters to it.

**Test.** `TestSteadyMovesAndDeletesCostATotalNothing`.
