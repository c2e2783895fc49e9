# `import` saved `YYMMDDhhmm` in 2052

**Found by** a model testing connectors.

**How it showed.** `2601010015` was read as Unix seconds, with no note.

**Cause.** Only `YYYYMMDDHH` was asked about.

**Fix.** Ten digits that spell a date and time in any usual order are asked about. A file of very few Unix times may be, by chance.

**Test.** `TestOddRowsSilenceNoQuestion`.
