# One congested answer barred a keeper from relieving another

**Found by** [the run on 485 servers](../the-largest-fleet.md#commit-42f04089).

**How it showed.** 2% of the queries for a meter's 90 days failed at two full keepers, and their errors named no other as asked.

**Cause.** Such a query [leaves its best keeper](old-queries-spill-to-dearer-keepers.md) only for one that has not said for 5 s that it is congested. A node says that after any wait of 25 ms for its core, which on one core any burst of writes causes.
In a test with a full keeper, whose peers say so in one answer of 20, 748 of 1,000 queries failed if it refused them, and 440 if it kept them. That the servers failed so is inferred.

**Fix.** A keeper is barred only if a congested answer or a refusal showed a wait of 0.2 s, or if over a quarter of its recent answers were congested or late.

The bar is what keeps a flood of old queries from collapsing, so each rule was tried in that model too. Its hardest case has 40 clients at twice the disks' capacity, and must serve 1,496.

| barred after | served there | failed beside a full keeper, of 2,000 |
|---|---|---|
| Any congested answer | 1,655 | 1,188 |
| Over 7% of the answers | 1,479 | 891 |
| Over an eighth; a quarter; a half | 1,434; 1,305; 1,079 | None |
| Nothing | 749 | None |
| **A long wait, or over a quarter** | **1,655** | **None** |

A share alone was my first guess. It fails since each of many clients hears too little of a disk to judge it by counting, while one answer's wait tells enough.

**Test.** `TestAFullKeepersQueriesGoToPeersThatAreSeldomCongested`. Two older tests barred keepers by one prompt congested answer, and now use a slow one.

**On 485 servers afterwards,** [1.3% of those queries still failed](../the-largest-fleet.md#the-main-job), and most errors that were kept still name one keeper. So this was at most a part of the cause, and the failures are open.
