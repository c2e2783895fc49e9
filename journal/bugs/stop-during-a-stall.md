# A stopping node left while a third seat was held up

**Found by.** A test that failed once under load.

**How it showed.** The node took the range for down already and left, so it stayed down.

**Cause.** A seat counted for only 0.3 s after its last answer.

**Fix.** One that has said it will stay counts for 5 s of silence, or until its farewell. A stop can take that much longer.

**Test.** `TestAStopWaitsWhileAThirdSeatIsHeldUp`.
