# Small deletes made a total twenty times slower

**Found by** a model testing [an earlier fix](delete-hides-a-move-from-a-total.md).

**How it showed.** Beside three small deletes a second, a total of all feeders took 35 to 40 s, where it had taken 2. Of its 100,000 meters, a third had moved long before.

**Cause.** Any delete or step of retention in a range counted as one that might hide a move. After two, the total went by the directory, and read each meter that had ever moved singly.

**Fix.** A store remembers its last 128 deletions in memory, and the second listing names those that meet its keys and times. Others cost nothing.
If they were of single meters, the total looks up only those, and goes by the directory only if one has been on two of its feeders. What a store has forgotten, as after a restart, counts as a delete of everything.

**What remains.** A first delete within the total's keys and times still has it read twice. Steady deletes there of whole feeders, or of meters that have moved, still make it slow. The answer is right.

**Test.** `TestDeletesThatCanHideNoMoveDoNotSlowATotal`, `TestAScanAccountsForEachDeletionThatMeetsIt`, `TestEveryKeepersListingNamesADelete`.
