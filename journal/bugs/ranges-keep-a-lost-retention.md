# Ranges kept a retention that an earlier release had lost

**Found by** a model testing the upgrade from 5a2adf5.

**How it showed.** A loss under that release took the setting and spared a range of points. After the upgrade `retention` still said `off`, and the range refused old readings as expired.

**Cause.** A range adopts only a later version than its own, and nothing noticed a setting that was older.

**Fix.** A node that reads an older setting than its ranges held beforehand makes it `unknown`. Every range then removes and refuses nothing. The ranges' period is not brought back, as it may not have been the last.

**Test.** `TestARetentionThatOnlyRangesHoldIsGivenUp`.
