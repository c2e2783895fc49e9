# `status` left out a range that was down

**Found by** a test: `TestAcceptingALossFirstNamesTheKeysAtRisk` failed 3 of 112 runs.

**How it showed.** Soon after three of five nodes died, `status` went from two unavailable ranges to one for about a second. `forget --accept-loss` then named only one as at risk.

**Cause.** From reading: a leader that has stepped down stops speaking for its range before the seat that takes over begins, and a range counts as missing only after some beats.

**Fix.** A seat that hushes a speaker takes over at once, and a speaker gives way only to one that speaks. While ranges are left out and fewer seem unavailable, the summit keeps its last overview for a few beats.
Keeping it alone, for three times as long, also worked, but a recovery then took 4.5 s to show, where 3 are promised.

**Test.** `TestASeatThatHushesASpeakerTakesOverAtOnce`, `TestARangeThatIsDownStaysDownWhileNoSeatSpeaksForIt`. Polled for two seconds after such a kill, the count fell in none of 210 runs.
