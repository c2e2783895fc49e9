# Slow clocks cut a total's last holds, unmarked

**Found by** a trial with wrong clocks in [the final check](../final-check.md).

**How it showed.** With two of three answering clocks slow, and no reading dated after them, a total's last bucket ended early, with `estimated` 0.

**Cause.** The present is the median of the clocks. Only a later reading marked it as doubtful.

**Fix.** The bucket that it cuts is also estimated if the asker's clock, the third slowest node's, or any two nodes', are over 3 s later.
At first the asker stopped listening once three nodes agreed with it, and so missed two that knew better. `TestHoldsThatThePresentCutsAreEstimatedIfClocksDiffer` has that case, which failed before.

**Cost.** An asker whose clock is fast gets that mark too, as does everybody while two nodes' are. While two of the nodes that are asked hang, the asking takes 0.1 s longer, once in 10 s.

**No row at all.** A later run with all clocks wrong lacked one channel of a total with no `to`. We infer that the present was before the window, which cuts every hold and leaves no row to mark.
But whoever asks from a time until now says that it has come. In such a window, or any that begins after a present which is in doubt, readings now hold in full, as estimates.
The price is that a total from a future time with no `to` has estimated rows where it had none. Two cases of `TestAWindowBeyondADoubtfulPresentHasItsHolds` failed before.
That run's seed then had no wrong total, but **failed** one of 12,504 calls owed service, as refiled.

**Still open,** with no harmless fix: all clocks but at most one are slow together, and no reading is dated later. Every message is then the same as in a sound cluster at the time that they tell, with at most one fast clock, and there the answer is right.
So a mark here is a mark on every sound meter in every live total, or on all of them for one node's wrong clock. `TestOneClockDoesNotOutweighTheAskersAndAllOthers`.
