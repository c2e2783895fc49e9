# `import` took a bad first row for the header

**Found by** a model testing connectors.

**How it showed.** The channels were named `0.75` and `229.9`.

**Cause.** Any row above the data would do.

**Fix.** A row with values where the data has them, and no word for a time, is asked about.

**Test.** `TestHeadersAreToldFromBadRows`.
