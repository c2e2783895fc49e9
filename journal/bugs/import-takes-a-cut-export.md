# `import` saved a cut export with success

**Found by** a model testing connectors.

**How it showed.** A CSV answer cut inside `12345.678` was saved with 123. With `--skip-bad-rows`, a failed table was imported too.

**Cause.** A last row needed no line end, and only CSV's marks were known, in some places of the file.

**Fix.** An export must end in a line end, and its cut row is never read. The marks of both forms are fatal wherever they stand. A table whose names do not split exactly is refused. The cost: a hand-written file that looks just like an export needs its last line end.

**Test.** `TestACutExportIsRefused`, `TestATableGivesItsNamesExactlyOrIsRefused`.
