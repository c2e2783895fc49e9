# A declaration over HTTP ran out of time

**Found by** a model that [timed the command](../cost-of-settling-doubts.md).

**How it showed.** With many moved meters, `PUT /v1/declarations/ids?ids=unique` got a 503 after 3.5 s, at every try.

**Cause.** The whole request had a write's patience. But a change of ids looks at every meter that has moved, and a confirmation makes the index of attributes again.

**Fix.** Only the reading of the setting has that limit, so a request still fails in 3.5 s while the first range is down. Each later step has the client's own, as in a delete over HTTP. The consent, and not the time, keeps a late request from doing harm.

**Not taken.** To renew the 3.5 s at each step. One scan of a large directory can outlast it.

**Cost.** If another range is down, the 503 takes 30 s.

**Test.** `TestADeclarationOverHTTPTakesAsLongAsItsSteps` fails without the fix.
