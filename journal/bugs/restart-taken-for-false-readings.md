# A register that began again was taken for false readings

**Found by** a model testing clients and connectors, and by one that generated registers which are reset daily.

**How it showed.** A new meter in an empty house read 0 for ten days after the old one's 9,538. That was billed as a rollover, 462 kWh too many, and called sure.
A register that is reset daily lost a day whenever it soon passed the day before.

**Cause.** Readings were false whenever the register was later on its old course, however it got there.

**Fix.** They are not if it fell to near zero, and passes its old course at the pace at which it then goes on. The pace at the fall would not do, as the leap back from false readings is part of it.
Where zeros could be false too, the step is in doubt. A reset to a first reading of over half the last one is still taken for something else.

**Test.** `TestIncreaseOfRegistersThatStandOrLeap`, `TestIncreaseOfUnevenLoadsIsWhatWasUsed`.

**What it missed.** A model testing the fix found 7 of 520 days wrong for solar counters. From a dull day's end, the search went on past two more resets, and took a sunny hour for the leap back.
The search now ends at a second reset, and the steps of a running register set the pace on both sides.
No test failed without that at the usual seeds. `TestEveryRunOfWeatherKeepsASolarCountersDays` does. The search has since been [replaced](register-rule-was-wrong-and-sure.md).
