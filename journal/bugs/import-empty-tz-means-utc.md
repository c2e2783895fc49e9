# `import --tz ""` meant UTC

**Found by** a model testing connectors.

**How it showed.** An unset variable switched off both the note and the check.

**Cause.** Its flags were not strict, as those of `query` are.

**Fix.** They are.

**Test.** `TestImportRefusesEmptyAndRepeatedFlags`.
