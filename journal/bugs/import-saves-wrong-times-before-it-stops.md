# `import` saved rows at wrong times before it stopped

**Found by** a model reading the code.

**How it showed.** Periods numbered by the wall clock were found out at the end of the day or file. So was a forgotten `--tz`.

**Cause.** Rows went on while a later one could still overturn them, and importing again does not remove a point at a wrong time.

**Fix.** A file of local times is read once with nothing saved. That doubles its parsing, and a pipe needs room in `TMPDIR`. Holding back the points instead would take several times the file's size.

**Test.** `TestNothingIsSavedAtATimeThatALaterRowOverturns`.
