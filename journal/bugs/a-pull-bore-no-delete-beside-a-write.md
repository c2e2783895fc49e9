# A pull without its pins failed for one meter's delete and another's write

**Found by** a model testing the fixes for operators.

**How it showed.** During a long pull the nodes were restarted in turn, a meter with one feeder was deleted, and another meter sent a live reading. The pull failed at its end, though the manual says that it bears such deletes. Without the reading it was whole.

**Cause.** A step of retention takes the place of all removals before its horizon in a range's record. So the check for refiled readings suspects any write before that horizon, whose delete it may no longer see.
It took the horizon from every removal, and the delete of a whole meter has no end. That was idle while any delete was suspect by itself, and undid the exception for meters with one feeder. Queries paid for it with a second read.

**Fix.** The horizon comes only from the removals that the list of deletes leaves out as steps, by one predicate for both.

**Why nothing is missed.** Only `Expire` drops a removal without leaving a delete that covers it, and it leaves a step with a horizon at least as late.
A step's span is all points, which lies in no one feeder, so it is never blurred, and a split copies it whole. A record that has forgotten a step after the mark has raised `Since` past the mark, and then all counts as deleted and written.
A meter that is deleted and then written under another feeder has its second entry first, so it is no longer taken for one with a single feeder.

**Test.** `TestAPullThatHasLostItsPinsBearsADeleteBesideAWrite`. `TestAStepOfRetentionHidesNoReplacementAndFailsNoOtherQuery` keeps the rule's purpose.
