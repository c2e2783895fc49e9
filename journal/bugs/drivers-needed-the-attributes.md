# Drivers could list no table's columns while the attributes' range was down

**Found by** a model [reading version 6](../reading-version-6.md#the-catalogue-without-the-attributes-range).

**Cause.** `pg_attribute` has a row for each attribute of `meters`, so it is read from that range unless a condition names another table. JDBC and SQLAlchemy name the table across a join, and JDBC by a pattern.

**Fix.** Such a join now holds its other side first. If no held row has the id of `meters`, the catalogue without attributes gives the same pairs, and is used. Carrying the condition over was the other way, but would not do for patterns.

**What is left.** ADBC asks for every column of every table as it connects. Without the attributes, or with the last that were seen, that answer would be wrong and unmarked.
It could be right only if every node kept their names, and a load waited for all. `TestKnownBugADBCNeedsTheAttributesToConnect` shows it.

**Read again, and not built.** ADBC's statement has no condition by which the catalogue could leave `meters` out. SQL has no partial answers, so leaving it out with a warning would break that promise for every tool that lists columns.
Answering just that text without the attributes would give one driver's statement a wrong answer on purpose, and last only until its next release.

**Test.** `TestOnlyALookUpThatMayShowMetersNeedsTheAttributes` has the joins of both drivers' statements. The real drivers were run only with the range up.
