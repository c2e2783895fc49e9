# A blind delete uncovered a replaced copy

**Found by** the model that made [the fix before](delete-beside-a-survey-uncovers-a-copy.md).

**How it showed.** In the simulator, the empty feeder and the directory were out of reach before a survey had ended. A delete by feeder took the replacements, so their copies stayed for good.

**Cause.** A delete that could ask neither went on, lest two dead ranges stop all others.

**Fix.** It now says that it is blind, and each range judges. A range takes it only if it has no row of turns for those meters, and has had no loss, restore or declaration of ids. With ids per feeder there are no copies.

**Not taken.** Every range could log that a survey is due. An accepted loss of the empty feeder would then need all ranges.

**Cost.** While both are down, other deletes by feeder fail. Before version 5 all do.

**Test.** `TestABlindDeleteUncoversNoCopy`, whose story showed the bug until this fix.
