# A swap for a meter that reads higher passes for use

**Open. Found by** a model that [generated sites from their true use](register-rule-was-wrong-and-sure.md).

**How it shows.** A register goes from 145 to 205 in half an hour, where its greatest step is 6. The day is 63 kWh for 4.6, with `estimated` 0.

**No fix exists.** Let a meter be swapped for one that reads D more. A sound meter that uses D more in that step, and the same at all other times, has the same readings. So a rule marks both or neither.
To mark every swap it must mark every rise, which is every meter in use. Any other rule only chooses the least D that it marks.

**Tried.** Lowering that bound, which is ten times the pace. The sound meters are Ausgrid's customer 12, read every ½, 1, 6 and 24 hours.

| bound | generated swaps that pass, in 1,000 seeds | days marked of 1,464: its export register | `net`, with four times its panels | its use |
|---|---|---|---|---|
| 10 | 5 | 8 | 1 | 0 |
| 5 | 0 | 27 | 4 | 0 |
| 3 | 0 | 45 | 23 | 0 |
| 2 | 0 | 82 | 79 | 0 |

The generator's least swap is eleven times the greatest step, so its zeros show only that the bound has moved. Sound meters would pay for that, and smaller swaps would still pass. The bound stays.

**Tests.** `TestKnownBugASwapForAHigherMeterCanPassForUse`. A declared exchange makes it right: `TestAPlausibleRiseIsUseUnlessAnExchangeIsDeclared`.
