# A restore that was given up dropped hidden corrections

**Found by** a model reading [the fix of the survey](survey-drops-a-hidden-correction.md).

**How it showed.** A backup of a8378ce3 was loaded, the command was interrupted, and `loss resent --all` was run. The correction was gone, and the older value was served with no mark.

**Cause.** The command disputed the empty feeder only after loading. Any survey before that took its values for replaced copies.

**Fix.** The ranges see to it. A restore's mark says whether its backup was compared. If not, every survey spares differing values while it loads, and the range disputes them as the loading ends, however it does.
A command that says nothing gets the safe case.

Its count also left out the disputed values, which the cluster does hold: 38,003 for 38,005. It now takes off only the copies that are dropped.

**Cost.** A field of version 5 in a restore's orders and marks.

**Tests.** `TestARestoreThatIsGivenUpSparesHiddenCorrections`, and the count in `TestHiddenCorrectionsAreKeptAndMarkedUntilOneValueIsLeft`. Both failed without the fix.
