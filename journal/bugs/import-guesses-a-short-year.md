# `import` guessed where a short year was

**Found by** a model testing leads.

**How it showed.** `26.01.13` was saved in 2013, and `--time-format ymd` did nothing for `26-Jan-13`.

**Cause.** Dots, or a month's name in the middle, meant day first.

**Fix.** Day first needs two dates that differ in their first part alone, and gets a note. Otherwise it asks. An order that fits no date is refused.

**Test.** `TestShortYears`.
