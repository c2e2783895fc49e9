# Numbered folders that were named like a time replaced each other's readings

**Found by** a model testing files.

**How it showed.** A table was partitioned into `period=1` and `period=2`, which numbered tariffs. Both were left out with no note, so the second file replaced the first.
So did `interval=15` and `interval=60`, and above a column such as `kwh` also `period=peak` and `tou=1`, with a note.

**Cause.** Any folder with a time's word in its name and a digit in its value was taken to repeat the rows' times.

**Fix.** It is taken so only if its name can mean nothing else, as `hour` and `settlement_period`, or its value is a date or a clock. Any other such folder is asked about, as a column of that name already was.
So are a tariff's folder, and `minute=15` above whole hours.

**Not taken.** Comparing the number with the rows' times. Length, edge and zone are all unknown, so rows at 01:00 bear out both `period=1` and `period=2`, and that is when daily registers are read one zone east of UTC.

**Cost.** A table whose `period=21` does number half hours needs `--ignore-column period`.

**Test.** `TestFoldersThatMayNumberTariffsDoNotReplaceEachOther`.
