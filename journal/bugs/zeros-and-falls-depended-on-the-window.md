# Zeros and falls depended on the window

**Found by** a property test of short windows against a long one, once its registers were given faults. They were known bugs of 0.6.0.

**How it showed.** Amid ten days of false zeros, a day by itself was a measured 0, while a long window had the true use. Near a fall that no declaration explains, a figure, its mark or its `count` differed by window.

**Cause.** An increase read four days on each side. Zeros that fill those look like a register that is never used, and what a fall means may show only later.

**Fix.** The aim is less than equal rows: a figure that is measured in one window is the same in all. From version 7 on:

- A step from zero to zero is estimated if the register has read above zero since it was last exchanged for one at zero.
- The first scan names each register that is at zero all through the earlier margin. The client seeks its last reading above zero, or else its first later one, and reads that far. One that has none stays measured.
- That scan also names those that fall near an end of the window, and they are read for twelve days on each side.

Declared counters, `net` registers and loads are left as they were, and so is a series that falls over 128 times, which is no register.

| 3,000 random faulty registers, each day alone against 60 days (`-fall-seeds 750`) | days of 180,000 that break that aim |
|---|---|
| 0.6.0's rules | 2,610 |
| The rules above, with no search for a first later use | 52 |
| The rules above | 10 |

**Wrong guesses.** Falls were first sought only in the margins. That missed daily registers with four days of false readings, whose fall is a step further off: 18 of 150 districts had such a day or another. The scan now looks two days beyond.
Zeros from a meter's very first reading had been forgotten, and were 42 of the 52.

**Rejected.** Marking four days around every fall needs no search, but in a trial it marked 56,529 days in place of 21,922. Reading twelve days of every register would triple the work of a short window.

**What remained.** A chain of faults can be longer than any margin, and a fall just at a change of feeder was not named. Both were [mended later](a-chain-of-faults-outlasted-the-margin.md).

**Tests.** `TestADayAmidLongFalseZerosIsEstimated`, `TestZerosFromAMetersFirstReadingAreTheSameInEveryWindow`, `TestAFallIsExplainedByTheSameReadingsInEveryWindow` and `TestAFaultyRegistersDayThatIsMeasuredInOneWindowIsTheSameInAll` fail without it. `TestZerosThatAreKnownToBeTrueAreMeasured` holds the other side.

**Cost.** The true zeros of an undeclared counter, or of a replaced meter that stays idle, are marked until that is declared. An increase fails while a restore holds times within six days of it, and not four.

| a feeder's hourly increase for one day, by HTTP: the least of 31, in ms, on five nodes that shared eight busy cores | 0.6.0 | now |
|---|---|---|
| 100 registers, read every 15 minutes | 12.3 | 12.5 |
| 30 registers, read every 10 s | 13.3 | 9.9 |
| 100 that have read zero for all of their year | 10.7 | 28.2 |
| 100 undeclared counters that are reset daily | 42.5 | 122.1 |

The data had just been written, and the medians were two to five times those. The time for registers that are never used grows with their history, which was not measured beyond a year.

**What a tester of the fix found.** A register at zero was followed only if its first reading in the margins lay before the window's end. One that lay just at the end closes a step over the whole window, which was a measured 0 again.
`TestFalseZerosAreEstimatedThoughAnOutageEndsWithTheWindow` shows that mended. Another find, [zeros on a new feeder](false-zeros-were-measured-on-a-new-feeder.md), was mended later.
