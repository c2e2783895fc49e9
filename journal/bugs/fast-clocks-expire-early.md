# Fast clocks expired points early

**Found by.** The project, by argument, for three fast clocks. A model testing with skewed clocks found that a move lets two do it.

**How it showed.** One zone's clocks ran 60 days ahead. When a seat moved within that zone, the range lost all its points, and then refused live readings.

**Cause.** The leader took the third-fastest clock of all seats, which are six in a move, and believed any jump.

**Fix.** The time must have been reached by a majority of the descriptor. Each machine also counts from the last believed time, starting from the admin's, and clocks that get a minute ahead of the count are not believed. A jump across a blackout cannot be told from real time: an hour and a step are believed, and more waits for an admin to set the period again, which `status` asks for. So three fast clocks can still be early by that much, or by creeping ahead under a minute a step. The slowest clock was not taken, since one seat could then stop retention.

**Test.** `TestASeatThatMovesInAddsNoThirdFastClock`, `TestClocksThatJumpTogetherRemoveNothingEarly`. `TestClocksThatGainUnderAnHourInABlackoutRemoveNothingEarly` is expected to fail.
