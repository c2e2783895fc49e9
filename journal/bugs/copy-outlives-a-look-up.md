# A followed copy answered for a meter that had left its feeder

**Found by** a model testing the core, which paused a gateway for 0.3 s while meters were refiled.

**How it showed.** A query for one meter's last 15 minutes got 200 and no rows, though its readings were stored at every moment.

**Cause.** The query looked the meter up, and found one feeder. The delete then made that feeder's copy stale, and it was fetched again. The old look-up still counted for the new copy.

**Fix.** When a copy arrives, the queries that wait for it look their meters up again. A copy loses no point until it is replaced, so a later look-up is enough.

**Cost.** One more round trip for a query by meter that waits for a fetch.

**Test.** `TestALookUpFromBeforeACopyWasFetchedAnswersNoQuery`, which fails without the fix.
