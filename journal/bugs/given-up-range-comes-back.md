# A range that was given up with all five seats comes back to life

**Found by** a model testing the fixes for accepted losses.

**How it showed.** On 12 nodes, the five machines of a range were killed, the loss was accepted, and the data sent again. The five then started on their old disks while the other seven were down. In 3 of 3 runs they answered 200 with the old history, and acknowledged writes that vanished when the others returned.

**Cause.** From reading: founding the range again fences none of its old seats, so they recover among themselves. No release could accept such a loss.

**Fix.** A range with no log left is given up only once all five of its nodes have answered, with no log. Five machines that are only switched off or cut off thus keep their range.
The cost is that five nodes must be started under the lost names.

**What is left.** If other machines take those names, and the old disks are then all started again, they serve the range. So they may if survivors that missed a split forked over a right half that had left them.
The five hold and hear just what they would after a blackout that the other nodes have yet to return from. To stop them, every recovery would need a word from outside its range, passed along runs of
ranges on the same machines. One dead range would then keep its neighbours down after a blackout. That was not built.

**Test.** `TestFiveSilentMachinesLoseNoWriteThatTheyLaterTakeAlone`. `TestWritesThatFiveOldDisksTakeAreOnlySetAside` shows the [limit](../../docs/operating/disasters.md#limits) that remains.
