# `import` did not ask about a compact time's midnight

**Found by** a model testing the clients.

**How it showed.** `202601300000` after `202601302345` was saved a day early.

**Cause.** Any time that is a number was spared the check.

**Fix.** Compact dates are checked, and take `--midnight end`.

**Test.** `TestCompactTimesAreAskedAboutTheirMidnight`.
