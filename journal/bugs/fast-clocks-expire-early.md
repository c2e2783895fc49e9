# Fast clocks expired points early

**Found by.** The project, by argument, for three fast clocks. A model testing with skewed clocks found that a move lets two do it.

**How it showed.** One zone's clocks ran 60 days ahead. When a seat moved within that zone, the range lost all its points, and then refused live readings.

**Cause.** The leader took the third-fastest clock of all seats, which are six in a move, and believed any jump.

**Fix.** The time must have been reached by a majority of the descriptor. Each machine also counts from the last believed time, starting from the admin's, and clocks that get a minute ahead of the count are not believed. A jump across a blackout cannot be told from real time: an hour and a step are believed, and more waits for an admin to set the period again, which `status` asks for. So three fast clocks can still be early by that much, or by creeping ahead under a minute a step. The slowest clock was not taken, since one seat could then stop retention.

**Second fix.** Both remainders had one cause: each step made the clocks' time the new base of the count. Now only monotonic clocks move the count. A step stores how far the clocks were ahead of it, so the minute is granted once, and not again at each step or start.

| option | outcome |
|---|---|
| Believe one minute after a blackout, not an hour | Mends the one test, but a minute a step still adds up. |
| No slack at all | Every restart of a small cluster would leave expired points in answers until an admin acts, against `TestNoAnswerAfterAnOutageHasWhatExpiredInIt`. The count starts from an admin's clock, so it is not exact either. |
| Keep the count in seats' reports | Those go only to leaders, so by our reasoning a rolling restart within one step would lose up to an hour. Envelopes carry it instead, for 19 bytes with a retention and 3 without. |
| Store the count every few seconds | A blackout would lose less, but an idle cluster would write all the time. |

The price is that a blackout makes expiry late by its length and up to a step, until the period is set again. `status` complains only beyond two steps, so that a short one calls no admin.

**Test.** `TestASeatThatMovesInAddsNoThirdFastClock`, `TestClocksThatJumpTogetherRemoveNothingEarly`, `TestClocksThatGainUnderAnHourInABlackoutRemoveNothingEarly`, `TestClocksThatCreepAheadRemoveNothingEarly`, `TestARollingRestartLosesNoCountedTime`, and half of `TestErasingSeeds`.
