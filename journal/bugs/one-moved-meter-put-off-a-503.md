# One moved meter put off a 503

**Found by** the recorded fault run `gateway`, on seed 10713 at 42f04089. Eight small writes got their 503 after up to 6.6 s, where 3.5 are promised.

**Cause.** A write's time counts from its last saved piece if that had moved meters, or others wait for it. That is [for large batches](../batches-of-moves.md), but one such meter was enough.
So a write with one slow range and one that was down got twice its time. This was found by reading, and shown in the simulator. The run's record does not say which pieces renewed the time.

**Fix.** Those pieces count only once they add up to an eighth of the first stride: about 56 moved meters, or 8 KiB of points. Strides and turns on several feeders renew the time as before; the first try left out the turns, and their test caught it.

**Test.** `TestOneMovedMeterPutsOffNoError`, which took 5.7 s without the fix.
