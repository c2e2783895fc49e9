# A pause set the present back

**Found by** a model testing summaries.

**How it showed.** A node was paused for 8 s while it asked the others for their clocks. For the next 10 s its totals left out the last 8 s of readings, with status 200.

**Cause.** The time in an answer was taken for the time at which the answer was read. An answer that lies ready can beat the call's time-out.

**Fix.** An answer that is read over 2 s after the question is refused, and the nodes are asked again. Any other is dated to the middle of its round trip.

**Test.** `TestAPauseDoesNotSetThePresentBack`.
