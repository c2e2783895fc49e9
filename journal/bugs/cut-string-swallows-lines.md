# A cut string swallowed the good lines after it

**Found by** a model testing the connectors.

**How it showed.** 100 good lines between a cut string and a later string were dropped, and counted as one refused line. From a pipe, all later lines were held back.

**Cause.** The later line's opening quote was taken for the closing one, and the parser waited without limit for a quote.

**Fix.** If the joined text does not parse, only its first line is refused. If it does, the refusal says how far the string ran. `write` waits a second for a quote.

**Test.** `TestACutStringCostsOnlyItsOwnLine`, `TestWriteWaitsOnlyBrieflyForAQuoteToClose`.
