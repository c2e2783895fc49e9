# A query gave up when slow keepers sent it elsewhere

**Found by** a model reading the failures of `meterlab check --erase --seed 910`, on starved cores.

**How it showed.** About 30 queries failed after 3 to 6 s with `its disk is slow to sync the latest points`. Some had asked only one or two keepers.

**Cause.** A query outwaits its patience only while a live keeper has its call. A keeper with a slow disk gives the call back, so that another is asked. If that came late, no call was open, and the query ended.
It got more time only if that was its sole call and its first trouble, and a wait for a followed copy could use that up.

**Fix.** Each keeper's first such answer leaves the query a second to find another, whatever it has spent. A patience that the caller has set still holds.

**Cost.** A query that fails anyway can take up to a second longer for each keeper.

**Test.** `TestAQueryGoesOnWhenSlowKeepersTurnItAwayLate`, which failed in the same way without the fix. The fault run was not repeated.
