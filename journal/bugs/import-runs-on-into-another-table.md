# `import` ran on into another table

**Found by** a model testing connectors.

**How it showed.** With `--skip-bad-rows`, a second file's swapped columns went to the wrong channels.

**Cause.** A second header was known only by a list of names for time.

**Fix.** It is also known by the first header's names, or as a row of different words with readings below it.

**Test.** `TestHeadersAreToldFromBadRows`.
