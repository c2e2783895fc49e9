# `import` let empty periods vouch for a long day

**Found by** a model testing the fixes to `import`.

**How it showed.** 48 half hours on a day of 25 hours were refused under 48 columns, and passed under 50.

**Cause.** The highest period counted, whether or not it had a value.

**Fix.** The highest with a value is checked too.

**Test.** `TestEmptyPeriodsVouchForNoLongDay`.
