# A lone reading held for longer than the manual said

**Found by** the independent checker, in one estimated row of a fault run at a7e995b2 (seed 210). It allowed a sum of -3.500 to -3.425, and the answer was -22.076.

**The readings.** The window is 120 s long, and times are seconds from its start.

| time | feeder | value | holds until, by the checker | by the product |
|---|---|---|---|---|
| -160.6 | 5 | -3.230 | -69.1 | -69.1 |
| -69.1 | 5 | 19.537 | -50.0 | -50.0 |
| -50.0 | 14 | -49.337 | 10.0 | 55.2 |
| 55.2 | 5 | -0.054 | 77.3 | 77.3 |

By its own feeder, the second reading would hold until 55.2. Both sides take the id for one wandering meter, and cut that hold at -50.0.
The product hands the rest to the reading on feeder 14, while the checker gave that a minute. 45.18 s more of -49.337, over 120 s, is -18.576, which is the whole difference. No fault had a part in it.

**Which was wrong.** The checker followed the manual, which gave that rule only for a feeder that has fallen silent. So the manual was wrong, and the checker with it.

- The rule is deliberate: it came with [the beat](wandering-meter-counts-twice.md), and is in the release, whose figures are frozen.
- Without it, one more reading would make a meter go dark at a time when it otherwise holds. Of 400 seeded quarter-hourly meters with missed readings and one misfiled, that reading's bucket was short in 30.
  With the rule taken out it was short in 59, and some of those kept only a fifteenth of their load.

**Fix.** [The manual](../../docs/reference/estimator.md#loads) now states the rule in full. The product is unchanged.

**Test.** `TestALoneReadingTakesOverTheHoldThatItCutsShort` fails with the rule taken out. The estimator's own tests, and those of wandering meters, had all passed without it.
