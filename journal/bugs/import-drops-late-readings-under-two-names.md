# `import` drops late readings under two kinds of name

**Found by** a model testing [an earlier fix](import-dropped-readings-under-a-qualifiers-name.md). a8378ce3 does the same.

**How it shows.** A file's last 1,000 of 20,000 readings stand in a column that was empty until then. They are dropped, with exit code 0 and no note, if it is named `factor`, or if it is `kwh_estimated` and they are written `2.5 kWh`.

**Cause.** A multiplier is checked only in rows that have another reading. A qualifier is checked in the others too, but only for plain numbers.

**Open.** It was found too late for a fix to be tried. `TestKnownBugLateReadingsUnderAFactorsNameOrWithAUnitAreDropped` pins both.
