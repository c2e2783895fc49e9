# A 206 named no gap in its body

**Found by** a model checking a record of clients' requests.

**How it showed.** A large answer with `partial=true` had the status 206, and a body that said `"partial":false`.

**Cause.** The headers came from the first read and the body from the second, by which time the range was back.

**Fix.** The second read ends with the gaps of both, for points, summaries and listings.

**Test.** `TestA206NamesItsGapsThoughTheyCloseBeforeTheSecondRead`.
