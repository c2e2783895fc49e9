# `import` took a column of AM and PM for a zone

**Found by** a model testing `import`.

**How it showed.** Beside numbered hours, it advised `--tz` and `--ignore-column`, which would put the afternoon in the morning.

**Cause.** One pattern matches both what may follow a time and what is reported as a zone.

**Fix.** Such a column has an error of its own, which says how to write the times.

**Test.** `TestAColumnOfAMAndPMIsNotTakenForAZone`.
