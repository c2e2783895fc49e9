# `import` let one meter's long day vouch for all

**Found by** a model testing the clients.

**How it showed.** A meter with 24 periods on a day of 25 hours was refused alone, and passed beside one with 25.

**Cause.** One highest period was kept for each day.

**Fix.** One is kept for each series and day.

**Test.** `TestOneMetersLongDayVouchesForNoOther`.
