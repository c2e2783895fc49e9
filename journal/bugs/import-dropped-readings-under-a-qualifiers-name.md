# `import` dropped readings under a qualifier's name

**Found by** a model testing the clients. A file with `kwh_actual` and `kwh_estimated` saved 19,000 of its 20,000 readings, with exit code 0 and no note. a8378ce3 does the same.

**Cause.** A column that is empty at first is taken for a qualifier by its name alone. A qualifier was checked only in rows that had a reading, so a row whose only reading stood there passed for empty.
Any whole numbers under `estimated` also passed for codes of quality.

**Fix.** In such a row, a qualifier now gets the check that a column of text has: a number is an error if it had none at first. Under `estimated`, only 0 and 1 are codes, and a column of other numbers is a channel.
Refusing every number there would have been simpler, but a code of quality beside a missing reading is ordinary.

**The first fix was short.** A model testing it lost the same readings under `factor`, and as `2.5 kWh`. A multiplier now gets the check too, and a number with a unit counts in a column that was empty.
It then still lost `.5 kWh`, since a number with a unit had to begin with a digit. Now it may also have an exponent, a true minus sign or a no-break space.

**Test.** `TestReadingsUnderAQualifiersNameAreNotDropped`, of which seven cases failed without the fix.
