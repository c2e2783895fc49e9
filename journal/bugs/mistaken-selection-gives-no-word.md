# A mistaken selection gave a short answer and no word

**Found by** a model reading the manual.

**How it showed.** `--feeder 14-20`, or a misspelt channel, gave no rows or deleted nothing, with success.

**Cause.** Any text may be a name.

**Fix.** `query`, `list` and `delete` name each meter, feeder or channel that matched nothing. The exit code stays 0, since such an answer is right and a delete must be repeatable. A total or a delete costs one more listing. HTTP is unchanged.

**Test.** `TestANameThatMatchesNothingIsReported`.
