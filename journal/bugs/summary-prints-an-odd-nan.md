# A summary printed a NaN that no reading had

**Found by** a model testing the connectors.

**How it showed.** A bucket with a plain NaN had `NaN(0x7ff90624dd2f1aa1)` in CSV, which Python's `float` refuses.

**Cause.** Go's `min` and `max` mix their arguments' bits into a NaN, and CSV keeps a NaN's bits so that readings import unchanged.

**Fix.** A summary's computed figures have the plain NaN. `first` and `last` are readings, and keep theirs.

**Test.** `TestASummarysNaNIsThePlainOne`, which fails without the fix.
