# `import` ignored a multiplier past the head

**Found by** a model testing connectors.

**How it showed.** A later channel with the multiplier 40 was saved unscaled.

**Cause.** Only the head was checked.

**Fix.** Every row is. So are a column that says UTC, a second time, a row number, and AM or PM.

**Test.** `TestEveryRowIsHeldToWhatTheHeadShowed`.
