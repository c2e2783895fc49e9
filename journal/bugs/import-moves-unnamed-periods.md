# `import` moved periods past a column that it left out

**Found by** a model testing the clients.

**How it showed.** In rows of a day with no header, a column of `ERR` put every later period one earlier.

**Cause.** Unnamed periods are numbered by their order among the values.

**Fix.** If they are too few for a day, and a column before the last is left out, it asks for their numbers.

**Test.** `TestAColumnThatIsLeftOutMovesNoUnnamedPeriod`.
