# A range that was given up with all five seats comes back to life

**Found by** a model testing the fixes for accepted losses.

**How it showed.** On 12 nodes, the five machines of a range were killed, the loss was accepted, and the data sent again. The five then started on their old disks while the other seven were down. In 3 of 3 runs they answered 200 with the old history, and acknowledged writes that vanished when the others returned.

**Cause.** From reading: founding the range again fences none of its old seats, so they recover among themselves. No release could accept such a loss.

**Fix.** Not tried. A range that recovers from a blackout could first confirm its epoch with a neighbour.

**Test.** None yet.
