# The demo's declarations shrank a user's total

**Found by.** A model trying the README as a new user.

**How it showed.** After `up --demo`, twenty meters of 2 kW that reported each minute totalled 16.7 kW, with `estimated` 0.

**Cause.** The demo declared an interval of 10 s for every meter of its channels, so each reading held for 25 s.

**Fix.** It declares only for its own meters. A folder that an earlier demo made keeps the old declarations, since an admin may have meant them.

**Test.** `TestTheDemoDeclaresOnlyItsOwnMeters`.
